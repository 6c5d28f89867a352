package io.twinlog.core.mirror;

import io.twinlog.core.call.LocalCluster;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Shadow;
import java.util.Locale;
import java.util.Optional;

/**
 * Stored by a synchronous link's handover. Each of the old writer's shadow partitions is then stale, until a note says that
 * it holds all that the new writer took over. A stale one gives no receipt, so its source has told no client anything, and
 * this cluster's own coordinator still has the last word. See journal/stale-shadows.md.
 *
 * @param generation the new writer's
 */
public record StaleShadows(int generation) {
    /** The name of the attachment. */
    public static final String KEY = "stale-shadows";

    /** The note of one partition. */
    public record Renewed(int generation) {
        public static String key(Shadow shadow, int partition) {
            return "renewed." + shadow.name().toLowerCase(Locale.ROOT) + "." + partition;
        }
    }

    /** The handover to the generation that this cluster follows, or last followed. */
    public static Optional<StaleShadows> of(LocalCluster cluster, Link link) {
        return cluster.attachment(link.name(), KEY, StaleShadows.class)
                .filter(handover -> handover.generation == link.state().localBand() - 1);
    }

    public static boolean include(LocalCluster cluster, Link link, Shadow shadow, int partition) {
        return of(cluster, link)
                .filter(handover -> !cluster.attachment(link.name(), Renewed.key(shadow, partition), Renewed.class)
                        .equals(Optional.of(new Renewed(handover.generation))))
                .isPresent();
    }
}
