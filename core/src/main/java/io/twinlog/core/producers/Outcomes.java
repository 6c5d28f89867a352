package io.twinlog.core.producers;

import io.twinlog.core.Call;
import io.twinlog.core.call.LocalCluster;
import io.twinlog.core.call.Steps;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkVersion;
import io.twinlog.core.report.AbortedTransaction;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;

/**
 * What becomes of the transactions that a promotion finds open in a partition, although their coordinators do not list it.
 * The rest share the fate of their producer's last transaction.
 *
 * @param committed those of version 2 that their coordinator had completed, so that their marker was lost
 * @param unmarked those whose commit marker this cluster dropped in following the writer, or may yet lose since it comes after the logs are synced
 * @param undecided those whose records crossed before their adding
 * @param kept what the open transactions of {@link KeptIds} list, offsets too. It is left to their coordinators; absent before 0.6.0
 */
public record Outcomes(Set<Epoch> committed, Set<AbortedTransaction> unmarked, Set<Epoch> undecided, Set<Listed> kept) {
    public static final Outcomes NONE = new Outcomes(Set.of(), Set.of(), Set.of(), Set.of());

    /** The name of the attachment. */
    public static final String KEY = "outcomes";

    public Outcomes {
        kept = Objects.requireNonNullElse(kept, Set.of());
    }

    /** @param complete false until every coordinator has been asked */
    public record Stored(int generation, boolean complete, Outcomes outcomes) {
        public static Stored of(LocalCluster cluster, Link link) {
            return cluster.attachment(link.name(), KEY, Stored.class)
                    .filter(stored -> stored.generation == link.generation())
                    .orElse(new Stored(link.generation(), true, NONE));
        }
    }

    /** Under version 2 it has one transaction. */
    public record Epoch(long producerId, int producerEpoch) {
        public static Epoch of(AbortedTransaction open) {
            return new Epoch(open.producerId(), open.producerEpoch());
        }
    }

    /** A partition that has been added to a transaction. */
    public record Listed(long producerId, int producerEpoch, String topic, int partition) {}

    /** To any broker. */
    public record ListUnmarked(LinkVersion link) implements Call<Unmarked> {}

    public record Unmarked(Set<AbortedTransaction> commits) {}

    /**
     * To each broker, once its coordinators have settled.
     *
     * @param parts those of the open epochs; absent before 0.5.1
     */
    public record AskOutcomes(
            LinkVersion link, Set<Epoch> open, Set<AbortedTransaction> unmarked, Set<AbortedTransaction> parts)
            implements Call<Judged> {
        public AskOutcomes {
            parts = Objects.requireNonNullElse(parts, Set.of());
        }
    }

    /**
     * @param relisted the unmarked ones in whose partition a later transaction is aborted, and takes them with it
     * @param committing the parts to which a coordinator is about to send a commit marker; absent before 0.5.1
     * @param kept absent before 0.6.0
     */
    public record Judged(
            Steps.Coordinated coordinators,
            Set<Epoch> committed,
            Set<Epoch> undecided,
            Set<AbortedTransaction> relisted,
            Set<AbortedTransaction> committing,
            Set<Listed> kept) {
        public Judged {
            kept = Objects.requireNonNullElse(kept, Set.of());
            committing = Objects.requireNonNullElse(committing, Set.of());
        }
    }

    public boolean commits(AbortedTransaction open) {
        return unmarked.contains(open) || committed.contains(Epoch.of(open));
    }

    public boolean isUndecided(AbortedTransaction open) {
        return undecided.contains(Epoch.of(open));
    }

    public boolean keeps(AbortedTransaction open) {
        return kept.contains(new Listed(open.producerId(), open.producerEpoch(), open.topic(), open.partition()));
    }

    /** @param aborting the producer IDs whose last transaction is aborted */
    public boolean aborts(AbortedTransaction open, Set<Long> aborting) {
        return !commits(open) && ((isUndecided(open) && !keeps(open)) || aborting.contains(open.producerId()));
    }

    public Outcomes and(Outcomes more) {
        return new Outcomes(
                union(committed, more.committed),
                union(unmarked, more.unmarked),
                union(undecided, more.undecided),
                union(kept, more.kept));
    }

    private static <T> Set<T> union(Set<T> one, Set<T> other) {
        Set<T> both = new HashSet<>(one);
        both.addAll(other);
        return both;
    }
}
