package io.twinlog.core.sync;

import io.twinlog.core.call.DeletedTopics.GroupOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** The offsets that groups had on a topic before Kafka removed them with it, from one partition of an offsets log. */
public final class LastOffsets {
    /** An offset that was removed so long before the topic was removed for a reason of its own. */
    private static final long APART_MS = TimeUnit.MINUTES.toMillis(1);

    private record Key(String group, int partition) {}

    private record Written(GroupOffset offset, long place) {}

    private final Map<Key, Written> last = new HashMap<>();
    private final Map<Key, Long> removedMs = new HashMap<>();
    private final Map<Long, List<Written>> open = new HashMap<>();

    /** @param producerId negative outside a transaction */
    public void committed(GroupOffset offset, long place, long producerId) {
        Written written = new Written(offset, place);
        if (producerId < 0) {
            put(written);
        } else {
            open.computeIfAbsent(producerId, id -> new ArrayList<>()).add(written);
        }
    }

    public void transactionEnded(long producerId, boolean committed) {
        List<Written> written = open.remove(producerId);
        if (written != null && committed) {
            written.forEach(this::put);
        }
    }

    public void removed(String group, int partition, long timeMs) {
        removedMs.putIfAbsent(new Key(group, partition), timeMs);
    }

    private void put(Written written) {
        Key key = new Key(written.offset().group(), written.offset().partition());
        last.merge(key, written, (old, next) -> next.place() > old.place() ? next : old);
        removedMs.remove(key);
    }

    public List<GroupOffset> offsets() {
        long deletedMs = removedMs.values().stream().max(Long::compare).orElse(0L);
        return last.entrySet().stream()
                .filter(each -> deletedMs - removedMs.getOrDefault(each.getKey(), deletedMs) < APART_MS)
                .map(each -> each.getValue().offset())
                .toList();
    }
}
