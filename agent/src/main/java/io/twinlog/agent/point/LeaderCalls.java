package io.twinlog.agent.point;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.broker.Openings;
import io.twinlog.agent.call.Access;
import io.twinlog.agent.mirror.Mirror;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Mark;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.point.Layout;
import io.twinlog.core.point.Marks;
import io.twinlog.core.point.PointCalls.AwaitMarks;
import io.twinlog.core.point.PointCalls.Input;
import io.twinlog.core.point.PointCalls.Inputs;
import io.twinlog.core.point.PointCalls.Led;
import io.twinlog.core.point.PointCalls.ListInputs;
import io.twinlog.core.point.PointCalls.NoteMarks;
import io.twinlog.core.point.PointCalls.Reached;
import io.twinlog.core.point.PointCalls.ReadStretches;
import io.twinlog.core.point.PointCalls.Stretches;
import io.twinlog.core.point.PointCalls.Target;
import io.twinlog.core.point.Stretch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import kafka.cluster.Partition;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.jspecify.annotations.Nullable;

/** A partition leader's part in recovery points, on the writer and on the standby. */
final class LeaderCalls {
    private static final Duration FINAL_REPLICATION_LIMIT = Duration.ofSeconds(2);
    private static final Duration ARRIVAL_WAIT = Duration.ofMillis(40);

    private final Broker broker;
    private final ReplicaCoverage coverage;
    private final Predicate<UnifiedLog> awaitsMarker;

    LeaderCalls(Broker broker, ReplicaCoverage coverage, Predicate<UnifiedLog> awaitsMarker) {
        this.awaitsMarker = awaitsMarker;
        this.broker = broker;
        this.coverage = coverage;
    }

    void serve() {
        broker.calls().serve(NoteMarks.class, Access.NODE, (call, caller) -> note(call));
        broker.calls().serve(ListInputs.class, Access.NODE, (call, caller) -> inputs(call));
        broker.calls().serve(ReadStretches.class, Access.NODE, (call, caller) -> read(call));
        broker.calls().serve(AwaitMarks.class, Access.NODE, (call, caller) -> await(call));
    }

    private Marks note(NoteMarks call) throws InterruptedException {
        Link link = broker.awaitLink(call.link());
        ImageLayout layout = new ImageLayout(broker.view(), link);
        Openings openings = broker.service(Openings.class);
        Map<PartitionId, LedLog> logs = new HashMap<>();
        Map<PartitionId, Long> ends = new HashMap<>();
        Map<PartitionId, Long> limits = new HashMap<>();
        for (Led led : call.partitions()) {
            LedLog log = LedLog.find(broker, layout, led);
            // The point would keep the other parts of a commit, and a cut drop this part's new marker.
            if (log != null
                    && (Layout.isLog(led.partition())
                            || (openings.isOpen(link, log.partition())
                                    && (call.last() || !awaitsMarker.test(log.log()))))) {
                logs.put(led.partition(), log);
                ends.put(led.partition(), call.last() ? log.log().logEndOffset() : 0);
                limits.put(
                        led.partition(),
                        led.since() == null ? Long.MAX_VALUE : led.since().offset());
            }
        }
        Map<PartitionId, Mark> marks = new HashMap<>();
        Poll.until(call.last() ? FINAL_REPLICATION_LIMIT : Duration.ZERO, () -> {
            logs.forEach((partition, log) -> {
                Mark mark = log.markUpTo(limits.getOrDefault(partition, Long.MAX_VALUE));
                // A final mark also waits for the standby's receipt, or a write that had crossed would be refused.
                if (mark != null
                        && Math.min(mark.offset(), log.log().highWatermark()) >= ends.getOrDefault(partition, 0L)) {
                    marks.put(partition, mark);
                }
            });
            logs.keySet().removeIf(marks::containsKey);
            return logs.isEmpty();
        });
        return new Marks(marks);
    }

    private Inputs inputs(ListInputs call) throws InterruptedException {
        Link link = broker.awaitLink(call.link());
        ImageLayout layout = new ImageLayout(broker.view(), link);
        Map<Input, Long> offsets = new HashMap<>();
        for (Led led : call.logs()) {
            UnifiedLog log = LedLog.require(broker, layout, led).log();
            long from = Logs.uncoveredFrom(log, Objects.requireNonNull(led.since()));
            boolean read = Logs.readShort(
                    log,
                    from,
                    log.highWatermark(),
                    batch -> OffsetRecords.inputs(led.partition().index(), batch)
                            .forEach(input -> offsets.merge(input.at(0), input.offset(), Math::max)));
            if (!read) {
                return new Inputs(null);
            }
        }
        return new Inputs(offsets.entrySet().stream()
                .map(read -> read.getKey().at(read.getValue()))
                .toList());
    }

    private Stretches read(ReadStretches call) {
        ImageLayout layout = standbyLayout(call.link());
        List<Stretch> stretches = new ArrayList<>();
        for (Led led : call.partitions()) {
            UnifiedLog log = ledLog(layout, led.partition());
            if (log != null) {
                coverage.replica(log).stretch(led).ifPresent(stretches::add);
            }
        }
        return new Stretches(stretches);
    }

    private ImageLayout standbyLayout(String name) {
        LinkView view = broker.view();
        Link link = view.link(name);
        if (link == null || link.phase().writerSide()) {
            throw new NoAnswer("broker " + broker.brokerId() + " is not a standby of link " + name);
        }
        return new ImageLayout(view, link);
    }

    private @Nullable UnifiedLog ledLog(ImageLayout layout, PartitionId id) {
        Partition partition = layout.replica(broker.server().replicaManager(), id);
        scala.Option<UnifiedLog> log = partition == null ? scala.Option.empty() : partition.leaderLogIfLocal();
        return log.isDefined() ? log.get() : null;
    }

    private Reached await(AwaitMarks call) throws InterruptedException {
        ImageLayout layout = standbyLayout(call.link());
        List<Target> targets = call.targets();
        Map<Integer, UnifiedLog> missing = new HashMap<>();
        for (int i = 0; i < targets.size(); i++) {
            UnifiedLog log = ledLog(layout, targets.get(i).partition());
            if (log != null && !broker.service(Mirror.class).awaitsComparison(layout.link(), log)) {
                missing.put(i, log);
            }
        }
        List<Integer> reached = new ArrayList<>();
        Poll.until(ARRIVAL_WAIT, () -> {
            missing.entrySet()
                    .removeIf(log -> Logs.hasReplicated(
                                    log.getValue(), targets.get(log.getKey()).position())
                            && reached.add(log.getKey()));
            return missing.isEmpty();
        });
        return new Reached(reached);
    }
}
