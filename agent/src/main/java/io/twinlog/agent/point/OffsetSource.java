package io.twinlog.agent.point;

import io.twinlog.agent.broker.LinkView;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A group and a topic whose offsets are in a transaction. A link may be altered between two looks, and brokers hear of that at
 * different times, so these are sent and kept by name, and whoever judges the transaction finds all owners in one view.
 */
record OffsetSource(String group, String topic) {
    /** @param sources null from a broker before 0.3.1, which names only the owners that it has found */
    static Set<String> owners(LinkView view, @Nullable Set<OffsetSource> sources, Set<String> found) {
        return sources == null ? found : owners(view, sources);
    }

    static Set<String> owners(LinkView view, Set<OffsetSource> sources) {
        return sources.stream()
                .map(source -> OffsetAdmission.owner(view, source.group, source.topic))
                .collect(Collectors.toSet());
    }
}
