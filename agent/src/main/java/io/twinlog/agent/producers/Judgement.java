package io.twinlog.agent.producers;

import io.twinlog.core.call.Steps;
import io.twinlog.core.producers.Outcomes;
import io.twinlog.core.producers.Outcomes.Epoch;
import io.twinlog.core.producers.TransactionalId.State;
import io.twinlog.core.report.AbortedTransaction;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** What one broker's coordinators know of the {@link Outcomes} of a promotion. */
final class Judgement {
    private final Outcomes.AskOutcomes question;
    private final boolean verified;
    private final Predicate<Entry> spared;
    private final Set<Outcomes.Listed> kept = new HashSet<>();
    private final Set<Epoch> committed = new HashSet<>();
    private final Set<Epoch> undecided = new HashSet<>();
    private final Set<AbortedTransaction> relisted = new HashSet<>();
    private final Set<AbortedTransaction> committing = new HashSet<>();

    /**
     * @param verified see {@link Entry#undecided}
     * @param spared see {@link KeptTransactions#spares}
     */
    Judgement(Outcomes.AskOutcomes question, boolean verified, Predicate<Entry> spared) {
        this.spared = spared;
        this.question = question;
        this.verified = verified;
    }

    /** For a coordinator of which only the last entries are at hand. */
    void add(List<Entry> entries) {
        PastCommits last = new PastCommits();
        entries.stream().filter(entry -> entry.id().state() == State.COMMITTED).forEach(last::note);
        add(entries, last::has, part -> false);
    }

    /** @param disowned whether a part only shares its epoch with a transaction */
    synchronized void add(
            List<Entry> entries, Predicate<Epoch> completedCommit, Predicate<AbortedTransaction> disowned) {
        // Unverified, a producer can write where it has added nothing.
        Set<Epoch> shared = question.parts().stream()
                .filter(part -> verified && disowned.test(part))
                .map(Epoch::of)
                .collect(Collectors.toSet());
        question.open().stream()
                .filter(completedCommit.and(epoch -> !shared.contains(epoch)))
                .forEach(committed::add);
        question.parts().stream()
                .filter(part -> shared.contains(Epoch.of(part)) && completedCommit.test(Epoch.of(part)))
                .filter(disowned.negate())
                .forEach(committing::add);
        for (Entry entry : entries) {
            entry.undecided(verified).filter(question.open()::contains).ifPresent(undecided::add);
            if (spared.test(entry)) {
                entry.partitions()
                        .forEach(listed -> kept.add(new Outcomes.Listed(
                                entry.id().producerId(),
                                entry.id().producerEpoch(),
                                listed.topic(),
                                listed.partition())));
            } else if (entry.isToAbort()) {
                question.unmarked().stream().filter(entry::lists).forEach(relisted::add);
            } else if (entry.id().state() == State.ENDING) {
                // Under version 2 the next transaction's records may have crossed before this one's completion.
                int epoch = entry.id().producerEpoch() - (entry.id().epochPerTransaction() ? 1 : 0);
                question.parts().stream()
                        .filter(part -> entry.lists(part) && part.producerEpoch() == epoch)
                        .forEach(committing::add);
            }
        }
    }

    synchronized Outcomes.Judged of(Steps.Coordinated coordinators) {
        return new Outcomes.Judged(coordinators, committed, undecided, relisted, committing, kept);
    }
}
