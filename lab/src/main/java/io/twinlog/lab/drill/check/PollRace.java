package io.twinlog.lab.drill.check;

import io.twinlog.lab.drill.plan.Client;
import io.twinlog.lab.drill.record.Clock;
import io.twinlog.lab.drill.record.Event.Failed;
import io.twinlog.lab.drill.record.Timeline;

/**
 * On the consumer protocol, Kafka's client can throw from a poll during which its other thread hears of a new leader. It does
 * on stock Kafka too; see journal/bugs/poll-throws-at-an-election.md. That is rare, so one is excused in a drill, and no more.
 */
final class PollRace {
    private static final String ERROR =
            "java.lang.IllegalStateException: Cannot set a new position without a valid current position,"
                    + " in position < position < fetchRecords <";

    /** For the client to hear of the last election. */
    private static final long GRACE_US = 10 * Clock.SECOND_US;

    private final Timeline timeline;
    private boolean excused;

    PollRace(Timeline timeline) {
        this.timeline = timeline;
    }

    boolean explain(Failed failure) {
        Client client = failure.client();
        boolean explains = !excused
                && (client.role() == Client.Role.GROUP || client.role() == Client.Role.LATEST_GROUP)
                && client.groupStyle() == Client.GroupStyle.CONSUMER_PROTOCOL
                && failure.error().startsWith(ERROR)
                && leadersChanged(failure.atUs());
        excused |= explains;
        return explains;
    }

    boolean wasExcused() {
        return excused;
    }

    private boolean leadersChanged(long atUs) {
        return timeline.flips().stream().anyMatch(flip -> flip.startUs() <= atUs && atUs <= flip.endUs() + GRACE_US)
                || timeline.faults().stream()
                        .anyMatch(fault -> fault.startUs() <= atUs && atUs - GRACE_US <= fault.endUs());
    }
}
