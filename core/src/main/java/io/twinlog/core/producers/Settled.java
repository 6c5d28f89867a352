package io.twinlog.core.producers;

import io.twinlog.core.call.LocalCluster;
import io.twinlog.core.link.Cuts;
import io.twinlog.core.link.Link;
import java.util.HashSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Stored when a promotion opens, from release 0.3.1. Each transaction coordinator settles once in a generation: before
 * the opening, or else before it serves, and it then stores its own note.
 *
 * @param all whether every coordinator had settled
 */
public record Settled(int generation, boolean all) {
    /** The name of the attachment. */
    public static final String KEY = "settled";

    /**
     * @param coordinators how many the cluster has
     * @param aborted the producer IDs whose transactions it aborted for a lossless failover
     */
    public record Note(int generation, int coordinators, Set<Long> aborted) {
        public Note {
            aborted = Objects.requireNonNullElse(aborted, Set.of());
        }

        public Note(int generation, int coordinators) {
            this(generation, coordinators, Set.of());
        }

        public static String key(int partition) {
            return KEY + "." + partition;
        }
    }

    /** Empty if an earlier release opened the generation that this cluster writes, or no flip did. */
    public static Optional<Settled> of(LocalCluster cluster, Link link) {
        return cluster.attachment(link.name(), KEY, Settled.class)
                .filter(settled -> link.phase().writerSide() && settled.generation() == link.generation());
    }

    /** Whether a coordinator has yet to settle. */
    public static boolean isOwed(LocalCluster cluster, Link link, int partition) {
        return of(cluster, link).filter(opening -> !opening.all()).isPresent()
                && note(cluster, link, partition).isEmpty();
    }

    /** Whether any has, and so still needs the link and its shadow. */
    public static boolean isOwed(LocalCluster cluster, Link link) {
        return partitions(cluster, link).anyMatch(partition -> isOwed(cluster, link, partition));
    }

    /** The producer IDs whose last transactions a lossless failover has aborted; empty until the {@link Outcomes} are known too. */
    public static Optional<Set<Long>> aborted(LocalCluster cluster, Link link, Cuts cuts) {
        if (isOwed(cluster, link) || !Outcomes.Stored.of(cluster, link).complete()) {
            return Optional.empty();
        }
        Set<Long> all = new HashSet<>(cuts.abortedProducers());
        all.addAll(abortedLate(cluster, link));
        return Optional.of(all);
    }

    /** The producer IDs whose transactions were aborted by the coordinators that have left a note. */
    public static Set<Long> abortedLate(LocalCluster cluster, Link link) {
        return partitions(cluster, link)
                .boxed()
                .flatMap(partition -> note(cluster, link, partition).stream())
                .flatMap(note -> note.aborted().stream())
                .collect(Collectors.toSet());
    }

    private static IntStream partitions(LocalCluster cluster, Link link) {
        return IntStream.range(0, note(cluster, link, 0).map(Note::coordinators).orElse(1));
    }

    private static Optional<Note> note(LocalCluster cluster, Link link, int partition) {
        return cluster.attachment(link.name(), Note.key(partition), Note.class)
                .filter(note -> note.generation() == link.generation());
    }
}
