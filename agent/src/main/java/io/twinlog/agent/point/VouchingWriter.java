package io.twinlog.agent.point;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Health;
import io.twinlog.agent.call.Access;
import io.twinlog.core.link.Link;
import io.twinlog.core.point.Bases;
import io.twinlog.core.report.Problem;
import io.twinlog.core.sync.Names;
import java.util.List;

/** A writer's broker's part in beginning to vouch for its records, and in stopping. See {@link Bases}. */
final class VouchingWriter {
    private final Broker broker;
    private final Markers markers;

    VouchingWriter(Broker broker, Markers markers) {
        this.broker = broker;
        this.markers = markers;
    }

    void serve() {
        broker.calls()
                .serve(
                        Bases.CountTransactions.class,
                        Access.NODE,
                        (call, caller) ->
                                new Bases.Ended(markers.ended(call.link().id())));
        broker.health().register(this::report);
    }

    private void report(Link link, Health.Report report) {
        List<String> logs = broker.isDriver() ? Bases.unheardCoordinators(broker, link) : List.of();
        if (!logs.isEmpty()) {
            report.problems()
                    .add(new Problem(
                            "writes-wait",
                            true,
                            "The link is degraded, but writes and commits still wait, since no broker leads "
                                    + Names.some(logs) + " and the standby may still trust the last that did.",
                            "Bring back the standby or those brokers, or run 'twinlog link alter --mode async' to go on"
                                    + " without them. First make sure that those brokers have stopped."));
        }
    }
}
