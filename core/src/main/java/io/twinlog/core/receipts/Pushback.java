package io.twinlog.core.receipts;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * Decides when one broker appends one link's writes, so that what awaits a receipt stays near what crosses in two seconds.
 * A write that does not fit waits its turn. Such writes share a part of what the logs with a backlog get across, so every
 * backlog shrinks under any load, and none stops the writer. See journal/pushing-back.md.
 *
 * @param <L> a log
 * @param <W> a write
 */
public final class Pushback<L, W> {
    /** What may await a receipt beyond the measured rate. From an idle line, that doubles with each round trip. */
    static final long SPARE_BYTES = 2 << 20;

    private static final int MEMORY_SECONDS = 2;
    private static final double MEMORY_NANOS = TimeUnit.SECONDS.toNanos(MEMORY_SECONDS);

    /** A write that has not shown in its log by then was refused, or was a duplicate. */
    private static final double APPENDING_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final Map<L, Amounts> logs = new HashMap<>();
    private final Map<W, Map<L, Integer>> waiting = new LinkedHashMap<>();
    private final Amounts all = new Amounts();
    private final LineShare line = new LineShare();
    private Set<L> free = Set.of();

    /** Each log's part of the spare bytes, which it has however full the others are. */
    private long ownSpare;

    private double credit;
    private long reviewedNanos;

    private static final class Amounts {
        long awaiting;
        double admitted;

        /** Each byte fades, so that this is the rate times the memory. */
        double crossed;

        /** Whether it had no room at the last review. */
        boolean backlog;

        double room(long spare) {
            return crossed + spare - awaiting - admitted;
        }

        Arrears arrears() {
            return new Arrears(awaiting, crossed / MEMORY_SECONDS);
        }

        boolean isClose() {
            return awaiting <= 2 * (crossed + SPARE_BYTES);
        }
    }

    public Pushback(long nowNanos) {
        reviewedNanos = nowNanos;
    }

    /** Whether the write may be appended now. Otherwise it waits until a review returns it. */
    public synchronized boolean admits(W write, Map<L, Integer> bytes) {
        boolean admitted = tryToAdmit(bytes);
        if (!admitted) {
            waiting.put(write, bytes);
        }
        return admitted;
    }

    private boolean tryToAdmit(Map<L, Integer> write) {
        long unfit = 0;
        for (var part : write.entrySet()) {
            unfit += fits(part.getKey(), part.getValue()) ? 0 : part.getValue();
            if ((unfit > 0 && credit <= 0) || !hasShare(part.getKey(), part.getValue())) {
                return false;
            }
        }
        credit -= unfit;
        write.forEach((log, bytes) -> {
            if (!free.contains(log)) {
                of(log).admitted += bytes;
                all.admitted += bytes;
                line.spend(bytes);
            }
        });
        return true;
    }

    private boolean fits(L name, int bytes) {
        return free.contains(name) || bytes <= of(name).room(ownSpare) || hasRoom(of(name));
    }

    private boolean hasShare(L name, int bytes) {
        if (free.contains(name)) {
            return true;
        }
        Amounts log = of(name);
        return line.allows((log.crossed + log.awaiting + log.admitted + bytes) * logs.size() / MEMORY_SECONDS);
    }

    /** For a write of any size, so that small ones do not keep a large one out. */
    private boolean hasRoom(Amounts log) {
        return all.room(SPARE_BYTES) >= 0 && log.room(SPARE_BYTES) >= 0;
    }

    private Amounts of(L log) {
        return logs.computeIfAbsent(log, first -> new Amounts());
    }

    /**
     * Returns the waiting writes that may be appended now, the oldest first.
     *
     * @param looks of the logs that are not idle
     * @param unpaced those that wait for nothing now, as on a degraded link whose standby is away
     */
    public synchronized List<W> review(Map<L, Flow.Look> looks, Set<L> unpaced, long nowNanos) {
        free = unpaced;
        line.look(
                looks.values().stream().mapToLong(Flow.Look::crossed).sum(),
                logs.values().stream().anyMatch(log -> log.backlog),
                nowNanos - reviewedNanos,
                nowNanos);
        measure(looks, nowNanos);
        earn(looks);
        List<W> admitted = new ArrayList<>();
        waiting.entrySet().removeIf(write -> tryToAdmit(write.getValue()) && admitted.add(write.getKey()));
        return admitted;
    }

    private void measure(Map<L, Flow.Look> looks, long nowNanos) {
        double remembered = Math.exp((reviewedNanos - nowNanos) / MEMORY_NANOS);
        double expected = Math.exp((reviewedNanos - nowNanos) / APPENDING_NANOS);
        reviewedNanos = nowNanos;
        looks.keySet().forEach(this::of);
        logs.keySet().removeAll(free);
        all.awaiting = 0;
        all.admitted = 0;
        all.crossed = 0;
        logs.forEach((name, log) -> {
            Flow.Look look = looks.getOrDefault(name, Flow.Look.IDLE);
            log.awaiting = look.awaiting();
            log.admitted = Math.max(0, Math.floor(log.admitted * expected) - look.appended());
            log.crossed = Math.floor(log.crossed * remembered) + look.crossed();
            all.awaiting += log.awaiting;
            all.admitted += log.admitted;
            all.crossed += log.crossed;
        });
        logs.values().removeIf(log -> log.awaiting + log.admitted + log.crossed == 0);
        ownSpare = SPARE_BYTES / (looks.size() + 1);
    }

    private void earn(Map<L, Flow.Look> looks) {
        Amounts behind = new Amounts();
        long gained = 0;
        for (var each : logs.entrySet()) {
            Amounts log = each.getValue();
            gained += log.backlog
                    ? looks.getOrDefault(each.getKey(), Flow.Look.IDLE).crossed()
                    : 0;
            log.backlog = log.room(ownSpare) < 0 && !hasRoom(log);
            if (log.backlog) {
                behind.backlog = true;
                behind.awaiting += log.awaiting;
                behind.crossed += log.crossed;
            }
        }
        double share = behind.arrears().share();
        credit = behind.backlog ? Math.min(credit + share * gained, behind.crossed + SPARE_BYTES) : 0;
    }

    /** Empty if the standby is close behind every log that it is copying. */
    public synchronized Optional<Arrears> arrears() {
        return all.isClose() && logs.values().stream().allMatch(Amounts::isClose)
                ? Optional.empty()
                : Optional.of(
                        new Arrears(all.awaiting, Math.max(all.arrears().bytesPerSecond(), line.lineBytesPerSecond())));
    }

    /** Of any broker of the writer, this one too. It must be repeated every second or two. */
    public synchronized void heard(int broker, Arrears arrears, long nowNanos) {
        line.heard(broker, arrears, nowNanos);
    }

    /** Takes some of the waiting writes out. */
    public synchronized List<W> withdraw(Predicate<W> chosen) {
        List<W> withdrawn = waiting.keySet().stream().filter(chosen).toList();
        withdrawn.forEach(waiting::remove);
        return withdrawn;
    }

    public synchronized boolean holdsAny() {
        return !waiting.isEmpty();
    }

    /** Whether the log's backlog is about as small as a full line lets it be, so that its answers may be held again. */
    public synchronized boolean isClose(L name) {
        Amounts log = logs.get(name);
        return all.isClose() && (log == null || log.isClose());
    }
}
