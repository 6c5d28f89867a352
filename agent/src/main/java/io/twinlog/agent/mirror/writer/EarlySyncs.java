package io.twinlog.agent.mirror.writer;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.log.SyncedLogs;
import io.twinlog.agent.log.UnsyncedTail;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Order;
import io.twinlog.core.link.Phase;
import io.twinlog.core.report.FlipReport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Leaves a failover nothing to sync: a standby keeps its unsynced bytes few, and syncs the rest while the writer's lease runs out. */
final class EarlySyncs {
    static final Duration EVERY = Duration.ofMillis(250);

    private static final Logger LOG = LoggerFactory.getLogger(EarlySyncs.class);

    /** An idle writer answers each fetch after 500 ms. */
    private static final Duration SILENT = Duration.ofMillis(750);

    /** A slow cloud disk writes that much within a lease. A timer for each log would use up its operations instead. */
    private static final long MOST_BYTES = 256 << 20;

    /** Few, since appends share the disk. */
    private static final int FORCED_AT_ONCE = 4;

    private final Broker broker;
    private final Function<Link, Duration> silence;
    private volatile Map<UnifiedLog, UnsyncedTail> tails = Map.of();

    EarlySyncs(Broker broker, Function<Link, Duration> silence) {
        this.broker = broker;
        this.silence = silence;
    }

    /** Blocks. For one thread. */
    void look() {
        LinkView view = broker.view();
        Map<UnifiedLog, UnsyncedTail> now = new HashMap<>();
        List<UnifiedLog> suspected = new ArrayList<>();
        for (Link link : view.links()) {
            if (link.phase() == Phase.FOLLOWING || link.phase() == Phase.PROMOTING) {
                List<UnifiedLog> logs = Stream.concat(
                                SyncedLogs.ofTopics(broker, view, link), SyncedLogs.ofCoordinators(broker, link))
                        .toList();
                logs.forEach(log -> now.computeIfAbsent(log, this::tail));
                suspected.addAll(mayFailOver(link) ? logs : List.of());
            }
        }
        tails = now;
        // A log that still grows has a source that lives, and its appends would wait.
        List<UnsyncedTail> due = suspected.stream()
                .distinct()
                .map(now::get)
                .filter(tail -> tail.standsStill() && tail.needsSync())
                .toList();
        if (!due.isEmpty()) {
            SyncedLogs.each(broker, due, SyncedLogs.AT_ONCE, UnsyncedTail::sync);
            LOG.info("Synced {} logs ahead of a failover", due.size());
        }
        SyncedLogs.each(
                broker, largest(now.values(), UnsyncedTail::bytes, MOST_BYTES), FORCED_AT_ONCE, UnsyncedTail::force);
    }

    /** Tells Kafka which of these logs need no further sync. */
    void credit(List<UnifiedLog> logs) {
        Map<UnifiedLog, UnsyncedTail> known = tails;
        logs.stream().flatMap(log -> Stream.ofNullable(known.get(log))).forEach(UnsyncedTail::credit);
    }

    private UnsyncedTail tail(UnifiedLog log) {
        UnsyncedTail known = tails.get(log);
        return known != null ? known : new UnsyncedTail(log, broker.server().logDirFailureChannel());
    }

    private boolean mayFailOver(Link link) {
        Order order = link.state().order();
        return order != null
                ? order.kind() == FlipReport.Kind.FAILOVER
                : silence.apply(link).compareTo(SILENT) > 0;
    }

    /** The fewest tails without which the rest have no more than so many bytes. */
    static <T> List<T> largest(Collection<T> tails, ToLongFunction<T> bytes, long most) {
        Map<T, Long> sizes = new HashMap<>();
        tails.forEach(tail -> sizes.put(tail, bytes.applyAsLong(tail)));
        long left = sizes.values().stream().mapToLong(Long::longValue).sum();
        List<T> largest = new ArrayList<>();
        if (left > most) {
            for (var tail : sizes.entrySet().stream()
                    .sorted(Map.Entry.<T, Long>comparingByValue().reversed())
                    .toList()) {
                if (left > most) {
                    largest.add(tail.getKey());
                    left -= tail.getValue();
                }
            }
        }
        return largest;
    }
}
