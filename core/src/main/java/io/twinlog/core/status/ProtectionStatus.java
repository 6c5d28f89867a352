package io.twinlog.core.status;

import io.twinlog.core.call.Steps;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkState;
import io.twinlog.core.link.Phase;
import io.twinlog.core.link.ZeroLoss;
import io.twinlog.core.report.LinkStatus;
import io.twinlog.core.report.Problem;
import java.util.ArrayList;
import java.util.List;

/** What a status says of zero loss. */
public final class ProtectionStatus {
    /** The figure for the longest wait of an answer for the standby. */
    public static final String WAIT = "zero_loss_wait_ms";

    /** Several round trips, so that a healthy link shows no problem. */
    private static final long LONG_WAIT_MS = 1000;

    private ProtectionStatus() {}

    static String of(Steps.ProtocolView protocol) {
        if (!protocol.link().spec().zeroLoss().selectsAny()) {
            return LinkStatus.ASYNCHRONOUS;
        }
        return protocol.degradedBy() == null ? LinkStatus.ZERO_LOSS : LinkStatus.DEGRADED;
    }

    static List<Problem> problems(Steps.ProtocolView protocol, Findings found) {
        List<Problem> problems = new ArrayList<>();
        Link link = protocol.link();
        if (of(protocol).equals(LinkStatus.DEGRADED)) {
            problems.add(new Problem(
                    "degraded",
                    false,
                    "A failover would not be lossless, since " + protocol.degradedBy() + ".",
                    "It ends by itself once the standby has caught up on all topics and the witness answers."));
        }
        long waitMs = found.figures().getOrDefault(WAIT, 0L);
        if (waitMs >= LONG_WAIT_MS) {
            ZeroLoss settings = link.spec().zeroLoss();
            problems.add(new Problem(
                    Problem.WRITES_WAITING,
                    false,
                    "Zero-loss writes have waited " + waitMs / 1000 + " s, since " + cause(protocol, found) + ".",
                    settings.degradeAfterMs() == null
                            ? "Repair that, or let them go on unprotected: 'twinlog link alter --degrade-after 1s' on the writer."
                            : "They go on unprotected after " + settings.degradeAfterMs() + " ms."));
        }
        return problems;
    }

    private static String cause(Steps.ProtocolView protocol, Findings found) {
        LinkState peer = protocol.peer();
        Link link = protocol.link();
        if (peer == null) {
            return "the standby does not answer";
        }
        if ((link.phase().writerSide() ? peer.phase() : link.phase()) != Phase.FOLLOWING) {
            return "the standby does not hold a whole copy yet";
        }
        return found.lags().stream()
                .filter(lag -> link.spec().zeroLoss().selectsTopic(lag.topic()))
                .filter(lag -> lag.lagRecords() == null || lag.lagRecords() > 0)
                .findFirst()
                .map(lag -> "the standby's " + lag.topic() + "-" + lag.partition()
                        + (lag.lagRecords() == null ? " is not being mirrored" : " is behind"))
                .orElse("the standby's recovery point or its receipts are late");
    }
}
