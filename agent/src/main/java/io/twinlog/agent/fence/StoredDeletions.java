package io.twinlog.agent.fence;

import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.log.Attachments;
import io.twinlog.core.call.Outlasting;
import io.twinlog.core.link.Link;
import io.twinlog.core.sync.Deletion;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import kafka.cluster.Partition;
import org.jspecify.annotations.Nullable;

/** Reads the {@link Deletion}s in a view. */
public final class StoredDeletions {
    private final Supplier<LinkView> view;
    private volatile @Nullable Decided decided;

    private record Decided(Object settings, Set<UUID> topics) {}

    public StoredDeletions(Supplier<LinkView> view) {
        this.view = view;
    }

    /** Cheap enough for each write. */
    public boolean isDecided(Partition partition) {
        Set<UUID> topics = decided();
        return !topics.isEmpty() && partition.topicId().exists(id -> topics.contains(LinkView.id(id)));
    }

    private Set<UUID> decided() {
        LinkView now = view.get();
        Decided known = decided;
        if (known == null || known.settings() != now.image().configs()) {
            known = new Decided(now.image().configs(), StoredDeletions.decided(now));
            decided = known;
        }
        return known.topics();
    }

    /** Also those that no longer count. */
    public static Collection<Deletion> of(LinkView view, Link link) {
        return Attachments.all(view, link, Deletion.PREFIX, Deletion.class).values();
    }

    /** The topics of all links that are closed for good. */
    public static Set<UUID> decided(LinkView view) {
        return view.links().stream()
                .flatMap(link -> of(view, link).stream().filter(each -> each.decided() && each.countsIn(link)))
                .map(Deletion::topic)
                .collect(Collectors.toSet());
    }

    /** By topic, where a decided deletion has left any. */
    public static Map<UUID, Outlasting> outlasting(LinkView view, Link link) {
        Map<UUID, Outlasting> all = new TreeMap<>();
        for (Deletion each : of(view, link)) {
            Outlasting open = each.outlasting();
            if (open != null && each.countsIn(link)) {
                all.put(each.topic(), open);
            }
        }
        return all;
    }
}
