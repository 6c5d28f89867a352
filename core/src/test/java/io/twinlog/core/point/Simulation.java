package io.twinlog.core.point;

import io.twinlog.core.link.Mark;
import io.twinlog.core.point.CommitTrail.Kept;
import io.twinlog.core.point.SimLog.Kind;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Two simulated clusters around the real recovery point. A failover is tried on paper again and again. */
final class Simulation {
    static final Duration CHECK_INTERVAL = Duration.ofMillis(100);

    final SimClock clock;
    final SimWriter writer;
    final SimStandby standby;

    private final Weakening weakening;
    private final Set<SimTransaction> seenByReaders = new HashSet<>();

    Simulation(long seed, Weakening weakening) {
        this.weakening = weakening;
        clock = new SimClock(seed);
        writer = new SimWriter(clock, weakening);
        standby = new SimStandby(clock, writer);
    }

    /** How a trial's points come about. */
    enum Weather {
        /** Elections follow each other so closely that most points need a round. */
        STORMY(500),
        /** The standby finds most points by itself. */
        CHANGEABLE(4000),

        /** As changeable, but the input also loses records unheard of, and offsets may come without an epoch. */
        LOSSY_INPUT(4000);

        final int faultWithinMs;

        Weather(int faultWithinMs) {
            this.faultWithinMs = faultWithinMs;
        }
    }

    /** Runs with faults, then without; returns the first promise that was broken. */
    static Optional<String> trial(long seed, Weakening weakening, Weather weather) {
        Simulation simulation = new Simulation(seed, weakening);
        SimClock clock = simulation.clock;
        boolean unclean = weakening == Weakening.COVER_BY_OFFSET
                || weakening == Weakening.ELECTIONS_CROSSED
                || (weakening == Weakening.NONE && seed % 2 == 1);
        clock.faulty = true;
        simulation.writer.mingling = clock.any(List.of(0.0, 0.02, 0.2, 1.0));
        clock.repeatWithin(weather.faultWithinMs, () -> simulation.injectFault(unclean));
        if (weather == Weather.LOSSY_INPUT) {
            simulation.writer.omitsEpochs = true;
            clock.repeatWithin(4000, simulation::loseInput);
        }
        Optional<String> broken = simulation.run(Duration.ofSeconds(10));
        clock.faulty = false;
        simulation.writer.producing = false;
        return broken.or(() -> simulation.run(Duration.ofSeconds(8))).or(simulation::notConverged);
    }

    Optional<String> run(Duration time) {
        Optional<String> broken = Optional.empty();
        for (long i = 0; i < time.dividedBy(CHECK_INTERVAL) && broken.isEmpty(); i++) {
            clock.run(CHECK_INTERVAL);
            broken = check();
        }
        return broken;
    }

    void runUntilACommitIsDecidedFor(SimLog partition) {
        while (writer.transactionLogs.stream()
                .map(log -> log.entries.get(log.entries.size() - 1))
                .noneMatch(last -> last.kind == Kind.PREPARED
                        && last.transaction.commit
                        && last.transaction.partitions.contains(partition))) {
            clock.run(Duration.ofMillis(1));
        }
    }

    /** The transactions that a failover would keep now. */
    Set<SimTransaction> survivors() {
        return failOver().values().stream().flatMap(Set::stream).collect(Collectors.toSet());
    }

    private void injectFault(boolean unclean) {
        if (!clock.faulty) {
            return;
        }
        SimLog log = clock.any(writer.all);
        switch (clock.random.nextInt(10)) {
            case 0 -> standby.changeDriver();
            case 1, 2 -> {
                log.mirrorStopped = true;
                clock.within(4000, () -> log.mirrorStopped = false);
            }
            case 3 -> {
                log.stuck = true;
                log.offline = clock.random.nextBoolean();
                clock.within(3000, () -> log.stuck = log.offline = false);
            }
            case 4, 5 -> writer.elect(clock.any(writer.transactionLogs), false);
            default -> writer.elect(log, unclean && writer.outputs.contains(log) && clock.random.nextBoolean());
        }
    }

    private void loseInput() {
        if (clock.faulty) {
            writer.input.mirrorStopped = true;
            clock.within(3000, () -> writer.input.mirrorStopped = false);
            writer.elect(writer.input, true);
        }
    }

    /** What the writer itself has discarded, no point can keep. */
    private boolean lacksItsInput(SimTransaction transaction) {
        SimLog input = writer.input;
        int last = transaction.inputs.getOrDefault(input, 0) - 1;
        SimLog.Entry read = transaction.lastRead.get(input);
        return last >= 0
                && last < input.entries.size()
                && input.entries.get(last) == read
                && (last >= input.copy.size() || input.copy.get(last) != read);
    }

    private Optional<String> notConverged() {
        Set<SimTransaction> survivors = survivors();
        boolean converged = !writer.committed.isEmpty()
                && writer.committed.stream().allMatch(each -> each.damaged || survivors.contains(each));
        return converged ? Optional.empty() : Optional.of("the point never caught up");
    }

    private Optional<String> check() {
        if (weakening == Weakening.STANDBY_UNCLEAN && clock.fault(0.1)) {
            SimLog log = clock.any(writer.outputs);
            log.truncateCopy(Math.max(0, log.copy.size() - 30));
        }
        Map<SimLog, Set<SimTransaction>> kept = failOver();
        Set<SimTransaction> survivors =
                kept.values().stream().flatMap(Set::stream).collect(Collectors.toSet());
        Set<SimTransaction> completed = completedBelowPoint();
        List<SimTransaction> sound =
                survivors.stream().filter(each -> !each.damaged).toList();
        for (SimLog log : writer.outputs) {
            seenByReaders.addAll(log.committedBelow(
                    Long.MAX_VALUE,
                    weakening == Weakening.READERS_NOT_HELD
                            ? Long.MAX_VALUE
                            : kept(log).stableOffset()));
        }
        if (sound.stream()
                .anyMatch(each -> !each.commit
                        || !each.partitions.stream()
                                .allMatch(
                                        log -> kept.getOrDefault(log, Set.of()).contains(each)))) {
            return Optional.of("torn");
        }
        if (sound.stream()
                .flatMap(each -> each.reads.stream())
                .anyMatch(read -> !read.damaged && !survivors.contains(read))) {
            return Optional.of("kept a transaction that read a lost one");
        }
        if (sound.stream().anyMatch(this::lacksItsInput)) {
            return Optional.of("kept a transaction whose input was lost");
        }
        if (seenByReaders.stream().anyMatch(each -> !each.damaged && !survivors.contains(each))) {
            return Optional.of("a reader saw a transaction that is lost");
        }
        if (weakening != Weakening.NO_POINT && !Set.copyOf(sound).equals(completed)) {
            return Optional.of("the transaction log disagrees with the cut");
        }
        return Optional.empty();
    }

    private Map<SimLog, Set<SimTransaction>> failOver() {
        Map<SimLog, Set<SimTransaction>> kept = new HashMap<>();
        writer.outputs.forEach(log -> kept.put(log, log.committedBelow(kept(log).cutOffset(), Long.MAX_VALUE)));
        kept.put(writer.offsets, coveredIn(writer.offsets, Kind.COMMIT).collect(Collectors.toSet()));
        return kept;
    }

    private Kept kept(SimLog log) {
        int from = uncoveredFrom(log);
        if (from < log.trail.knownFrom()) {
            // A broker would read the log, and hold its readers at the mark's stable offset.
            return new Kept(
                    IntStream.range(from, log.copy.size())
                            .filter(offset -> log.copy.get(offset).kind == Kind.COMMIT)
                            .findFirst()
                            .orElseThrow(),
                    0);
        }
        return weakening == Weakening.NO_POINT ? Kept.ALL : log.trail.kept(from);
    }

    private int uncoveredFrom(SimLog log) {
        Mark mark = Objects.requireNonNullElse(standby.durable.mark(log.id), Mark.START);
        int offset = 0;
        while (offset < log.copy.size()
                && mark.covers(offset, weakening == Weakening.COVER_BY_OFFSET ? -1 : log.copy.get(offset).epoch)) {
            offset++;
        }
        return offset;
    }

    private Set<SimTransaction> completedBelowPoint() {
        return writer.transactionLogs.stream()
                .flatMap(log -> coveredIn(log, Kind.COMPLETED))
                .filter(each -> each.commit && !each.damaged)
                .collect(Collectors.toSet());
    }

    /** A coordinator's log is not cut, but judged record by record. */
    private Stream<SimTransaction> coveredIn(SimLog log, Kind kind) {
        Map<Integer, Mark> lanes = new HashMap<>();
        return IntStream.range(0, log.copy.size())
                .filter(offset -> {
                    SimLog.Entry entry = log.copy.get(offset);
                    Mark mark = lanes.computeIfAbsent(
                            entry.transaction.producer,
                            producer -> standby.durable.markOfLane(
                                    log.id, weakening == Weakening.LANES_IGNORED ? -1 : producer));
                    return entry.kind == kind && (weakening == Weakening.NO_POINT || mark.covers(offset, entry.epoch));
                })
                .mapToObj(offset -> log.copy.get(offset).transaction);
    }
}
