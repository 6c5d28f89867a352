package io.twinlog.agent.migration;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.call.Access;
import io.twinlog.agent.call.CallServer;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.Refusal;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Done;
import io.twinlog.core.link.Serving;
import io.twinlog.core.migration.Migration;
import io.twinlog.core.migration.Migration.Step;
import io.twinlog.core.migration.MigrationCalls;
import io.twinlog.core.migration.MigrationCalls.AbortMigration;
import io.twinlog.core.migration.MigrationCalls.DescribeMigration;
import io.twinlog.core.migration.MigrationCalls.ForgetMigration;
import io.twinlog.core.migration.MigrationCalls.OrderCutover;
import io.twinlog.core.migration.MigrationCalls.StartMigration;
import java.util.List;
import java.util.function.Function;
import org.apache.kafka.common.KafkaException;

/** Serves the operator's calls. An order is only stored here, and {@link MigrationDriver} carries it out. */
record MigrationOrders(
        StoredMigration state,
        LocalOffsets offsets,
        Function<List<String>, SourceCluster> sources,
        Function<Migration, MigrationDriver> drivers) {

    void register(CallServer calls) {
        calls.serveOnDriver(StartMigration.class, Access.OPERATE, (call, caller) -> start(call));
        // The driver's own change of the topics may come between an order's read and its write.
        calls.serveOnDriver(
                OrderCutover.class, Access.OPERATE, (call, caller) -> Attempts.briefly(() -> cutOver(call)));
        calls.serveOnDriver(
                AbortMigration.class, Access.OPERATE, (call, caller) -> Attempts.briefly(() -> abort(call)));
        calls.serveOnDriver(ForgetMigration.class, Access.OPERATE, (call, caller) -> forget());
        calls.serveOnDriver(DescribeMigration.class, Access.READ, (call, caller) -> {
            Migration migration = required();
            return MigrationStatus.of(migration, drivers.apply(migration), call.measure());
        });
    }

    private MigrationCalls.Preview start(StartMigration call) {
        Broker broker = state.broker();
        Migration before = state.read();
        if (before != null && !before.step().hasEnded()) {
            throw new Refusal("A migration from "
                    + String.join(",", before.spec().choice().source())
                    + " is under way; see 'twinlog migrate status', and cut it over or abort it first.");
        }
        Serving serving = broker.view().serving();
        if (!serving.awaited().isEmpty()) {
            throw new Refusal(serving.advice());
        }
        Preflight.Findings found = inspect(call.choice());
        if (!call.dryRun()) {
            state.intake().prepare();
            broker.network().await(Address.CONTROLLER, new Serving.OpenCluster(), SourceCluster.TIMEOUT);
            Migration migration = Migration.begin(found.spec(), before);
            state.replace(before == null ? null : before.at(), migration);
            awaitCopies(found.preview().topics());
        }
        return found.preview();
    }

    /** So that what the operator does next meets the topics, and not a free name. */
    private void awaitCopies(List<String> topics) {
        try {
            state.broker()
                    .awaitApplied(
                            view -> view.image()
                                    .topics()
                                    .topicsByName()
                                    .keySet()
                                    .containsAll(topics),
                            SourceCluster.TIMEOUT.toNanos());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private Preflight.Findings inspect(Migration.Choice choice) {
        try (SourceCluster source = sources.apply(choice.source())) {
            return Attempts.briefly(() -> new Preflight(state.broker(), state.intake(), offsets, source, choice).run());
        } catch (NoAnswer | KafkaException e) {
            throw new Refusal(
                    "The source at " + String.join(",", choice.source()) + " cannot be read (" + e.getMessage()
                            + "); check that this cluster's brokers reach it, and the source.* lines of their settings files.");
        }
    }

    private Done cutOver(OrderCutover terms) {
        Migration migration = required();
        switch (migration.step()) {
            case COPYING -> state.replace(migration.at(), migration.to(Step.PREPARING, new Migration.Order(terms)));
            case ABORTING, ABORTED ->
                throw new Refusal("The migration was aborted; begin again with 'twinlog migrate start'.");
            default -> {
                // Repeating the command follows the order that is stored.
            }
        }
        return Done.DONE;
    }

    private Done abort(AbortMigration call) {
        Migration migration = required();
        if (migration.step() == Step.OPEN) {
            throw new Refusal(
                    "The topics are open on this cluster, and there is no way back; move the applications here.");
        }
        if (migration.step() == Step.ABORTED && (migration.fence() == null || call.sourceGone())) {
            return Done.DONE;
        }
        OwnDestination destination = drivers.apply(migration).destination;
        if (migration.step() == Step.COPYING && !call.sourceGone()) {
            requireSource(destination.source());
        }
        if (migration.step() != Step.ABORTING) {
            state.replace(migration.at(), migration.to(Step.ABORTING));
            migration = migration.to(Step.ABORTING);
        }
        if (call.sourceGone()) {
            // The fence stays on record, so that another abort can lift it.
            destination.store(migration, migration.to(Step.ABORTED));
        }
        return Done.DONE;
    }

    private static void requireSource(SourceCluster source) {
        try {
            source.layout(List.of());
        } catch (NoAnswer | Refusal e) {
            throw new Refusal("The source does not answer (" + e.getMessage()
                    + "), so the copies may be all that is left of it; add --source-gone to delete them all the same.");
        }
    }

    private Done forget() {
        Migration migration = required();
        if (!migration.step().hasEnded()) {
            throw new Refusal("The migration is still " + migration.step() + "; cut it over or abort it first.");
        }
        state.replace(migration.at(), null);
        return Done.DONE;
    }

    private Migration required() {
        Migration migration = state.read();
        if (migration == null) {
            throw new Refusal("This cluster has no migration; begin one with 'twinlog migrate start'.");
        }
        return migration;
    }
}
