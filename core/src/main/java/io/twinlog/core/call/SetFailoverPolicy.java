package io.twinlog.core.call;

import static java.util.Objects.requireNonNullElse;

import io.twinlog.core.Call;
import io.twinlog.core.Refusal;
import io.twinlog.core.link.FailoverPolicy;
import io.twinlog.core.link.FailoverPolicy.Mode;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkMode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** To either cluster. Each null leaves a setting as it is. */
public record SetFailoverPolicy(
        @Nullable String link,
        @Nullable Mode automatic,
        @Nullable Long maxLossMs,
        @Nullable Long leaseMs,
        @Nullable LinkMode mode,
        @Nullable Long degradeAfterMs,
        @Nullable List<String> keepTransactions)
        implements Call<Operator.LinkInfo> {
    public SetFailoverPolicy(
            @Nullable String link,
            @Nullable Mode automatic,
            @Nullable Long maxLossMs,
            @Nullable Long leaseMs,
            @Nullable LinkMode mode,
            @Nullable Long degradeAfterMs) {
        this(link, automatic, maxLossMs, leaseMs, mode, degradeAfterMs, null);
    }

    public SetFailoverPolicy(
            @Nullable String link, @Nullable Mode automatic, @Nullable Long maxLossMs, @Nullable Long leaseMs) {
        this(link, automatic, maxLossMs, leaseMs, null, null);
    }

    public FailoverPolicy appliedTo(FailoverPolicy before) {
        return checked(new FailoverPolicy(
                requireNonNullElse(automatic, before.automatic()),
                maxLossMs != null ? maxLossMs : before.maxLossMs(),
                requireNonNullElse(leaseMs, before.leaseMs()),
                requireNonNullElse(mode, before.mode()),
                checkedPatience(requireNonNullElse(degradeAfterMs, before.degradeAfterMs())),
                requireNonNullElse(keepTransactions, before.keepTransactions())));
    }

    /** Whether it sets 'never' on a link whose writer does not wait for the standby now. */
    public boolean isPrematureFor(Link now) {
        FailoverPolicy before = now.spec().failover();
        return appliedTo(before).waitsForEver()
                && !before.waitsForEver()
                && now.state().protection().degraded();
    }

    /** Refuses a premature change unless the link will come to wait by itself. */
    public static void checkWillHold(Link now, boolean standbyAnswers) {
        if (!standbyAnswers || now.spec().paused() || now.state().disarmed()) {
            throw stillDegraded(now, "The failover policy was not changed");
        }
    }

    public static Refusal stillDegraded(Link now, String outcome) {
        return new Refusal(outcome + ", since link '" + now.name() + "' does not wait for its standby now, and 'never' "
                + "would not make it. Set it once 'twinlog status' shows zero-loss.");
    }

    /** A policy would take 0 for the default. */
    private static long checkedPatience(long afterMs) {
        if (afterMs != FailoverPolicy.NEVER && afterMs < FailoverPolicy.SHORTEST_DEGRADE_AFTER_MS) {
            throw new Refusal(
                    "A writer cannot degrade after " + afterMs + " ms; give --degrade-after 1s or more, or 'never'.");
        }
        return afterMs;
    }

    public static FailoverPolicy checked(FailoverPolicy next) {
        checkedPatience(next.degradeAfterMs());
        // Refuses a pattern that does not compile.
        next.keptIds();
        if (next.leaseMs() < FailoverPolicy.SHORTEST_LEASE_MS || next.leaseMs() > FailoverPolicy.LONGEST_LEASE_MS) {
            throw new Refusal("A lease cannot last " + next.leaseMs() + " ms; give --lease from 2s to 4s.");
        }
        boolean needsBound = next.automatic() != Mode.OFF && next.mode() == LinkMode.ASYNC;
        Long bound = next.maxLossMs();
        if (bound == null ? needsBound : bound < 0) {
            throw new Refusal("Automatic failover needs a bound on what it may lose; give --max-loss, such as 10s.");
        }
        return next;
    }
}
