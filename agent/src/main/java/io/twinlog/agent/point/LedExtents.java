package io.twinlog.agent.point;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.broker.Openings;
import io.twinlog.agent.mirror.Mirror;
import io.twinlog.core.beat.BeatCalls.Report;
import io.twinlog.core.beat.Extent;
import io.twinlog.core.beat.Sent;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Mark;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Shadow;
import io.twinlog.core.point.Layout;
import io.twinlog.core.point.PointCalls.Led;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import kafka.cluster.Partition;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.jspecify.annotations.Nullable;

/** Reads how far the logs reach that this broker leads for one link. An idle one costs a few reads of memory. */
final class LedExtents {
    private static final long MIX = 0x9E3779B97F4A7C15L;

    private final Broker broker;
    private final Coordinator coordinator;
    private final ReplicaCoverage coverage;
    private final EarlyAcks acks;
    private final Predicate<UnifiedLog> awaitsMarker;
    private final Sent sent = new Sent(ThreadLocalRandom.current().nextLong());
    private @Nullable ImageLayout listed;
    private List<Watched> watched = List.of();
    private Map<PartitionId, Extent> extents = Map.of();
    private long leaders;
    private @Nullable Long lastNumber;
    private long lastNanos;

    private static final class Watched {
        final Led led;

        @Nullable
        Partition partition;

        Extent extent = Extent.UNKNOWN;

        /** Another object after any append or truncation. */
        @Nullable
        Object end;

        Watched(Led led) {
            this.led = led;
        }
    }

    LedExtents(
            Broker broker,
            Coordinator coordinator,
            ReplicaCoverage coverage,
            EarlyAcks acks,
            Predicate<UnifiedLog> awaitsMarker) {
        this.awaitsMarker = awaitsMarker;
        this.acks = acks;
        this.broker = broker;
        this.coordinator = coordinator;
        this.coverage = coverage;
    }

    synchronized Report report(LinkView view, Link link, @Nullable Long after, long commitMs, boolean nearlyFull) {
        ImageLayout layout = new ImageLayout(view, link);
        boolean changed = !isListed(layout);
        if (changed) {
            list(layout);
        }
        for (Watched each : watched) {
            Extent before = each.extent;
            each.extent = read(layout, each);
            changed |= !each.extent.equals(before);
        }
        if (changed) {
            extents = new HashMap<>();
            for (Watched each : watched) {
                if (link.phase().writerSide() || each.extent.isKnown()) {
                    extents.put(each.led.partition(), each.extent);
                }
            }
        }
        Report report = new Report(sent.next(after, extents), leaders, commitMs, nearlyFull);
        lastNumber = report.changes().number();
        lastNanos = System.nanoTime();
        return report;
    }

    /** When that report was made; null unless it is the last. */
    synchronized @Nullable Long reportedNanos(@Nullable Long number) {
        return number != null && number.equals(lastNumber) ? lastNanos : null;
    }

    private boolean isListed(ImageLayout now) {
        return listed != null
                && listed.view().image().topics() == now.view().image().topics()
                && listed.view().image().cluster() == now.view().image().cluster()
                && listed.link().equals(now.link());
    }

    /** The driver reports on the partitions that have no leader, so that they are not taken for deleted. */
    private void list(ImageLayout layout) {
        listed = layout;
        watched = new ArrayList<>();
        leaders = layout.view().driver();
        for (PartitionId partition : layout.all()) {
            Layout.Leader leader = layout.leader(partition);
            if (leader != null) {
                leaders += mix(mix(mix(partition.topic().hashCode()) + partition.index()) + leader.leaderEpoch());
                if (broker.brokerId() == (leader.broker() < 0 ? layout.view().driver() : leader.broker())) {
                    watched.add(new Watched(new Led(partition, leader.leaderEpoch(), null)));
                }
            }
        }
    }

    private static long mix(long value) {
        long mixed = (value + 1) * MIX;
        return mixed ^ (mixed >>> Integer.SIZE);
    }

    private Extent read(ImageLayout layout, Watched each) {
        if (each.partition == null || !each.extent.isKnown()) {
            each.partition = layout.replica(broker.server().replicaManager(), each.led.partition());
        }
        Partition partition = each.partition;
        scala.Option<UnifiedLog> log = partition == null ? scala.Option.empty() : partition.log();
        if (partition == null
                || log.isEmpty()
                || !partition.isLeader()
                || partition.getLeaderEpoch() != each.led.leaderEpoch()) {
            return Extent.UNKNOWN;
        }
        return layout.link().phase().writerSide()
                ? written(layout.link(), each, new LedLog(partition, log.get()))
                : copied(layout.link(), each, log.get());
    }

    private Extent written(Link link, Watched each, LedLog led) {
        // Its coordinator has that commit complete, so a standby without a point would abort this part.
        if (link.state().vouches() && awaitsMarker.test(led.log())) {
            return Extent.UNKNOWN;
        }
        long start = led.log().logStartOffset();
        PartitionId id = each.led.partition();
        long acknowledged = acks.end(id, led.log());
        if (start == each.extent.start() && acknowledged == each.extent.replicated()) {
            return each.extent;
        }
        boolean ready = Layout.isLog(id, Shadow.TRANSACTIONS)
                ? coordinator.logs.of(id.index(), each.led.leaderEpoch()).isPresent()
                : Layout.isLog(id) || broker.service(Openings.class).isOpen(link, led.partition());
        Mark mark = ready ? led.mark() : null;
        if (mark == null) {
            return Extent.UNKNOWN;
        }
        // Its high watermark has reached this leader's epoch, so what lies beyond is of that epoch.
        return acknowledged > mark.offset()
                ? Extent.written(start, acknowledged, each.led.leaderEpoch())
                : Extent.written(start, mark.offset(), mark.leaderEpoch());
    }

    /** The epoch first and the cut last, so that neither speaks of records that came after the other. */
    private Extent copied(Link link, Watched each, UnifiedLog log) {
        Object end = log.logEndOffsetMetadata();
        long arrived = log.logEndOffset();
        int epoch = end == each.end && each.extent.isKnown()
                ? each.extent.leaderEpoch()
                : log.leaderEpochCache().epochForOffset(arrived - 1).orElse(-1);
        each.end = end;
        long replicated = Math.min(arrived, log.highWatermark());
        long kept = Layout.isLog(each.led.partition())
                ? replicated
                : Math.min(replicated, coverage.readable(log).cutOffset());
        Extent extent = new Extent(log.logStartOffset(), kept, replicated, arrived, epoch);
        return broker.service(Mirror.class).isStranded(link, log) ? extent.stranded() : extent;
    }
}
