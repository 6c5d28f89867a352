package io.twinlog.agent.point;

import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.log.RemoteTier;
import io.twinlog.core.link.Mark;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.point.Bases;
import io.twinlog.core.point.CommitTrail;
import io.twinlog.core.point.CommitTrail.Kept;
import io.twinlog.core.point.PointCalls.Led;
import io.twinlog.core.point.Stretch;
import io.twinlog.core.point.StretchReader;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.storage.internals.log.LogOffsetMetadata;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.jspecify.annotations.Nullable;

/** Finds what a failover would keep of one replica on the standby. */
final class Replica {
    private static final int REMEMBERED_BOUNDS = 4;

    /** The log holds no commit marker from {@code from} until {@code until}, where it holds one if {@code found}. */
    private record Scan(int truncations, long from, long until, boolean found) {}

    /** @param during compared by identity */
    private record Answer(Object during, int version, Kept kept) {}

    /** @param since see {@link Bases#since} */
    private record Standstill(long since, Mark end) {}

    private final UnifiedLog log;
    private final PartitionId id;
    private final CommitTrail trail = new CommitTrail();
    private final AtomicInteger truncations = new AtomicInteger();
    private final Map<Long, LogOffsetMetadata> bounds = new ConcurrentHashMap<>();
    /** Raised after each change that {@link #kept} depends on. */
    private final AtomicInteger version = new AtomicInteger();

    private volatile @Nullable Scan scan;
    private volatile @Nullable Answer answer;
    private volatile @Nullable Standstill standstill;

    Replica(UnifiedLog log) {
        this.log = log;
        this.id = LinkView.id(log);
    }

    PartitionId id() {
        return id;
    }

    void start() {
        trail.startAt(log.logEndOffset());
        version.incrementAndGet();
    }

    void committed(long firstOffset, long markerOffset) {
        trail.committed(firstOffset, markerOffset);
        version.incrementAndGet();
    }

    void truncated() {
        trail.truncatedTo(log.logEndOffset());
        truncations.incrementAndGet();
        bounds.clear();
        version.incrementAndGet();
    }

    synchronized void standStill(Bases bases) {
        if (stoodAt(bases).isEmpty()) {
            standstill = new Standstill(bases.since(), new Mark(log.logEndOffset(), Integer.MAX_VALUE, 0));
            version.incrementAndGet();
        }
    }

    /** Where it ended when this broker confirmed that the order had. */
    Optional<Mark> stoodAt(Bases bases) {
        return Optional.ofNullable(standstill)
                .filter(last -> last.since() == bases.since())
                .map(Standstill::end);
    }

    int version() {
        return version.get();
    }

    void remember(Object during, int asOf, Kept kept) {
        answer = new Answer(during, asOf, kept);
    }

    /** The answer that was remembered during either, unless the log has changed since. */
    @Nullable
    Kept remembered(Object during, Object orDuring) {
        Answer last = answer;
        return last != null && (last.during() == during || last.during() == orDuring) && last.version() == version()
                ? last.kept()
                : null;
    }

    /**
     * The trail does not reach back past a restart, or past very many commits. The log is then read from the mark,
     * which is a few seconds back unless the point has stalled.
     *
     * @param mayRead if false, a stretch that has not been read is taken to begin with a commit marker. So is one
     *     that is only remote
     */
    Kept kept(Mark mark, boolean mayRead) {
        long from = Logs.uncoveredFrom(log, mark);
        // In this order, since a marker that leaves the trail in between moves its start.
        Kept known = trail.kept(from);
        long knownFrom = trail.knownFrom();
        if (from >= knownFrom) {
            return known;
        }
        Scan read = usableScan(from, knownFrom);
        if (read == null) {
            read = mayRead && !RemoteTier.isOnlyRemote(log, from)
                    ? read(from, knownFrom)
                    : new Scan(0, from, from, true);
        }
        return read.found()
                ? new Kept(read.until(), Math.max(log.logStartOffset(), Math.min(mark.stableOffset(), from)))
                : known;
    }

    /** Empty if the log was truncated meanwhile. */
    Optional<Stretch> stretch(Led led) {
        int before = truncations.get();
        Stretch stretch = StretchReader.read(new MirroredLog(led.partition(), log, trail), led);
        return Optional.of(stretch).filter(read -> truncations.get() == before);
    }

    /** Reads what {@link #kept} would need. True if it had to. */
    boolean catchUp(Mark mark) {
        Scan before = scan;
        kept(mark, true);
        return scan != before;
    }

    /** Where an offset lies in the log's files. Waiting fetches ask at each append, so the answer is remembered. */
    LogOffsetMetadata bound(long offset) throws IOException {
        LogOffsetMetadata bound = bounds.get(offset);
        if (bound == null) {
            if (bounds.size() >= REMEMBERED_BOUNDS) {
                bounds.clear();
            }
            int before = truncations.get();
            bound = log.maybeConvertToOffsetMetadata(offset);
            bounds.put(offset, bound);
            if (truncations.get() != before) {
                bounds.clear();
            }
        }
        return bound;
    }

    private @Nullable Scan usableScan(long from, long knownFrom) {
        Scan last = scan;
        return last != null
                        && last.truncations() == truncations.get()
                        && last.from() <= from
                        && last.until() >= (last.found() ? from : knownFrom)
                ? last
                : null;
    }

    private Scan read(long from, long knownFrom) {
        int before = truncations.get();
        long until = Math.min(knownFrom, log.logEndOffset());
        long marker = Logs.firstCommit(log, from, until);
        Scan read = new Scan(before, from, marker, marker < until);
        scan = read;
        version.incrementAndGet();
        return read;
    }
}
