package io.twinlog.core.flip;

import io.twinlog.core.Refusal;
import io.twinlog.core.link.FailoverPolicy;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkState;
import java.time.Duration;
import java.util.Optional;

/**
 * Keeps a flip that nobody ordered apart from an operator's word that the writer may go on alone. Neither side can hear of
 * the other's, so each has its own time: the flip the start of the writer's silence, and the word what comes after.
 */
final class Unattended {
    /** Allows for a change of driver and of leaders on the standby. */
    static final Duration WINDOW = Duration.ofSeconds(30);

    /** Also covers a seal's validity and the promotion, so that the operator can see it. */
    private static final Duration OVER = WINDOW.plusSeconds(10);

    private Unattended() {}

    /** On the standby: why it is too late to fail over by itself. */
    static Optional<String> objection(Contacts contacts) {
        return contacts.sightings.agoMs() <= WINDOW.toMillis()
                ? Optional.empty()
                : Optional.of("the writer has been silent for over " + WINDOW.toSeconds()
                        + " s, and may have been told to continue alone");
    }

    /** On a writer that reaches no standby, before it takes the operator's word. A witness that answers passes that on. */
    static void checkIsOver(Link writer, Contacts contacts) {
        Link standby = contacts.peer();
        boolean mayFlip = isAutomatic(writer)
                || (standby != null && isAutomatic(standby))
                || contacts.peerIs(LinkState::justHandedOver);
        long leftMs = OVER.toMillis() - contacts.isolatedMs();
        if (mayFlip && writer.state().arming().bindsWriter() && !contacts.witness.line.answeredLast() && leftMs > 0) {
            throw new Refusal("The other cluster of link '" + writer.name()
                    + "' may still take over automatically, which "
                    + "would give two writers. Wait " + (leftMs / 1000 + 1) + " s, then make sure that it has not been "
                    + "promoted, and repeat the command.");
        }
    }

    private static boolean isAutomatic(Link link) {
        return link.spec().failover().automatic() == FailoverPolicy.Mode.ON;
    }
}
