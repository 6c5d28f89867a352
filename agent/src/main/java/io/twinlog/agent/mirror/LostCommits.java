package io.twinlog.agent.mirror;

import io.twinlog.agent.broker.Quarantine;
import io.twinlog.agent.log.Losses;
import io.twinlog.core.Futures;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Order;
import io.twinlog.core.report.FlipReport;
import io.twinlog.core.report.Suffix;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Saves and records what an old writer lost although its log drops nothing. */
final class LostCommits {
    private final Quarantine quarantine;
    private final Losses losses;
    private final Executor saves;

    LostCommits(Quarantine quarantine, Losses losses, Executor saves) {
        this.quarantine = quarantine;
        this.losses = losses;
        this.saves = saves;
    }

    /** A log that drops nothing can still hold a part of a lost transaction. */
    List<Plan> save(Link link, List<Plan> plans) {
        List<Suffix> unsynced = plans.stream()
                .filter(plan -> lostItsTail(link, plan))
                .map(plan -> plan.copy()
                        .leader
                        .range(
                                plan.own().end(),
                                Reconciler.past(plan.source(), link.generation())
                                        .end()))
                .toList();
        if (!unsynced.isEmpty()) {
            Futures.await(losses.record(link, Losses.Kind.UNSYNCED, unsynced, List.of()));
        }

        Map<Boolean, List<Plan>> holds = plans.stream()
                .collect(Collectors.partitioningBy(plan -> plan.copy().shadow == null
                        && !lostItsTail(link, plan)
                        && quarantine.mayHoldLostCommit(link, plan.copy().leader.log())));
        List<Plan> saved = Attempts.inParallel(
                holds.getOrDefault(true, List.of()),
                saves,
                plan -> quarantine.save(
                        link,
                        plan.copy().leader.log(),
                        plan.own().end(),
                        plan.own().end()));
        return Stream.concat(holds.getOrDefault(false, List.of()).stream(), saved.stream())
                .toList();
    }

    /** An old writer's log that ends below the cut. What is open at its end had ended since, and the writer has that. */
    private static boolean lostItsTail(Link link, Plan plan) {
        Order order = link.state().order();
        return plan.copy().shadow == null
                && order != null
                && order.kind() == FlipReport.Kind.REJOIN
                && plan.own().end()
                        < Reconciler.past(plan.source(), link.generation()).end();
    }
}
