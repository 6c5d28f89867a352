package io.twinlog.cli;

import io.twinlog.core.call.Operator.LinkInfo;
import io.twinlog.core.link.FailoverPolicy;
import io.twinlog.core.link.FailoverPolicy.Mode;
import io.twinlog.core.link.FailoverPolicy.SetFailoverPolicy;
import io.twinlog.core.link.Link;
import java.time.Duration;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags of a link's {@link FailoverPolicy}. */
final class PolicyOptions {
    @Option(
            names = "--auto-failover",
            paramLabel = "on|observe|off",
            description = "Whether the standby fails over by itself once the writer's lease has run out. "
                    + "'observe' only records it. A new link has it off.")
    @Nullable
    Mode automatic;

    @Option(
            names = "--max-loss",
            paramLabel = "TIME",
            description = "The longest span of writes that an automatic failover may lose. It includes one lease.")
    @Nullable
    Duration maxLoss;

    @Option(
            names = "--lease",
            paramLabel = "TIME",
            description = "How long a writer goes on when nobody answers it, from 2s to 4s. A new link has 4s.")
    @Nullable
    Duration lease;

    /** Refuses bad values before anything else is changed. */
    void check(FailoverPolicy now) {
        now.with(change(null));
    }

    /** Sets the flags that were given, and returns the link as it then is, or would be. */
    LinkInfo apply(Remote cluster, LinkInfo info, boolean dryRun) {
        Link link = info.link();
        SetFailoverPolicy change = change(link.name());
        if (dryRun || (automatic == null && maxLoss == null && lease == null)) {
            return new LinkInfo(
                    new Link(link.spec().with(link.spec().failover().with(change)), link.state()), info.topics());
        }
        return cluster.order(change);
    }

    static String describe(FailoverPolicy policy) {
        Long maxLossMs = policy.maxLossMs();
        return policy.automatic().name().toLowerCase(Locale.ROOT)
                + (maxLossMs == null || policy.automatic() == Mode.OFF
                        ? ""
                        : ", losing at most " + Text.time(maxLossMs))
                + "; the lease lasts " + Text.time(policy.leaseMs());
    }

    private SetFailoverPolicy change(@Nullable String link) {
        return new SetFailoverPolicy(
                link, automatic, maxLoss == null ? null : maxLoss.toMillis(), lease == null ? null : lease.toMillis());
    }
}
