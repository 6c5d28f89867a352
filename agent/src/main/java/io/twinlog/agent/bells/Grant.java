package io.twinlog.agent.bells;

import io.twinlog.agent.bells.ReportClients.Wanted;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.common.Node;
import org.jspecify.annotations.Nullable;

/** A keeper's leave to lure a client once. */
final class Grant {
    final Wanted wanted;
    final Node keeper;
    private final AtomicBoolean mayDisturb;
    private final AtomicBoolean mayLure;
    private final AtomicBoolean mayProlong;

    /** @param before the last one for this client, which may be for the same attempt */
    Grant(Wanted wanted, Node keeper, @Nullable Grant before) {
        this.wanted = wanted;
        this.keeper = keeper;
        Grant same = before != null && before.wanted.attempt() == wanted.attempt() ? before : null;
        // Leave that was not used stays, since the client's next write to this broker may be several attempts away.
        mayDisturb = before != null && (same != null || before.mayDisturb.get())
                ? before.mayDisturb
                : new AtomicBoolean(wanted.yours());
        mayLure = same != null ? same.mayLure : new AtomicBoolean(true);
        mayProlong = same != null ? same.mayProlong : new AtomicBoolean(true);
    }

    /** True once, if the client has all of its sockets and only pushes its telemetry on the wrong one. */
    boolean movesPushes() {
        return wanted.nodes().isEmpty() && mayLure.getAndSet(false);
    }

    /** True once, if a write or a fetch may be refused for it. */
    boolean disturbs() {
        return !wanted.nodes().isEmpty() && mayDisturb.getAndSet(false);
    }

    /** True once after {@link #lures}, for the answer that will undo it. */
    boolean prolongs() {
        return !wanted.nodes().isEmpty() && !mayLure.get() && mayProlong.getAndSet(false);
    }

    /** True once, for an answer to a request for metadata. */
    boolean lures() {
        return !wanted.nodes().isEmpty() && mayLure.getAndSet(false);
    }
}
