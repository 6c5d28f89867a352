package io.twinlog.agent.point;

import io.twinlog.agent.broker.Broker;
import io.twinlog.core.beat.SafeOffsets;
import io.twinlog.core.call.Address;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Shadow;
import io.twinlog.core.point.Layout;
import io.twinlog.core.point.Mark;
import io.twinlog.core.point.PointCalls.HurryPoint;
import io.twinlog.core.point.StoredPoint;
import io.twinlog.core.receipts.Receipt;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/** Works out a copy's receipt from what the standby has replicated and stored, and so would have after any restart. */
public final class CopyReceipts {
    private static final Duration HURRY_LIMIT = Duration.ofSeconds(1);

    private final Broker broker;
    private final ReplicaCoverage coverage;
    /** By the name of each link whose driver is being told: whether it must be told again. */
    private final Map<String, Boolean> hurrying = new ConcurrentHashMap<>();

    CopyReceipts(Broker broker, ReplicaCoverage coverage) {
        this.broker = broker;
        this.coverage = coverage;
    }

    /** Never reads the log. The high watermark comes first, so that each marker below it is known by then. */
    public Receipt of(Link link, PartitionId partition, UnifiedLog log) {
        long replicated = log.highWatermark();
        if (!Layout.isLog(partition)) {
            long stable = log.lastStableOffset();
            long kept = Math.min(replicated, coverage.readable(log).cutOffset());
            return new Receipt(replicated, kept, Math.min(stable, kept), Map.of());
        }
        Map<Long, Long> behind = new HashMap<>();
        Mark mark = Layout.isLog(partition, Shadow.OFFSETS) ? safeOffsets(link, partition) : null;
        StoredPoint point = coverage.point(link);
        if (Layout.isLog(partition, Shadow.TRANSACTIONS) && point.generation() == link.generation()) {
            // In this order, since a lane is listed before its log's mark moves.
            mark = point.mark(partition);
            point.producersBehind(partition)
                    .forEach((producer, lane) -> behind.put(producer, covered(log, lane, replicated)));
        }
        long kept = mark == null ? 0 : covered(log, mark, replicated);
        return new Receipt(replicated, kept, kept, behind);
    }

    /** A commit may have arrived, and its producer may be waiting. Cheap, and safe on any thread. */
    public void hurry(Link link) {
        if (!hurrying.merge(link.name(), false, (told, first) -> true)) {
            tellDriver(link.name());
        }
    }

    private void tellDriver(String link) {
        broker.network().call(Address.DRIVER, new HurryPoint(link), HURRY_LIMIT).whenComplete((done, failure) -> {
            if (hurrying.compute(link, (name, again) -> Boolean.TRUE.equals(again) ? false : null) != null) {
                tellDriver(link);
            }
        });
    }

    private Mark safeOffsets(Link link, PartitionId log) {
        return broker.view()
                .attachment(link.name(), SafeOffsets.KEY, SafeOffsets.class)
                .filter(safe -> safe.generation() == link.generation())
                .map(safe -> safe.marks().byPartition().get(log))
                .orElse(Mark.START);
    }

    private static long covered(UnifiedLog log, Mark mark, long replicated) {
        return Math.min(Math.min(replicated, mark.offset()), Logs.uncoveredFrom(log, mark));
    }
}
