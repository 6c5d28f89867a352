package io.twinlog.agent.fence;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Component;

/** Holds what this broker's group and transaction coordinators say, until their logs bear it out. */
public final class Coordinators implements Component {
    public Coordinators(Broker broker) {
        CoordinatorLogs logs = CoordinatorLogs.of(broker);
        Statements statements =
                new Statements(broker, new Listeners(broker), id -> TransactionFence.topicsOf(broker, id));
        broker.provide(CoordinatorLogs.class, logs);
        broker.provide(OffsetLinks.class, statements.offsets);
        broker.provide(UnlinkedGroups.class, statements.unlinked);
        new DegradedSyncs(broker).register();
        new AddedWrites(broker, logs).register();
        new EmptyAborts(broker).register();
        new CoordinatorGate(
                        broker.requests(),
                        statements,
                        logs,
                        broker::links,
                        broker.threads().loop("coordinator-gate"))
                .register();
    }
}
