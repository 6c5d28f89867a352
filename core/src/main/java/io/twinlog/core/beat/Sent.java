package io.twinlog.core.beat;

import io.twinlog.core.beat.BeatCalls.Changes;
import io.twinlog.core.link.PartitionId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What one broker last reported, so that its next report holds only the changes. */
public final class Sent {
    private Map<PartitionId, Extent> last = Map.of();
    private long number;

    /** @param firstNumber random, so that a report from before a restart is not built on */
    public Sent(long firstNumber) {
        number = firstNumber;
    }

    /**
     * @param after the last report that the caller took in
     * @param now kept, so it must not change afterwards
     */
    public Changes next(@Nullable Long after, Map<PartitionId, Extent> now) {
        boolean whole = after == null || after != number;
        Map<PartitionId, Extent> changed = new HashMap<>();
        Set<PartitionId> gone = new HashSet<>();
        if (whole) {
            changed.putAll(now);
        } else if (!now.equals(last)) {
            now.forEach((partition, extent) -> {
                if (!extent.equals(last.get(partition))) {
                    changed.put(partition, extent);
                }
            });
            last.keySet().stream()
                    .filter(partition -> !now.containsKey(partition))
                    .forEach(gone::add);
        }
        last = now;
        return new Changes(++number, whole, new Extents(changed), gone);
    }
}
