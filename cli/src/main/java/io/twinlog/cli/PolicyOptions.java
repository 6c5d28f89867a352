package io.twinlog.cli;

import io.twinlog.core.NoAnswer;
import io.twinlog.core.Refusal;
import io.twinlog.core.call.Operator;
import io.twinlog.core.call.Operator.LinkInfo;
import io.twinlog.core.call.SetFailoverPolicy;
import io.twinlog.core.link.FailoverPolicy;
import io.twinlog.core.link.FailoverPolicy.Mode;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkMode;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;

/** The flags of a link's {@link FailoverPolicy}. */
final class PolicyOptions {
    private static final Duration SILENCE = Duration.ofSeconds(8);
    private static final FailoverPolicy OF_NEW_LINKS =
            new SetFailoverPolicy(null, null, null, null, LinkMode.SYNC, null).appliedTo(FailoverPolicy.DEFAULT);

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

    @Option(
            names = "--mode",
            paramLabel = "sync|async",
            description =
                    "'sync' tells clients only what the standby holds, and 'async' answers them at once. A new link has 'sync'.")
    @Nullable
    LinkMode mode;

    @Option(
            names = "--degrade-after",
            paramLabel = "TIME|never",
            converter = Patience.class,
            description = "How long a 'sync' writer waits for a standby that is lost. A new link has 1s.")
    @Nullable
    Long degradeAfterMs;

    @Option(
            names = "--keep-transactions",
            paramLabel = "REGEX",
            description =
                    "Transactional IDs whose open transactions go on after a lossless failover. Repeatable. A new link has none.")
    @Nullable
    List<String> keepTransactions;

    static final class Patience implements ITypeConverter<Long> {
        @Override
        public Long convert(String text) {
            return text.equalsIgnoreCase("never")
                    ? FailoverPolicy.NEVER
                    : Units.duration(text).toMillis();
        }
    }

    /** Refuses bad values, and a 'never' that the writer would refuse, before anything else is changed. */
    void check(Remote cluster, Link now) {
        if (change(null).isPrematureFor(now)) {
            SetFailoverPolicy.checkWillHold(now, reachesPeer(cluster, now));
        }
    }

    /** The writer has that much patience too, since a driver that has just started has heard nobody. */
    private static boolean reachesPeer(Remote cluster, Link link) {
        long untilNanos = System.nanoTime() + SILENCE.toNanos();
        while (cluster.ask(new Operator.Status(link.name())).peerRole() == null) {
            if (untilNanos - System.nanoTime() < 0) {
                return false;
            }
            LockSupport.parkNanos(SILENCE.toNanos() / 16);
        }
        return true;
    }

    /** Patterns come afterwards, since the clusters learn each other's releases only once they share a link. */
    FailoverPolicy ofNewLink() {
        return new SetFailoverPolicy(null, null, null, null, null, null, List.of())
                .appliedTo(change(null).appliedTo(OF_NEW_LINKS));
    }

    /** For a link that lacks some of the policy: it existed, or is to keep transactions. */
    LinkInfo applyToCreated(Remote cluster, Addresses servers, LinkInfo created, boolean dryRun) {
        if (created.link().spec().failover().equals(change(null).appliedTo(OF_NEW_LINKS))) {
            return created;
        }
        try {
            return apply(cluster, created, dryRun);
        } catch (Refusal | NoAnswer e) {
            if (dryRun || mode != LinkMode.SYNC || created.link().spec().synchronous()) {
                throw e;
            }
            String link = created.link().name();
            throw new Refusal(
                    "Link '%s' exists, but may still be asynchronous. %s Once that is mended, run %s, with any flags for its failover."
                            .formatted(link, e.getMessage(), commandForSync(servers, link)));
        }
    }

    /** Sets the flags that were given, and returns the link as it then is, or would be. */
    LinkInfo apply(Remote cluster, LinkInfo info, boolean dryRun) {
        Link link = info.link();
        SetFailoverPolicy change = change(link.name());
        if (dryRun
                || Stream.of(automatic, maxLoss, lease, mode, degradeAfterMs, keepTransactions)
                        .allMatch(Objects::isNull)) {
            return new LinkInfo(
                    new Link(link.spec().with(change.appliedTo(link.spec().failover())), link.state()), info.topics());
        }
        LinkInfo changed = cluster.order(change);
        // An earlier release skips the fields that it does not know.
        List<String> kept = change.keepTransactions();
        if (kept != null && !kept.equals(changed.link().spec().failover().keepTransactions())) {
            throw new Refusal(
                    "--keep-transactions was not stored, since it needs release 0.6.0 or later; upgrade every node.");
        }
        return changed;
    }

    static String commandForSync(Addresses cluster, String link) {
        return "'twinlog link alter --mode sync --link %s --bootstrap-server %s'"
                .formatted(link, String.join(",", cluster.list()));
    }

    static String describe(FailoverPolicy policy) {
        Long maxLossMs = policy.maxLossMs();
        return policy.automatic().name().toLowerCase(Locale.ROOT)
                + (maxLossMs == null || policy.automatic() == Mode.OFF
                        ? ""
                        : ", losing at most " + Text.time(maxLossMs))
                + "; the lease lasts " + Text.time(policy.leaseMs());
    }

    static String describeMode(FailoverPolicy policy) {
        if (policy.mode() == LinkMode.ASYNC) {
            return "async";
        }
        return policy.degrades()
                ? "sync; degrades after " + Text.time(policy.degradeAfterMs()) + " without the standby"
                : "sync; never degrades";
    }

    private SetFailoverPolicy change(@Nullable String link) {
        return new SetFailoverPolicy(
                link,
                automatic,
                maxLoss == null ? null : maxLoss.toMillis(),
                lease == null ? null : lease.toMillis(),
                mode,
                degradeAfterMs,
                keepTransactions == null ? null : NameOptions.changed(List.of(), keepTransactions));
    }
}
