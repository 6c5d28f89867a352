package io.twinlog.core.flip;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.twinlog.core.call.Address;
import io.twinlog.core.call.Done;
import io.twinlog.core.call.Steps;
import io.twinlog.core.link.Link;
import io.twinlog.core.producers.KeptIds;
import io.twinlog.core.producers.Outcomes;
import io.twinlog.core.report.AbortedTransaction;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.Collectors;

/** Adds their {@link Outcomes} to the transactions that a promotion found open. */
final class OutcomeSearch {
    private OutcomeSearch() {}

    /** Fails unless every coordinator answers. */
    static CompletableFuture<Done> run(Site site, Link link, Findings found) {
        Set<AbortedTransaction> open = new HashSet<>(found.aborted);
        open.addAll(found.unjudged);
        found.hasOutcomes = open.isEmpty();
        // A kept transaction may hold only offsets, which no leader has named.
        if (found.hasOutcomes && KeptIds.of(site.cluster, link).include().isEmpty()) {
            return completedFuture(Done.DONE);
        }
        return site.call(Address.DRIVER, new Outcomes.ListUnmarked(link.at()), Site.QUICK)
                .thenCompose(history -> ask(
                        site,
                        new Outcomes.AskOutcomes(
                                link.at(),
                                open.stream().map(Outcomes.Epoch::of).collect(Collectors.toSet()),
                                open.stream()
                                        .filter(history.commits()::contains)
                                        .collect(Collectors.toSet()),
                                open)))
                .thenApply(outcomes -> {
                    found.outcomes = found.outcomes.and(outcomes);
                    found.hasOutcomes = true;
                    return Done.DONE;
                });
    }

    /** Never fails. What it leaves is done after the opening. */
    static CompletableFuture<Done> attempt(Site site, Link link, Findings found, boolean settled) {
        found.hasOutcomes = found.aborted.isEmpty() && found.unjudged.isEmpty();
        return settled ? run(site, link, found).exceptionally(failure -> Done.DONE) : completedFuture(Done.DONE);
    }

    private static CompletableFuture<Outcomes> ask(Site site, Outcomes.AskOutcomes question) {
        Outcomes all =
                new Outcomes(new HashSet<>(), new HashSet<>(question.unmarked()), new HashSet<>(), new HashSet<>());
        IntFunction<CompletableFuture<Steps.Coordinated>> ask =
                id -> site.call(new Address.Broker(id), question, Site.QUICK).thenApply(answer -> {
                    all.committed().addAll(answer.committed());
                    all.undecided().addAll(answer.undecided());
                    all.kept().addAll(answer.kept());
                    all.unmarked().removeAll(answer.relisted());
                    all.unmarked().addAll(answer.committing());
                    return answer.coordinators();
                });
        return Rounds.coordinators(site, ask, names -> {}).get().thenApply(done -> all);
    }
}
