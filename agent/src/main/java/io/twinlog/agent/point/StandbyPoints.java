package io.twinlog.agent.point;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Coverage;
import io.twinlog.agent.broker.Health;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.call.Access;
import io.twinlog.agent.mirror.Mirror;
import io.twinlog.agent.mirror.writer.Acceptance;
import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.beat.Backlog;
import io.twinlog.core.beat.BeatFollower;
import io.twinlog.core.beat.KeptUntil;
import io.twinlog.core.beat.LevelStarts;
import io.twinlog.core.call.Done;
import io.twinlog.core.call.Loop;
import io.twinlog.core.call.Network;
import io.twinlog.core.call.Steps;
import io.twinlog.core.flip.LateRaise;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkVersion;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Positions;
import io.twinlog.core.link.Shadow;
import io.twinlog.core.mirror.StaleShadows;
import io.twinlog.core.move.MoveCalls;
import io.twinlog.core.point.Bases;
import io.twinlog.core.point.Layout;
import io.twinlog.core.point.OnePoint;
import io.twinlog.core.point.PointCalls.LogEnds;
import io.twinlog.core.point.PointFollower;
import io.twinlog.core.point.Standby;
import io.twinlog.core.point.StoredPoint;
import io.twinlog.core.report.PartitionLag;
import io.twinlog.core.report.Problem;
import io.twinlog.core.report.SyncHealth;
import io.twinlog.core.sync.Successors;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.apache.kafka.image.TopicImage;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The standby's driver's part: follows each link's points, and reports on them. */
final class StandbyPoints {
    private static final Logger LOG = LoggerFactory.getLogger(StandbyPoints.class);
    private static final Duration LOG_INTERVAL = Duration.ofSeconds(5);
    private static final SecureRandom NAMES = new SecureRandom();
    private static final long SLOW_MS = 500;
    private static final Duration STEP_LIMIT = Duration.ofSeconds(3);
    private static final Duration ONE_POINT_LIMIT = Duration.ofSeconds(10);

    /** A point this old means that a failover would lose noticeably more than the mirror's lag. */
    private static final long STALE_MS = 5_000;

    private final Broker broker;
    private final ReplicaCoverage coverage;
    private final SafeEffects effects;
    private final Loop loop;
    /** By link ID. Only the loop uses it. */
    private final Map<UUID, Following> following = new HashMap<>();

    StandbyPoints(Broker broker, ReplicaCoverage coverage, SafeEffects effects) {
        this.effects = effects;
        this.broker = broker;
        this.coverage = coverage;
        this.loop = broker.threads().loop("point");
        broker.calls()
                .serveOnDriverAsync(
                        Steps.AwaitUsablePoint.class,
                        Access.NODE,
                        (call, caller) -> step(call.link(), this::firstPoint));
        broker.calls()
                .serveOnDriverAsync(
                        Steps.AdoptFinalPoint.class,
                        Access.NODE,
                        (call, caller) -> step(call.link(), each -> each.points.adopt(call.point(), call.reached())));
        broker.calls()
                .serveOnDriverAsync(
                        LevelStarts.ReachEnds.class,
                        Access.NODE,
                        (call, caller) -> step(call.link(), each -> reachEnds(each, call.link())));
        broker.calls()
                .serveOnDriverAsync(
                        KeptUntil.AskKeptUntil.class,
                        Access.NODE,
                        (call, caller) -> CompletableFuture.supplyAsync(
                                () -> keptUntil(broker.view().chosen(call.link())), loop));
        broker.calls()
                .serveOnDriver(
                        Backlog.AskBacklog.class,
                        Access.NODE,
                        (call, caller) -> onLoop(broker.view().chosen(call.link()), each -> each.beats.backlog())
                                .orElse(Backlog.UNKNOWN));
        broker.calls()
                .serveOnDriverAsync(
                        Bases.TakeOnePoint.class,
                        Access.NODE,
                        (call, caller) -> step(
                                call.link(), each -> OnePoint.take(each, each.last.generation(), ONE_POINT_LIMIT)));
        broker.calls()
                .serveOnDriver(
                        MoveCalls.HurryPoint.class,
                        Access.NODE,
                        (call, caller) -> onLoop(broker.view().chosen(call.link()), each -> {
                                    each.points.markLogsSoon();
                                    return Done.DONE;
                                })
                                .orElse(Done.DONE));
        broker.health().register(this::report);
        loop.schedule(LOG_INTERVAL, this::logStages);
    }

    private void logStages() {
        loop.schedule(LOG_INTERVAL, this::logStages);
        following.values().forEach(each -> {
            PointFollower.Progress progress = each.points.progress();
            Duration age = progress.age();
            if (each.seeking && age != null && age.toMillis() > SLOW_MS) {
                LOG.info(
                        "The recovery point is slow: link={} ageMs={} round={} stagesMs={}",
                        each.last.name(),
                        age.toMillis(),
                        progress.round(),
                        progress.stagesMs());
            }
        });
    }

    void onMetadata() {
        loop.execute(() -> {
            following.values().removeIf(each -> {
                boolean ended = each.link() == null;
                if (ended) {
                    effects.keptUntil(each.last, each.beats.keptUntilNanos());
                    effects.undate(each.last, each.beats.lacksRestoredRecords());
                }
                return ended;
            });
            broker.view().links().forEach(this::follower);
        });
    }

    /** Null if this broker does not follow the link's points. */
    private @Nullable Following follower(Link link) {
        Following now = following.get(link.spec().id());
        if (now == null || now.link() == null) {
            if (!broker.isDriver()
                    || !link.phase().mirrors()
                    || link.state().releasing()
                    || Acceptance.of(broker.view(), link).stage() == Acceptance.Stage.STOPPING) {
                return null;
            }
            now = new Following(link);
            following.put(link.spec().id(), now);
            now.beats.run();
            effects.undate(link, false);
            effects.recall(link);
        }
        now.seekPoints();
        return now;
    }

    private KeptUntil keptUntil(Link link) {
        Following now = following.get(link.spec().id());
        if ((now != null && (now.beats.hasShrunk() || now.beats.lacksRestoredRecords()))
                || ((now == null || now.beats.keptUntilNanos() == null) && hasUnmarkedRestoredTopic(link))
                || broker.service(Mirror.class).copiesAddedTopic(link)) {
            return KeptUntil.UNKNOWN;
        }
        if (now != null) {
            effects.keptUntil(now.last, now.beats.keptUntilNanos());
        }
        return effects.keptUntil(link).withStarts(now == null ? Long.MAX_VALUE : now.beats.startsAgeMs());
    }

    /** For a driver that has heard no beat. The time that it recalls from the others says nothing of such a topic. */
    private boolean hasUnmarkedRestoredTopic(Link link) {
        Coverage coverage = broker.service(Coverage.class);
        return broker.view().topics(link).stream()
                .filter(topic -> Successors.isSuccessor(LinkView.id(topic.id())))
                .flatMap(topic -> topic.partitions().keySet().stream()
                        .map(index -> new PartitionId(LinkView.id(topic.id()), index)))
                .anyMatch(partition -> !coverage.hasJoined(link, partition));
    }

    List<PartitionLag> lags(Link link) {
        return onLoop(link, each -> BeatHealth.lags(broker.view(), link, each.beats))
                .orElse(List.of());
    }

    /** Blocks. Empty if this broker does not follow the link. */
    private <T> Optional<T> onLoop(Link link, Function<Following, T> read) {
        return Futures.await(CompletableFuture.supplyAsync(
                        () -> Optional.ofNullable(follower(link)).map(read), loop)
                .orTimeout(STEP_LIMIT.toNanos(), TimeUnit.NANOSECONDS));
    }

    private <T> CompletableFuture<T> step(LinkVersion at, Function<Following, CompletableFuture<T>> action)
            throws InterruptedException {
        Link link = broker.awaitLink(at);
        return CompletableFuture.supplyAsync(
                        () -> {
                            Following follower = follower(link);
                            if (follower == null) {
                                throw new NoAnswer(
                                        "broker " + broker.brokerId() + " does not follow link " + link.name());
                            }
                            return action.apply(follower);
                        },
                        loop)
                .thenCompose(Function.identity());
    }

    private CompletableFuture<Done> firstPoint(Following each) {
        PointFollower follower = each.points;
        CompletableFuture<Done> first = each.ordered
                ? each.beats.established().thenApply(safe -> requireRenewedShadows(each.last))
                : follower.firstPoint().thenCombine(each.beats.established(), (one, other) -> requireOwedCommits(each));
        loop.schedule(
                STEP_LIMIT,
                () -> first.completeExceptionally(new NoAnswer(
                        each.ordered
                                ? "the copies have yet to reach the writer's ends"
                                : "there is no usable recovery point yet: " + obstacle(follower))));
        return first;
    }

    /** Their offsets count already, so a point without them must not replace the bases. */
    private Done requireOwedCommits(Following each) {
        boolean owes = broker.view()
                .bases(each.last)
                .filter(bases -> !bases.decided().isEmpty())
                .isPresent();
        if (owes && !each.points.keepsEarlierDecisions()) {
            throw new NoAnswer("the recovery point has yet to take in the commits that were under way");
        }
        return Done.DONE;
    }

    /** A cluster that follows no longer takes its own coordinators for the last word. */
    private Done requireRenewedShadows(Link link) {
        for (Shadow shadow : Shadow.values()) {
            for (int index : broker.view().partitions(shadow.topic(link.spec())).keySet()) {
                if (StaleShadows.include(broker, link, shadow, index)) {
                    throw new NoAnswer(shadow.topic(link.spec()) + "-" + index + " has yet to catch up");
                }
            }
        }
        return Done.DONE;
    }

    private CompletableFuture<LevelStarts> reachEnds(Following each, LinkVersion at) {
        CompletableFuture<Positions> starts = each.beats.reachEnds(at.version());
        loop.schedule(STEP_LIMIT, () -> {
            Set<PartitionId> behind = each.beats.shortOfEnds();
            starts.completeExceptionally(new NoAnswer(
                    behind.isEmpty()
                            ? "the writer has not said where its logs end"
                            : "it may lack records of " + each.points.describe(behind)));
        });
        return starts.thenApply(reached -> {
            // Even a lossless failover would keep them closed.
            if (broker.service(Mirror.class).copiesAddedTopic(each.last)) {
                throw new NoAnswer("added topics have yet to join the recovery point");
            }
            return new LevelStarts(each.last.generation(), reached);
        });
    }

    private static String obstacle(PointFollower follower) {
        List<String> obstacles = follower.progress().obstacles();
        return obstacles.isEmpty() ? "the writer is slow to give one" : String.join("; ", obstacles);
    }

    private void report(Link link, Health.Report report) {
        if (!link.phase().mirrors()) {
            return;
        }
        report.figures().put("records_at_risk", coverage.recordsAtRisk(link));
        if (broker.isDriver()) {
            onLoop(link, each -> {
                KeptUntil kept = keptUntil(link);
                if (each.seeking) {
                    reportAge(each.points, report);
                }
                OrderHealth.report(broker.view(), link, Duration.ofNanos(loop.nanos() - each.startNanos), kept, report);
                BeatHealth.report(link, each.beats, each.points, kept, report);
                return Done.DONE;
            });
            reportUnprotected(link, report);
        }
    }

    private void reportAge(PointFollower follower, Health.Report report) {
        PointFollower.Progress progress = follower.progress();
        Duration age = progress.age();
        Duration restAge = progress.restAge();
        report.syncs()
                .add(new SyncHealth(
                        "recovery_point", restAge == null ? null : restAge.toMillis(), progress.lastError()));
        if (age != null && restAge != null) {
            report.figures().put("recovery_point_age_ms", age.toMillis());
            report.figures().put("recovery_point_rest_age_ms", restAge.toMillis());
            report.figures()
                    .put("held_back_partitions", (long) progress.heldBack().size());
            report.figures().put("commit_hold_ms", progress.heldMs());
        }
        boolean stalled = restAge == null ? !progress.obstacles().isEmpty() : restAge.toMillis() > STALE_MS;
        if (stalled || (age != null && age.toMillis() > STALE_MS)) {
            // With an error the writer may be dead, and then loses no more. Status judges a sync that keeps failing.
            boolean blocking = age != null && age.toMillis() > 2 * STALE_MS && progress.lastError() == null;
            String where =
                    stalled || progress.heldBack().isEmpty() ? "" : " in " + follower.describe(progress.heldBack());
            report.problems()
                    .add(
                            new Problem(
                                    stalled ? "recovery_point_stalled" : "commits_held_back",
                                    blocking,
                                    "The recovery point is not advancing" + where + ": " + obstacle(follower) + ".",
                                    "Repair that; until then a failover that is not lossless aborts the transactions that have committed there since."));
        }
    }

    private void reportUnprotected(Link link, Health.Report report) {
        if (coverage.point(link).generation() != link.generation()
                && broker.view().bases(link).isEmpty()) {
            return;
        }
        List<String> topics = broker.view().topics(link).stream()
                .filter(topic -> topic.partitions().keySet().stream()
                        .anyMatch(index -> !coverage.hasJoined(link, new PartitionId(LinkView.id(topic.id()), index))))
                .map(TopicImage::name)
                .toList();
        report.figures().put("unprotected_topics", (long) topics.size());
        if (!topics.isEmpty()) {
            report.problems()
                    .add(new Problem(
                            "unprotected_topics",
                            false,
                            topics.size() + " topics, such as " + topics.get(0)
                                    + ", have yet to join the recovery point, so a failover would cut them at their first transaction. If a link alter added them, it would keep them closed.",
                            "Wait for them to catch up."));
        }
    }

    /** One generation of one link, for as long as this broker drives it, no restore of its writer is accepted, and no order begins or ends. */
    private final class Following implements Standby, BeatFollower.Surroundings {
        private final PointFollower points;
        private final BeatFollower beats;
        private final Acceptance since;
        private final boolean ordered;
        private final long startNanos = loop.nanos();

        /** See {@link Bases#since}; 0 if there were none. */
        private final long orderedSince;

        private Link last;
        private boolean seeking;
        private boolean ended;

        Following(Link link) {
            last = link;
            since = Acceptance.of(broker.view(), link);
            ordered = link.state().inOrder();
            orderedSince = broker.view().bases(link).map(Bases::since).orElse(0L);
            points = new PointFollower(this, link.generation(), orderedSince > 0);
            beats = new BeatFollower(this, this, link);
        }

        /** A point that is begun before the last base is taken may lie below that. */
        void seekPoints() {
            if (!seeking
                    && !ordered
                    && broker.view().bases(last).map(Bases::complete).orElse(true)) {
                seeking = true;
                points.start(LateRaise.headStart(broker, last));
            }
        }

        @Override
        public Set<Integer> liveBrokers() {
            return broker.liveBrokers();
        }

        @Override
        public long restore() {
            return since.stamp();
        }

        @Override
        public void transactionLogs(long askedAtNanos, @Nullable LogEnds ends) {
            points.measure(askedAtNanos, ends);
        }

        @Override
        public void lastEpochs(long askedAtNanos, Map<PartitionId, Integer> epochs) {
            points.noteEpochs(askedAtNanos, epochs);
        }

        @Override
        public @Nullable Long commitsKeptUntilNanos() {
            return points.keptUntilNanos();
        }

        @Override
        public void markSoon(Set<PartitionId> partitions) {
            points.markSoon(partitions);
        }

        @Override
        public void deletedEarly(Set<PartitionId> partitions) {
            BeatHealth.recordEarlyDeletion(broker, last, points.describe(partitions));
        }

        @Override
        public @Nullable Link link() {
            LinkView view = broker.view();
            Link now = view.link(last.name());
            if (ended
                    || now == null
                    || !broker.isDriver()
                    || !now.phase().mirrors()
                    || now.state().releasing()
                    || !now.spec().id().equals(last.spec().id())
                    || now.generation() != last.generation()
                    || now.state().inOrder() != ordered
                    || view.bases(now)
                            .filter(bases -> bases.since() != orderedSince)
                            .isPresent()
                    || Acceptance.of(view, now).stamp() != since.stamp()) {
                ended = true;
                return null;
            }
            last = now;
            return now;
        }

        @Override
        public Network network() {
            return broker.network();
        }

        @Override
        public Loop loop() {
            return loop;
        }

        @Override
        public Layout layout() {
            return new ImageLayout(broker.view(), last);
        }

        @Override
        public StoredPoint stored() {
            return coverage.point(last);
        }

        @Override
        public String newName() {
            return Long.toUnsignedString(NAMES.nextLong(), Character.MAX_RADIX);
        }
    }
}
