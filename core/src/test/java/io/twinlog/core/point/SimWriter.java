package io.twinlog.core.point;

import io.twinlog.core.Call;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Network;
import io.twinlog.core.link.LinkVersion;
import io.twinlog.core.link.Mark;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Shadow;
import io.twinlog.core.point.MarkerGate.Ending;
import io.twinlog.core.point.PointCalls.Commit;
import io.twinlog.core.point.PointCalls.Commits;
import io.twinlog.core.point.PointCalls.HoldCommits;
import io.twinlog.core.point.PointCalls.Inputs;
import io.twinlog.core.point.PointCalls.Led;
import io.twinlog.core.point.PointCalls.ListInputs;
import io.twinlog.core.point.PointCalls.NoteMarks;
import io.twinlog.core.point.PointCalls.ReleaseCommits;
import io.twinlog.core.point.PointCalls.Released;
import io.twinlog.core.point.PointCalls.SurveyCommits;
import io.twinlog.core.point.PointCalls.TakePoint;
import io.twinlog.core.point.SimLog.Kind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** The writer's cluster: producers, coordinators and leaders that answer the real {@link Round}. */
final class SimWriter {
    static final int BROKERS = 3;
    /** Each has its own producers and partitions, unless {@link #mingling}. */
    static final int APPLICATIONS = 2;

    static final LinkVersion LINK = new LinkVersion("main", new UUID(7, 7), 1);

    private static final int PRODUCERS = 6;

    final SimClock clock;
    final Weakening weakening;
    final List<SimLog> outputs;
    final List<SimLog> transactionLogs;
    final SimLog input;
    final SimLog offsets;
    /** Written by no transaction, and read by none. */
    final SimLog bystander;

    final List<SimLog> all = new ArrayList<>();
    final List<SimTransaction> committed = new ArrayList<>();
    boolean producing = true;
    /** How often a transaction reads or writes another application's partitions. */
    double mingling;

    /** Whether some producers commit offsets without a leader epoch. */
    boolean omitsEpochs;

    int holds;

    private final List<MarkerGate<SimTransaction>> gates = new ArrayList<>();
    private final Map<SimLog, SimCoordinator> coordinators = new HashMap<>();
    private final Map<Integer, SimTransaction> active = new TreeMap<>();

    private SimLayout driversLayout;

    SimWriter(SimClock clock, Weakening weakening) {
        this.clock = clock;
        this.weakening = weakening;
        outputs = topic("output", new UUID(0, 1), 3 * APPLICATIONS);
        input = topic("input", new UUID(0, 2), 1).get(0);
        bystander = topic("bystander", new UUID(0, 3), 1).get(0);
        offsets =
                topic(Shadow.OFFSETS.sourceTopic(), Shadow.OFFSETS.pointId(), 1).get(0);
        transactionLogs = topic("transactions", Shadow.TRANSACTIONS.pointId(), 2);
        IntStream.range(0, BROKERS)
                .forEach(broker -> gates.add(new MarkerGate<>(
                        clock::nanos,
                        link -> MarkerGate.Passage.ALL,
                        transaction -> transactionLog(transaction).isSettled(),
                        transaction -> true,
                        (transaction, link) -> true)));
        transactionLogs.forEach(log -> coordinators.put(log, new SimCoordinator(this, log, gates.get(log.leader))));
        driversLayout = currentLayout();
        clock.repeatWithin(600, () -> driversLayout = currentLayout());
        clock.repeatWithin(40, () -> gates.forEach(this::sendWaiting));
        clock.repeatWithin(
                100,
                () -> List.of(input, bystander)
                        .forEach(log -> log.write(
                                Kind.PLAIN, SimTransaction.NONE, () -> producing && log.leader >= 0, () -> {})));
        IntStream.range(0, PRODUCERS).forEach(producer -> clock.within(100, () -> begin(producer)));
    }

    void addProducers(int count) {
        IntStream.range(PRODUCERS, PRODUCERS + count).forEach(this::begin);
    }

    SimLog log(PartitionId partition) {
        return all.stream().filter(log -> log.id.equals(partition)).findAny().orElseThrow();
    }

    /** Producers of both applications share each transaction log. */
    static int application(int producer) {
        return producer % PRODUCERS * APPLICATIONS / PRODUCERS;
    }

    List<SimLog> outputsOf(int application) {
        return outputs.subList(3 * application, 3 * application + 3);
    }

    SimLog transactionLog(SimTransaction transaction) {
        return transactionLogs.get(transaction.producer % transactionLogs.size());
    }

    /** A new leader, and for a transaction log a new coordinator. */
    void elect(SimLog log, boolean unclean) {
        MarkerGate<SimTransaction> old = gates.get(log.leader);
        log.elect(unclean);
        if (transactionLogs.contains(log)) {
            ending(log).forEach(transaction -> old.forget(transaction.id(), any -> true));
            coordinators.put(log, new SimCoordinator(this, log, gates.get(log.leader)));
        }
    }

    List<SimTransaction> ending(SimLog log) {
        return active.values().stream()
                .filter(transaction -> transaction.written && transactionLog(transaction) == log)
                .toList();
    }

    void finished(SimTransaction transaction) {
        active.remove(transaction.producer);
        if (transaction.commit) {
            committed.add(transaction);
        }
        clock.within(80, () -> begin(transaction.producer));
    }

    CompletableFuture<PointDelta> take(TakePoint call) {
        return Round.take(driver(), LINK, clock.uuid(), call);
    }

    CompletableFuture<PointCalls.LogEnds> logEnds() {
        return Round.logEnds(driver(), LINK, clock.uuid());
    }

    /** What a beat tells of the leaders that are settled. */
    Map<PartitionId, Integer> lastEpochs() {
        Map<PartitionId, Integer> epochs = new HashMap<>();
        all.stream()
                .filter(log -> log.leader >= 0 && !log.offline && log.isSettled())
                .forEach(log -> epochs.put(
                        log.id,
                        weakening == Weakening.FINDER_INPUT_BY_OFFSET
                                ? -1
                                : log.markAt(log.highWatermark).leaderEpoch()));
        return epochs;
    }

    private Round.Writer driver() {
        SimLayout known = driversLayout;
        return new Round.Writer() {
            @Override
            public Network network() {
                return new Network() {
                    @Override
                    public <R> CompletableFuture<R> call(Address to, Call<R> local, Duration timeout) {
                        return clock.call(0, timeout, () -> serve(((Address.Broker) to).id(), local));
                    }
                };
            }

            @Override
            public long nanos() {
                return clock.nanos();
            }

            @Override
            public Layout layout() {
                return known;
            }

            @Override
            public CompletableFuture<Layout> confirmedLayout() {
                return clock.call(0, Duration.ofSeconds(2), () -> CompletableFuture.completedFuture(confirmed(known)));
            }
        };
    }

    private List<SimLog> topic(String name, UUID id, int partitions) {
        List<SimLog> logs = IntStream.range(0, partitions)
                .mapToObj(index -> new SimLog(clock, name, new PartitionId(id, index)))
                .toList();
        all.addAll(logs);
        return logs;
    }

    private void begin(int producer) {
        if (!producing) {
            return;
        }
        List<SimLog> partitions =
                new ArrayList<>(clock.random.nextDouble() < mingling ? outputs : outputsOf(application(producer)));
        Collections.shuffle(partitions, clock.random);
        partitions.subList(clock.random.nextInt(1, 4), partitions.size()).clear();
        boolean consumes = clock.random.nextInt(4) == 0;
        if (consumes) {
            partitions.add(offsets);
        }
        SimLog source = clock.any(clock.random.nextDouble() < mingling ? outputs : outputsOf(application(producer)));
        // A consumer that has read a committed record need not have got as far as its marker.
        boolean midway = consumes && clock.random.nextBoolean();
        int position = midway ? SimLog.openFrom(source.entries.subList(0, source.highWatermark)) : source.highWatermark;
        List<SimTransaction> reads = !consumes
                ? List.of()
                : source.entries.subList(Math.max(0, position - 4), position).stream()
                        .filter(entry -> entry.kind == Kind.COMMIT
                                || (midway && entry.kind == Kind.DATA && entry.transaction.commit))
                        .map(entry -> entry.transaction)
                        .toList();
        Map<SimLog, Integer> inputs = consumes ? Map.of(input, input.highWatermark, source, position) : Map.of();
        SimTransaction transaction =
                new SimTransaction(producer, clock.random.nextInt(7) > 0, partitions, reads, inputs);
        if (omitsEpochs && producer % 2 == 0) {
            transaction.omitEpochs();
        }
        active.put(producer, transaction);
        Set<SimLog> unwritten = new HashSet<>(partitions);
        partitions.forEach(partition -> partition.write(Kind.DATA, transaction, () -> true, () -> {
            unwritten.remove(partition);
            if (unwritten.isEmpty()) {
                transaction.written = true;
                coordinator(transactionLog(transaction)).end(transaction);
            }
        }));
    }

    private SimCoordinator coordinator(SimLog log) {
        return Objects.requireNonNull(coordinators.get(log));
    }

    private void sendWaiting(MarkerGate<SimTransaction> gate) {
        for (Ending<SimTransaction> ending : gate.admitWaiting()) {
            coordinator(transactionLog(ending.markers())).send(ending.markers());
        }
    }

    private SimLayout currentLayout() {
        return SimLayout.of(all, log -> new Layout.Leader(log.leader, log.epoch));
    }

    private SimLayout confirmed(SimLayout known) {
        return SimLayout.of(
                all,
                log -> weakening
                                == (transactionLogs.contains(log)
                                        ? Weakening.DEPOSED_COORDINATOR
                                        : Weakening.DEPOSED_LEADER)
                        ? Objects.requireNonNull(known.leader(log.id))
                        : new Layout.Leader(log.leader, log.epoch));
    }

    private CompletableFuture<?> serve(int broker, Call<?> call) {
        MarkerGate<SimTransaction> gate = gates.get(broker);
        if (call instanceof SurveyCommits survey) {
            requireLoaded(survey.logs());
            MarkerGate.Landing<SimTransaction> landing = gate.landing(LINK.id(), false, gate.patience());
            return CompletableFuture.completedFuture(
                    commits(gate, survey.logs(), landing, !landing.expected().isDone()));
        }
        if (call instanceof HoldCommits hold) {
            holds++;
            if (weakening != Weakening.NO_HOLD) {
                // Now and then the broker is slow, which to its hold is as if the limit were shorter.
                gate.hold(
                        hold.round(),
                        LINK.id(),
                        clock.fault(0.05)
                                ? Duration.ofMillis(5)
                                : Patience.holdLimit(Duration.ofMillis(hold.patienceMs())));
            }
            return commitsOnceLanded(gate, hold.logs(), Duration.ofMillis(hold.patienceMs()));
        }
        if (call instanceof ReleaseCommits release) {
            boolean unbroken = gate.release(release.round());
            sendWaiting(gate);
            return CompletableFuture.completedFuture(new Released(
                    unbroken || weakening == Weakening.HOLD_UNCONFIRMED || weakening == Weakening.NO_HOLD));
        }
        return CompletableFuture.completedFuture(
                call instanceof NoteMarks note ? noted(note.partitions()) : inputs(((ListInputs) call).logs()));
    }

    private void requireLoaded(List<Led> logs) {
        if (logs.stream()
                .anyMatch(led -> led.leaderEpoch() == log(led.partition()).epoch
                        && !coordinator(log(led.partition())).isLoaded())) {
            throw new NoAnswer("loading");
        }
    }

    private CompletableFuture<Commits> commitsOnceLanded(
            MarkerGate<SimTransaction> gate, List<Led> logs, Duration patience) {
        requireLoaded(logs);
        MarkerGate.Landing<SimTransaction> landing = gate.landing(LINK.id(), false, patience);
        clock.schedule(
                weakening == Weakening.NO_DRAIN ? Duration.ZERO : patience,
                () -> landing.expected().complete(null));
        return landing.expected().thenApplyAsync(landed -> commits(gate, logs, landing, false), clock);
    }

    private Commits commits(
            MarkerGate<SimTransaction> gate, List<Led> logs, MarkerGate.Landing<SimTransaction> landing, boolean busy) {
        boolean naming = weakening != Weakening.NO_DRAIN && weakening != Weakening.STUCK_COMMIT_UNNAMED;
        List<SimTransaction> stuck = naming ? landing.stillInFlight() : List.of();
        Marks marks = marks(logs);
        List<Commit> completed = new ArrayList<>();
        boolean known = true;
        for (Led led : logs) {
            Mark mark = marks.byPartition().get(led.partition());
            Mark since = led.since();
            if (mark == null) {
                throw new NoAnswer("short of replicas");
            }
            List<Commit> found = since == null
                    ? List.of()
                    : coordinator(log(led.partition())).completedBetween(since.offset(), mark.offset());
            known &= found != null;
            completed.addAll(found == null ? List.of() : found);
        }
        return new Commits(
                marks,
                known ? completed : null,
                stuck.stream()
                        .map(each -> SimCoordinator.describe(each, transactionLog(each)))
                        .toList(),
                gate.patience().toMillis(),
                busy,
                gate.inFlightMs(LINK.id()));
    }

    private Marks noted(List<Led> partitions) {
        Map<PartitionId, Mark> marks = new HashMap<>(marks(partitions).byPartition());
        for (Led led : partitions) {
            SimLog log = log(led.partition());
            Mark limit = led.since();
            if (limit != null && weakening == Weakening.INPUT_BY_OFFSET) {
                marks.put(log.id, limit);
            } else if (limit != null && led.leaderEpoch() == log.epoch) {
                marks.computeIfPresent(log.id, (id, end) -> log.markAt((int) Math.min(limit.offset(), end.offset())));
            }
        }
        return new Marks(marks);
    }

    private Marks marks(List<Led> partitions) {
        Map<PartitionId, Mark> marks = new HashMap<>();
        for (Led led : partitions) {
            SimLog log = log(led.partition());
            Mark deposed = log.deposed.get(led.leaderEpoch());
            if (deposed != null) {
                marks.put(log.id, deposed);
            } else if (log.offline) {
                continue;
            } else if (log.isSettled() || weakening == Weakening.LAGGING_HIGH_WATERMARK) {
                marks.put(log.id, log.markAt(log.highWatermark));
            }
        }
        return new Marks(marks);
    }

    private Inputs inputs(List<Led> logs) {
        int from = (int) Math.min(
                offsets.highWatermark,
                Objects.requireNonNull(logs.get(0).since()).offset());
        if (logs.get(0).leaderEpoch() != offsets.epoch) {
            throw new NoAnswer("not the leader");
        }
        return new Inputs(offsets.entries.subList(from, offsets.highWatermark).stream()
                .filter(entry -> entry.kind == Kind.DATA && weakening != Weakening.INPUTS_IGNORED)
                .flatMap(entry -> entry.transaction.committedOffsets().stream())
                .toList());
    }
}
