package io.twinlog.core.receipts;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * Decides when one broker appends one link's writes, so that what awaits a receipt stays near what crosses in two seconds.
 * A write that does not fit waits its turn. Such writes share a part of what the logs with a backlog get across, so every
 * backlog shrinks under any load, and none stops the writer. A degraded link does so only while {@link Slowing} says. See journal/pushing-back.md.
 *
 * @param <L> a log
 * @param <W> a write
 */
public final class Pushback<L, W> {
    /** What may await a receipt beyond the measured rate. From an idle line, that doubles with each round trip. */
    static final long SPARE_BYTES = 2 << 20;

    private static final int CLOSE_SECONDS = 5;
    private static final int MEMORY_SECONDS = 2;
    private static final double MEMORY_NANOS = TimeUnit.SECONDS.toNanos(MEMORY_SECONDS);

    /** A write that has not shown in its log by then was refused, or was a duplicate. */
    private static final double APPENDING_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** What a client's deadline may be out by. */
    private static final double SLACK_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final Map<L, Amounts> logs = new HashMap<>();
    private final Map<W, Asked<L>> waiting = new LinkedHashMap<>();
    private final Amounts all = new Amounts();
    private final LineShare line = new LineShare();
    private final Draining<L> draining;
    private final Slowing slowing;

    /** The logs that share the spare bytes. One that is late by itself takes none from the others. */
    private final Amounts sharing = new Amounts();

    private Set<L> free = Set.of();
    private long uncopiedBytes;
    private boolean degraded;
    private boolean lineIsFull;

    /** Each log's part of the spare bytes, which it has however full the others are. */
    private long ownSpare;

    private double credit;
    private long reviewedNanos;

    /**
     * What a review finds.
     *
     * @param looks of the logs that are not idle
     * @param uncopied those of a degraded link that the standby is not copying, which wait for nothing
     * @param queued those of which the standby says that they wait for the line
     */
    public record Sight<L>(Map<L, Flow.Look> looks, Set<L> uncopied, Set<L> queued, boolean degraded) {}

    private record Asked<L>(Map<L, Integer> bytes, OptionalLong deadlineNanos) {}

    private static final class Amounts {
        final Shrinkage shrinkage = new Shrinkage();
        long awaiting;
        double admitted;

        /** Each byte fades, so that this is the rate times the memory. */
        double crossed;

        /** Whether it had no room at the last review. */
        boolean backlog;

        /** Whether it is left out of those that share the spare bytes. */
        boolean apart;

        double room(long spare) {
            return crossed + spare - awaiting - admitted;
        }

        Arrears arrears() {
            return new Arrears(awaiting, crossed / MEMORY_SECONDS);
        }

        boolean isClose() {
            return awaiting <= crossed * CLOSE_SECONDS / MEMORY_SECONDS + 2 * SPARE_BYTES;
        }

        void clear() {
            awaiting = 0;
            admitted = 0;
            crossed = 0;
        }

        void add(Amounts log) {
            awaiting += log.awaiting;
            admitted += log.admitted;
            crossed += log.crossed;
        }
    }

    public Pushback(long nowNanos) {
        draining = new Draining<>(nowNanos);
        reviewedNanos = nowNanos;
        slowing = new Slowing(nowNanos);
    }

    /**
     * For a new writer, which begins with the room that the old one had. It would otherwise need seconds to measure the
     * line, just when every producer brings a backlog.
     *
     * @param crossed by {@link Crossed}
     */
    public synchronized void inherit(Map<L, Double> crossed, long nowNanos) {
        logs.clear();
        reviewedNanos = nowNanos;
        crossed.forEach((name, bytes) -> of(name).crossed = bytes);
        measure(Map.of(), nowNanos);
    }

    /** Whether the write may be appended now. Otherwise it waits until a review returns it. */
    public synchronized boolean admits(W write, Map<L, Integer> bytes) {
        return admits(write, bytes, OptionalLong.empty());
    }

    /** @param deadlineNanos after which its client would send it again, so that it is better never appended than answered later */
    public synchronized boolean admits(W write, Map<L, Integer> bytes, OptionalLong deadlineNanos) {
        Asked<L> asked = new Asked<>(bytes, deadlineNanos);
        boolean admitted = tryToAdmit(asked);
        if (!admitted) {
            waiting.put(write, asked);
        }
        return admitted;
    }

    private boolean tryToAdmit(Asked<L> write) {
        return !wouldBeLate(write) && tryToAdmit(write.bytes());
    }

    private boolean wouldBeLate(Asked<L> write) {
        if (degraded || write.deadlineNanos().isEmpty()) {
            return false;
        }
        double leftNanos = write.deadlineNanos().getAsLong() - reviewedNanos;
        // A client that is still there well after it has more patience than was thought.
        return leftNanos > -SLACK_NANOS
                && write.bytes().entrySet().stream()
                        .anyMatch(part -> crossingNanos(of(part.getKey()), part.getValue()) > leftNanos - SLACK_NANOS);
    }

    /** With nothing before it a write counts as prompt, or a rate that has faded would keep it out for good. */
    private double crossingNanos(Amounts log, int bytes) {
        double before = log.awaiting + log.admitted;
        return before == 0 ? 0 : MEMORY_NANOS * (before + log.shrinkage.stored(bytes)) / Math.max(1, log.crossed);
    }

    private boolean tryToAdmit(Map<L, Integer> write) {
        if (draining.closesAny(write.keySet(), reviewedNanos)) {
            return false;
        }
        if (slows()) {
            double unfit = 0;
            for (var part : write.entrySet()) {
                if (!free.contains(part.getKey())) {
                    Amounts log = of(part.getKey());
                    double bytes = log.shrinkage.stored(part.getValue());
                    unfit += bytes <= log.room(ownSpare) || hasRoom(log) ? 0 : bytes;
                    if ((unfit > 0 && credit <= 0) || !hasShare(log, bytes)) {
                        return false;
                    }
                }
            }
            credit -= unfit;
        }
        write.forEach(this::charge);
        return true;
    }

    private void charge(L name, int offered) {
        if (!free.contains(name)) {
            Amounts log = of(name);
            double bytes = log.shrinkage.stored(offered);
            log.shrinkage.offered(offered);
            log.admitted += bytes;
            sharing.admitted += log.apart ? 0 : bytes;
            line.spend(bytes);
        }
    }

    private boolean slows() {
        return !degraded || slowing.stage() == Slowing.Stage.SLOWING;
    }

    private boolean hasShare(Amounts log, double bytes) {
        return line.allows((log.crossed + log.awaiting + log.admitted + bytes) * logs.size() / MEMORY_SECONDS);
    }

    /** For a write of any size, so that small ones do not keep a large one out. */
    private boolean hasRoom(Amounts log) {
        return sharing.room(SPARE_BYTES) >= 0 && log.room(SPARE_BYTES) >= 0;
    }

    private Amounts of(L log) {
        return logs.computeIfAbsent(log, first -> new Amounts());
    }

    /** Returns the waiting writes that may be appended now, the oldest first. */
    public synchronized List<W> review(Sight<L> sight, long nowNanos, long wallMillis) {
        free = sight.uncopied();
        degraded = sight.degraded();
        Tally tally = new Tally();
        sight.looks()
                .forEach((name, look) ->
                        tally.add(look, free.contains(name), sight.queued().contains(name)));
        uncopiedBytes = tally.uncopiedBytes;
        lineIsFull = 2 * tally.queued > tally.awaiting;
        boolean full = lineIsFull && logs.values().stream().anyMatch(log -> log.backlog);
        line.look(tally.crossedBytes, full, degraded && slows(), nowNanos - reviewedNanos, nowNanos);
        measure(sight.looks(), nowNanos);
        earn(sight.looks());
        if (degraded) {
            slowing.look(backlog(tally), nowNanos, wallMillis);
        } else {
            slowing.restart(nowNanos);
        }
        List<W> admitted = new ArrayList<>();
        waiting.entrySet().removeIf(write -> tryToAdmit(write.getValue()) && admitted.add(write.getKey()));
        return admitted;
    }

    private static final class Tally {
        int copied;
        int uncopied;
        int awaiting;
        int queued;
        long uncopiedBytes;
        long appendedBytes;
        long crossedBytes;

        void add(Flow.Look look, boolean isUncopied, boolean isQueued) {
            if (isUncopied) {
                uncopied++;
                uncopiedBytes += look.awaiting();
            } else {
                copied++;
                awaiting += look.awaiting() > 0 ? 1 : 0;
                queued += look.awaiting() > 0 && isQueued ? 1 : 0;
                appendedBytes += look.appended();
                crossedBytes += look.crossed();
            }
        }
    }

    private Slowing.Backlog backlog(Tally tally) {
        Arrears own = ownArrears();
        return new Slowing.Backlog(
                line.arrears().filter(told -> told.bytes() > own.bytes()).orElse(own),
                own.bytes(),
                tally.appendedBytes - tally.crossedBytes,
                tally.uncopied > tally.copied || uncopiedBytes > all.awaiting + SPARE_BYTES,
                !waiting.isEmpty());
    }

    /** The part of what has crossed that still counts after so long. */
    static double remembered(long passedNanos) {
        return Math.exp(-passedNanos / MEMORY_NANOS);
    }

    private void measure(Map<L, Flow.Look> looks, long nowNanos) {
        double remembered = remembered(nowNanos - reviewedNanos);
        double expected = Math.exp((reviewedNanos - nowNanos) / APPENDING_NANOS);
        double unseen = Shrinkage.stillUnseen(nowNanos - reviewedNanos);
        reviewedNanos = nowNanos;
        looks.keySet().forEach(this::of);
        logs.keySet().removeAll(free);
        all.clear();
        sharing.clear();
        logs.forEach((name, log) -> {
            Flow.Look look = looks.getOrDefault(name, Flow.Look.IDLE);
            log.awaiting = look.awaiting();
            log.admitted = Math.max(0, Math.floor(log.admitted * expected) - look.appended());
            log.crossed = Math.floor(log.crossed * remembered) + look.crossed();
            log.shrinkage.look(look.appended(), remembered, unseen);
            log.apart = !lineIsFull && log.room(SPARE_BYTES) < 0;
            all.add(log);
            if (!log.apart) {
                sharing.add(log);
            }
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

    /** Empty if the standby is close behind every log. */
    public synchronized Optional<Arrears> arrears() {
        return all.isClose()
                        && uncopiedBytes <= 2 * SPARE_BYTES
                        && logs.values().stream().allMatch(Amounts::isClose)
                ? Optional.empty()
                : Optional.of(ownArrears());
    }

    private Arrears ownArrears() {
        return new Arrears(
                all.awaiting + uncopiedBytes, Math.max(all.arrears().bytesPerSecond(), line.lineBytesPerSecond()));
    }

    /** Whether the link is degraded, and slows no producer here although its backlog does not shrink. */
    public synchronized boolean hasLetGo() {
        return slowing.stage() == Slowing.Stage.LET_GO;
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

    /** Serves {@link DrainLogs}. */
    public synchronized DrainLogs.Left drain(long nowNanos) {
        Set<L> closed = draining.order(
                () -> Set.copyOf(logs.keySet().stream()
                        .filter(name -> Draining.isFarBehind(of(name).arrears()))
                        .toList()),
                nowNanos);
        return new DrainLogs.Left(closed.stream()
                .filter(logs::containsKey)
                .mapToLong(name -> of(name).awaiting)
                .sum());
    }

    /** The logs that a drain still holds. */
    public synchronized Set<L> drained(long nowNanos) {
        return draining.closed(nowNanos);
    }

    public synchronized boolean holdsAny() {
        return !waiting.isEmpty();
    }

    /**
     * Whether the log's backlog is about as small as a full line lets it be, so that its answers may be held again. Not while
     * that line is still gaining by itself, since every write would wait behind what is left.
     */
    public synchronized boolean isClose(L name) {
        Amounts log = logs.get(name);
        return (slows() || hasLetGo() || !lineIsFull) && all.isClose() && (log == null || log.isClose());
    }
}
