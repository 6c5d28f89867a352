package io.twinlog.core.status;

import io.twinlog.core.call.LocalCluster;
import io.twinlog.core.call.Steps;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkState;
import io.twinlog.core.link.LinkStatus;
import io.twinlog.core.mirror.FirstCopy;
import io.twinlog.core.report.Problem;
import io.twinlog.core.report.SyncHealth;
import io.twinlog.core.slowness.Slowness;
import io.twinlog.core.waits.BrokerWaits;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Puts a link's status together. */
public final class Statuses {
    /** A sync that has been failing for this long is no longer a hiccup. */
    static final long STALLED_MS = 30_000;

    private static final String UPGRADE = "upgrade-unfinished";

    /** What one cluster cannot reach, or lacks. The other tells the protocol's other problems from the link's state. */
    private static final Set<String> CONTACTS =
            Set.of("witness-silent", "two-witnesses", "no-controller", "peer-silent", "links-missing");

    private Statuses() {}

    /** The blocking problems of this cluster's protocol that the other one cannot see for itself. */
    public static List<Problem> forPeer(Steps.ProtocolView protocol) {
        return protocol.problems().stream()
                .filter(problem -> problem.blocking() && CONTACTS.contains(problem.code()))
                .toList();
    }

    /** @param peer what the other cluster's brokers found; null if it does not answer */
    public static LinkStatus of(
            String clusterId,
            Steps.ProtocolView protocol,
            List<LocalCluster.Topic> topics,
            Findings local,
            @Nullable Findings peer,
            Map<String, String> releases) {
        Link link = protocol.link();
        LinkState peerState = protocol.peer();
        boolean writerSide = link.phase().writerSide();
        Findings found =
                (peer == null ? local : local.withPeer(peer, writerSide ? "standby" : "writer")).covering(topics);
        Writers writers = new Writers(protocol, found.figures());
        List<Problem> problems = new ArrayList<>();
        writers.problem().ifPresent(problems::add);
        protocol.problems().stream().map(writers::advised).forEach(problems::add);
        noTopics(link, topics).ifPresent(problems::add);
        Set<String> diagnosed = protocol.problems().stream().map(Problem::code).collect(Collectors.toSet());
        if (link.spec().paused() && !diagnosed.contains("replaced")) {
            problems.add(new Problem(
                    "paused",
                    true,
                    "Mirroring is paused, so a failover loses all that has been written since.",
                    "Run 'twinlog link resume'."));
        }
        found.problems().stream()
                .filter(problem -> !CONTACTS.contains(problem.code()) || !diagnosed.contains(problem.code()))
                .forEach(problems::add);
        if (peerState != null && peer == null) {
            problems.add(slowPeer(writerSide));
        }
        FirstCopy.problem(found.figures()).ifPresent(problems::add);
        UncalledClients.problem(found.figures()).ifPresent(problems::add);
        // While the other cluster is silent every sync fails, and the protocol has said why.
        if (peerState != null) {
            found.syncs().stream()
                    .filter(Statuses::isStalled)
                    .map(Statuses::stalled)
                    .forEach(problems::add);
        }
        if (problems.stream().noneMatch(problem -> problem.code().equals(UPGRADE))) {
            mixed(releases).ifPresent(problems::add);
        }
        Slowness slowness = slowness(link, local, peer, found);
        problems.addAll(slowness.problems());
        problems.sort(Problem.WORST_FIRST);
        boolean measured = peerState != null
                && (link.phase().mirrors()
                        || (peer != null && writerSide && peerState.phase().mirrors()));
        return new LinkStatus(
                link.name(),
                clusterId,
                link.spec().peerClusterId(),
                link.phase().role(),
                link.phase(),
                link.generation(),
                protocol.promotable(),
                link.spec().paused(),
                peerState == null ? null : peerState.phase().role(),
                protocol.activity(),
                writers.writesHere(),
                writers.lossMs(),
                measured ? found.lagRecords() : null,
                topics.size(),
                topics.stream().mapToInt(LocalCluster.Topic::partitions).sum(),
                found.lags(),
                found.figures(),
                Stream.concat(protocol.syncs().stream(), found.syncs().stream()).toList(),
                problems,
                releases,
                protocol.protection(),
                protocol.doubt(),
                found.traffic(),
                slowness.byBroker());
    }

    private static Optional<Problem> noTopics(Link link, List<LocalCluster.Topic> topics) {
        return topics.isEmpty() && !link.spec().topics().include().contains(".*")
                ? Optional.of(new Problem(
                        "no-topics",
                        true,
                        "The link covers no topic, so a failover would keep nothing.",
                        "Correct its patterns with 'twinlog link alter --topics', or create the topics."))
                : Optional.empty();
    }

    private static Slowness slowness(Link link, Findings local, @Nullable Findings peer, Findings both) {
        List<BrokerWaits> theirs = peer == null ? List.of() : peer.waits();
        boolean heldBack =
                both.problems().stream().anyMatch(problem -> problem.code().equals(Problem.PRODUCERS_SLOWED));
        return link.phase().writerSide()
                ? Slowness.of(local.waits(), theirs, heldBack)
                : Slowness.of(theirs, local.waits(), heldBack);
    }

    /** On the standby it blocks no more than a silent writer does. */
    private static Problem slowPeer(boolean writerSide) {
        return new Problem(
                "peer-slow",
                writerSide,
                "The other cluster did not report in time, so its problems are not known.",
                "Ask again, or run the command against that cluster.");
    }

    /** Releases that speak one protocol differ only here. */
    private static Optional<Problem> mixed(Map<String, String> releases) {
        Set<String> distinct = new TreeSet<>(releases.values());
        return distinct.size() < 2
                ? Optional.empty()
                : Optional.of(new Problem(
                        UPGRADE,
                        false,
                        "The nodes run different releases of Twinlog: " + String.join(", ", distinct) + ".",
                        "Restart each with the latest. 'twinlog status --json' lists them."));
    }

    private static boolean isStalled(SyncHealth sync) {
        Long ageMs = sync.successAgeMs();
        return sync.lastError() != null && (ageMs == null || ageMs > STALLED_MS);
    }

    private static Problem stalled(SyncHealth sync) {
        Long ageMs = sync.successAgeMs();
        String when = ageMs == null ? "has not succeeded yet" : "last succeeded " + ageMs / 1000 + " s ago";
        return new Problem(
                "sync-failing",
                true,
                "The sync of " + sync.kind() + " " + when + " (" + sync.lastError() + ").",
                "Remove the cause; until then a failover loses what has changed since.");
    }
}
