package io.twinlog.core.flip;

import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.Refusal;
import io.twinlog.core.link.Link;
import java.util.Locale;

/** Phrases that several messages share. */
final class Words {
    static final String UNPINNED =
            "the witness has restarted or is another one, and the writer has not agreed to it yet";

    private Words() {}

    static String of(Enum<?> kind) {
        return kind.name().toLowerCase(Locale.ROOT);
    }

    /** Another error as part of a sentence. */
    static String cause(Throwable failure) {
        String message = Futures.message(failure);
        return message.endsWith(".") ? message.substring(0, message.length() - 1) : message;
    }

    static Refusal peerSilent(Link link, String cause, String nextStep) {
        return new Refusal(
                "The other cluster of link '" + link.name() + "' does not answer (" + cause + "); " + nextStep + ".");
    }

    static Refusal neverDegrades(Link link, String consequence) {
        return new Refusal("Link '" + link.name() + "' never lets its writer go on without the standby, " + consequence
                + "; first run 'twinlog link alter --degrade-after 1s'.");
    }

    static Refusal switchoverAbandoned(Link link) {
        return new Refusal(
                "The switchover of link '" + link.name() + "' ran out of time, or this cluster did not answer in it, "
                        + "so the writer reopened and nothing changed; 'twinlog history' on the writer says what held it up.");
    }

    /** A driver that has taken over cannot tell whether the writer ever got the order. */
    static Refusal orderLost(Link link) {
        return new Refusal("The broker that had the order for the switchover of link '" + link.name()
                + "' has stopped, or did not answer in time. The writer takes writes and nothing changed; run the"
                + " switchover again. If writes paused, 'twinlog history' on the writer says why.");
    }

    /** It is said only once the writer is seen to write on. */
    static String notBegun(Link link, Throwable failure) {
        return Futures.cause(failure) instanceof NoAnswer
                ? "The writer gave no answer to the order for the switchover of link '" + link.name() + "' ("
                        + Futures.message(failure) + "). It takes writes and nothing changed; run the switchover again."
                : Futures.message(failure);
    }

    /** Why a cluster that is not at rest as the writer cannot do what the writer does. */
    static Refusal notWriting(Link link) {
        String state =
                switch (link.phase()) {
                    case WRITING -> "is being changed; wait until 'twinlog status' shows that this has ended";
                    case FENCED, PROMOTING -> "is in the middle of a flip; wait until it has ended";
                    case DEPOSED -> "has a later writer than this cluster; run 'twinlog rejoin' here first";
                    case REJOINING, FOLLOWING -> "has this cluster as its standby; run the command on the writer";
                };
        return new Refusal("Link '" + link.name() + "' " + state + ".");
    }
}
