package io.twinlog.core.point;

import io.twinlog.core.Call;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Loop;
import io.twinlog.core.call.Network;
import io.twinlog.core.call.Store;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkSpec;
import io.twinlog.core.link.LinkState;
import io.twinlog.core.link.NameFilter;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Phase;
import io.twinlog.core.point.PointCalls.AwaitMarks;
import io.twinlog.core.point.PointCalls.Reached;
import io.twinlog.core.point.PointCalls.TakePoint;
import io.twinlog.core.point.PointCalls.Target;
import io.twinlog.core.store.Json;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The standby's cluster: its controller's attachments, and drivers that run the real {@link PointFollower}. */
final class SimStandby {
    private static final int ONE_WAY_MS = 30;
    private static final Link LINK = new Link(
            new LinkSpec(
                    "main",
                    SimWriter.LINK.id(),
                    "east",
                    List.of(),
                    "",
                    NameFilter.ALL,
                    NameFilter.ALL,
                    NameFilter.ALL,
                    List.of(),
                    0,
                    false),
            new LinkState(1, Phase.FOLLOWING, 1));

    final Map<String, String> attachments = new TreeMap<>();
    /** What a failover would use now. */
    StoredPoint durable = new StoredPoint();

    int commits;
    /** The beats tell of a commit that was decided when the clock began, and has sent no marker. */
    boolean commitWaits;

    private final SimClock clock;
    private final SimWriter writer;
    private final SimLayout layout;
    private Driver driver;

    SimStandby(SimClock clock, SimWriter writer) {
        this.clock = clock;
        this.writer = writer;
        layout = SimLayout.of(writer.all, log -> new Layout.Leader(log.id.index() % SimWriter.BROKERS, 0));
        driver = new Driver();
    }

    void stop() {
        driver.retired = true;
    }

    /** The old driver goes on for a while, not knowing. */
    void changeDriver() {
        Driver old = driver;
        driver = new Driver();
        clock.within(1500, () -> old.retired = true);
    }

    CompletableFuture<?> firstPoint() {
        return driver.follower.firstPoint();
    }

    boolean keepsEarlierDecisions() {
        return driver.follower.keepsEarlierDecisions();
    }

    Duration pointAge() {
        return Objects.requireNonNull(progress().age());
    }

    PointFollower.Progress progress() {
        return driver.follower.progress();
    }

    private static void apply(Map<String, String> attachments, StoredPoint point) {
        point.update(
                attachments.keySet(),
                key -> Json.read(Objects.requireNonNull(attachments.get(key)), StoredPoint.Piece.class));
    }

    private Object serve(Call<?> call) {
        if (call instanceof AwaitMarks await) {
            List<Target> targets = await.targets();
            return new Reached(IntStream.range(0, targets.size())
                    .filter(i -> writer.log(targets.get(i).partition())
                            .copyHas(targets.get(i).position()))
                    .boxed()
                    .toList());
        }
        if (call instanceof PointCalls.ReadStretches read) {
            return new PointCalls.Stretches(read.partitions().stream()
                    .map(led -> StretchReader.read(
                            new SimCopy(writer.log(led.partition()), writer.weakening),
                            writer.weakening == Weakening.ELECTIONS_CROSSED
                                    ? new PointCalls.Led(led.partition(), Integer.MAX_VALUE, led.since())
                                    : led))
                    .toList());
        }
        commits++;
        attachments.putAll(((Store.CommitLink) call).attachments());
        attachments.values().removeIf(String::isEmpty);
        // Read anew, as by a broker that has restarted, so that a piece that was dropped too soon is missed.
        durable = commits % 16 == 0 ? new StoredPoint() : durable;
        apply(attachments, durable);
        return new Store.Committed(true, LINK);
    }

    private final class Driver implements Standby, Network {
        private final StoredPoint seen = new StoredPoint();
        private final PointFollower follower;
        private boolean retired;

        Driver() {
            apply(attachments, seen);
            clock.repeatWithin(300, () -> apply(retired ? Map.of() : attachments, seen));
            follower = new PointFollower(this, LINK.generation());
            clock.execute(follower::start);
            clock.execute(this::beat);
        }

        /** The part of the stream of positions that the point uses. */
        private void beat() {
            long asked = clock.nanos();
            Map<PartitionId, Integer> epochs = new HashMap<>();
            clock.<PointCalls.LogEnds>call(ONE_WAY_MS, Duration.ofSeconds(3), () -> {
                        epochs.putAll(writer.lastEpochs());
                        return writer.logEnds();
                    })
                    .whenCompleteAsync(
                            (ends, failure) -> {
                                if (!retired) {
                                    clock.schedule(
                                            PointFinder.BUSY_INTERVAL.minusNanos(clock.nanos() - asked), this::beat);
                                    follower.measure(
                                            asked,
                                            ends != null && commitWaits
                                                    ? new PointCalls.LogEnds(ends.marks(), asked / 1_000_000 + 1)
                                                    : ends);
                                    if (failure == null) {
                                        follower.noteEpochs(asked, epochs);
                                    }
                                }
                            },
                            clock);
        }

        @Override
        public <R> CompletableFuture<R> call(Address to, Call<R> call, Duration timeout) {
            return call instanceof TakePoint take
                    ? clock.call(ONE_WAY_MS, timeout, () -> writer.take(take))
                    : clock.call(0, timeout, () -> CompletableFuture.completedFuture(serve(call)));
        }

        @Override
        public Network network() {
            return this;
        }

        @Override
        public Loop loop() {
            return clock;
        }

        @Override
        public @Nullable Link link() {
            return retired ? null : LINK;
        }

        @Override
        public Layout layout() {
            return layout;
        }

        @Override
        public StoredPoint stored() {
            return seen;
        }

        @Override
        public String newName() {
            return clock.uuid().toString();
        }
    }
}
