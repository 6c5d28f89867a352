package io.twinlog.cli;

import io.twinlog.core.Refusal;
import io.twinlog.core.call.Operator.LinkInfo;
import io.twinlog.core.link.FailoverPolicy;
import io.twinlog.core.link.FailoverPolicy.Mode;
import io.twinlog.core.link.FailoverPolicy.SetFailoverPolicy;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.NameFilter;
import io.twinlog.core.link.ZeroLoss;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;

/** The flags of a link's {@link FailoverPolicy}. */
final class PolicyOptions {
    @Option(
            names = "--auto-failover",
            paramLabel = "on|lossless|observe|off",
            description =
                    "Whether the standby fails over by itself once the writer's lease has run out. "
                            + "'lossless' only if zero-loss topics lose nothing; 'observe' only records it. A new link has it off.")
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

    @Option(
            names = "--zero-loss-topics",
            paramLabel = "REGEX",
            description = "Topics whose writes are acknowledged only once a failover would keep them. Repeatable.")
    @Nullable
    List<String> zeroLossTopics;

    @Option(
            names = "--zero-loss-groups",
            paramLabel = "REGEX",
            description = "Groups whose offset commits wait in the same way. Repeatable.")
    @Nullable
    List<String> zeroLossGroups;

    @Option(
            names = "--degrade-after",
            paramLabel = "TIME|never",
            converter = TimeOrNever.class,
            description =
                    "How long these wait for the standby before the writer goes on asynchronously. A new link has 'never'.")
    @Nullable
    Long degradeAfterMs;

    static final class TimeOrNever implements ITypeConverter<Long> {
        @Override
        public Long convert(String text) {
            return text.equals("never")
                    ? FailoverPolicy.NEVER
                    : Units.duration(text).toMillis();
        }
    }

    /** Refuses bad values before anything else is changed. */
    void check(FailoverPolicy now) {
        now.with(change(null));
    }

    /** Sets the flags that were given, and returns the link as it then is, or would be. */
    LinkInfo apply(Remote cluster, LinkInfo info, boolean dryRun) {
        Link link = info.link();
        SetFailoverPolicy change = change(link.name());
        if (dryRun || change.equals(new SetFailoverPolicy(link.name(), null, null, null))) {
            return new LinkInfo(
                    new Link(link.spec().with(link.spec().failover().with(change)), link.state()), info.topics());
        }
        LinkInfo changed = cluster.order(change);
        FailoverPolicy stored = changed.link().spec().failover();
        if (!stored.with(change).zeroLoss().equals(stored.zeroLoss())) {
            throw new Refusal("Zero-loss topics need release 0.4.0 or later on both clusters and the witness.");
        }
        return changed;
    }

    static String describe(FailoverPolicy policy) {
        Long maxLossMs = policy.maxLossMs();
        return policy.automatic().name().toLowerCase(Locale.ROOT)
                + (maxLossMs == null || policy.automatic() == Mode.OFF
                        ? ""
                        : ", losing at most " + Text.time(maxLossMs))
                + "; the lease lasts " + Text.time(policy.leaseMs());
    }

    static String describe(ZeroLoss zeroLoss) {
        Long afterMs = zeroLoss.degradeAfterMs();
        return !zeroLoss.selectsAny()
                ? "none"
                : "topics %s; groups %s; %s"
                        .formatted(
                                LinkText.filter(zeroLoss.topics()),
                                LinkText.filter(zeroLoss.groups()),
                                afterMs == null
                                        ? "writes wait for the standby"
                                        : "degrades after " + Text.time(afterMs));
    }

    private SetFailoverPolicy change(@Nullable String link) {
        return new SetFailoverPolicy(
                link,
                automatic,
                maxLoss == null ? null : maxLoss.toMillis(),
                lease == null ? null : lease.toMillis(),
                filter(zeroLossTopics),
                filter(zeroLossGroups),
                degradeAfterMs);
    }

    private static @Nullable NameFilter filter(@Nullable List<String> patterns) {
        return patterns == null
                ? null
                : new NameFilter(
                        patterns.stream().filter(pattern -> !pattern.isEmpty()).toList(), List.of());
    }
}
