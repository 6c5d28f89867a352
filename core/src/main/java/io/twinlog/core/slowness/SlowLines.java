package io.twinlog.core.slowness;

import io.twinlog.core.report.Problem;
import io.twinlog.core.slowness.Pairs.Pair;
import io.twinlog.core.sync.Names;
import io.twinlog.core.waits.BrokerWaits;
import io.twinlog.core.waits.Stage;
import io.twinlog.core.waits.Wait;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Finds what is wrong with the line between the clusters, from the brokers that are sound themselves. */
final class SlowLines {
    static final String SLOW = "line-slow";
    static final String LOSSY = "line-lossy";

    /** A line that lost 0.1% showed as 0.04%, among all that the machine sent. */
    private static final double LOSSY_PERCENT = 0.01;

    /** BBR keeps its rate at 1%. */
    private static final double LOSSY_PERCENT_WITH_BBR = 2;

    private static final double QUEUED_MS = 10;
    private static final int THREADS_ON_A_TRIP = 8;
    private static final String WIDEN =
            "The line is full, or has grown longer. Give it more room, or throttle what else crosses it.";
    private static final String BBR = "bbr";

    private final List<BrokerWaits> writers;
    private final List<BrokerWaits> standbys;
    private final Set<Integer> slowWriters;
    private final Set<Integer> slowStandbys;
    private final Yardstick routeYardstick;

    SlowLines(
            List<BrokerWaits> writers,
            List<BrokerWaits> standbys,
            Set<Integer> slowWriters,
            Set<Integer> slowStandbys) {
        this.writers = writers;
        this.standbys = standbys;
        this.slowWriters = slowWriters;
        this.slowStandbys = slowStandbys;
        routeYardstick = Yardstick.ROUTE.above(noiseMs());
    }

    List<Problem> problems() {
        List<Problem> routes = routes();
        if (!routes.isEmpty()) {
            return routes;
        }
        return (callsQueue() ? full().or(this::crowded).or(this::lossy) : lossy().or(this::full))
                .stream().toList();
    }

    /** A full line drops packets too. But only there do most small calls take longer than they used to. */
    private boolean callsQueue() {
        return Pairs.lowerMedian(standbys.stream()
                                .flatMap(standby -> Stream.ofNullable(standby.of(Stage.ROUND_TRIP)))
                                .mapToDouble(trip -> trip.p50Ms() - 1.25 * trip.quickestMs()))
                        .orElse(0)
                > Math.max(QUEUED_MS, noiseMs());
    }

    private Pairs sound(Stage stage) {
        return Pairs.of(standbys, stage).without(slowStandbys, slowWriters);
    }

    private List<Problem> routes() {
        List<String> found = new ArrayList<>();
        Pairs trips = sound(Stage.ROUND_TRIP);
        var toWriters = trips.outliers(Pair::peer, 2, routeYardstick);
        toWriters.forEach((id, slow) -> found.add(route("to the writer's broker " + id, slow)));
        Pairs rest = trips.without(Set.of(), toWriters.keySet());
        var fromStandbys = rest.outliers(Pair::timer, 2, routeYardstick);
        fromStandbys.forEach((id, slow) -> found.add(route("from the standby's broker " + id, slow)));
        Pairs left = rest.without(fromStandbys.keySet(), Set.of());
        double usualMs = left.medianMs().orElse(0);
        for (Pair pair : left.all()) {
            if (routeYardstick.standsOut(pair.ms(), usualMs)) {
                found.add(route(
                        "between the writer's broker " + pair.peer() + " and the standby's " + pair.timer(),
                        new Pairs.Outlier(pair.ms(), usualMs)));
            }
        }
        return found.stream()
                .limit(Slowness.MOST_NAMED)
                .map(text -> new Problem(SLOW, false, text, "Look at that route, and at the brokers' network cards."))
                .toList();
    }

    /** A round trip waits for several threads at both ends, so a busy machine lengthens it too. */
    private double noiseMs() {
        return Stream.concat(
                        writers.stream().filter(one -> !slowWriters.contains(one.broker())),
                        standbys.stream().filter(one -> !slowStandbys.contains(one.broker())))
                .flatMap(one -> Stream.ofNullable(one.of(Stage.PAUSE)))
                .mapToDouble(pause -> THREADS_ON_A_TRIP * pause.meanMs())
                .max()
                .orElse(0);
    }

    private static String route(String which, Pairs.Outlier slow) {
        return "A round trip %s takes %d ms, against %d ms for the others."
                .formatted(which, Math.round(slow.ms()), Math.round(slow.othersMs()));
    }

    /** A machine also resends to its clients, so that counts only where records are late on the line too. */
    private Optional<Problem> lossy() {
        record Lossy(int broker, double ms, BrokerWaits.Tcp tcp) {}
        List<Lossy> lossy = new ArrayList<>();
        for (BrokerWaits writer : writers) {
            BrokerWaits.Tcp tcp = writer.tcp();
            if (tcp != null
                    && tcp.resentPercent()
                            >= (tcp.congestionControl().startsWith(BBR) ? LOSSY_PERCENT_WITH_BBR : LOSSY_PERCENT)
                    && !slowWriters.contains(writer.broker())) {
                lateMs(writer).ifPresent(ms -> lossy.add(new Lossy(writer.broker(), ms, tcp)));
            }
        }
        return lossy.stream()
                .max(Comparator.comparingDouble(Lossy::ms))
                .map(worst -> new Problem(
                        LOSSY,
                        false,
                        String.format(
                                Locale.ROOT,
                                "The line seems to lose packets: records from the writer's broker %s are on average %d ms"
                                        + " late on it, and the machine of %d resends %.2f%% of its TCP segments.",
                                Names.some(lossy.stream()
                                        .map(one -> "" + one.broker())
                                        .toList()),
                                Math.round(worst.ms()),
                                worst.broker(),
                                worst.tcp().resentPercent()),
                        worst.tcp().congestionControl().startsWith(BBR)
                                ? "Mend the line."
                                : "Set net.ipv4.tcp_congestion_control=bbr on the brokers, in place of "
                                        + worst.tcp().congestionControl() + ", and mend the line."));
    }

    /** What is left of the wait for a receipt. A few of the standby's copies may replicate slowly, so its slowest count. */
    private Optional<Double> lateMs(BrokerWaits writer) {
        double usualMs = sound(Stage.ROUND_TRIP).medianMs().orElse(Double.POSITIVE_INFINITY);
        return Pairs.of(List.of(writer), Stage.RECEIPT).without(Set.of(), slowStandbys).all().stream()
                .flatMap(pair -> standbys.stream()
                        .filter(standby -> standby.broker() == pair.peer())
                        .flatMap(standby -> Stream.ofNullable(standby.of(Stage.REPLICATION)))
                        .filter(replication -> pair.ms() - usualMs - replication.p99Ms() >= routeYardstick.leastMs())
                        .map(replication -> pair.ms() - usualMs - replication.meanMs()))
                .max(Comparator.naturalOrder());
    }

    /** A very full line brings too few answers to judge them by, so this goes by the receipts. */
    private Optional<Problem> crowded() {
        double tripMs = sound(Stage.ROUND_TRIP).medianMs().orElse(Double.POSITIVE_INFINITY);
        double replicationMs = standbys.stream()
                .flatMap(standby -> Stream.ofNullable(standby.of(Stage.REPLICATION)))
                .mapToDouble(Wait::p99Ms)
                .max()
                .orElse(Double.POSITIVE_INFINITY);
        double receiptMs = Pairs.lowerMedian(writers.stream()
                        .flatMap(writer -> Stream.ofNullable(writer.of(Stage.RECEIPT)))
                        .flatMap(receipt -> Stream.ofNullable(receipt.lastingMs()))
                        .mapToDouble(Double::doubleValue))
                .orElse(0);
        return slowStandbys.isEmpty() && receiptMs - tripMs - replicationMs >= routeYardstick.leastMs()
                ? Optional.of(new Problem(
                        SLOW,
                        false,
                        "A round trip on the line has risen to %d ms, and records wait %d ms for their receipts."
                                .formatted(Math.round(tripMs), Math.round(receiptMs)),
                        WIDEN))
                : Optional.empty();
    }

    /** Answers also queue behind a standby that is slow to read them. */
    private Optional<Problem> full() {
        Set<Integer> late = new HashSet<>();
        double worstMs = 0;
        for (Pair pair : sound(Stage.LINE_QUEUE).all()) {
            double busyMs = Stream.concat(
                            standbys.stream().filter(one -> one.broker() == pair.timer()),
                            writers.stream().filter(one -> one.broker() == pair.peer()))
                    .flatMap(one ->
                            Stream.of(Stage.APPEND, Stage.PAUSE).flatMap(stage -> Stream.ofNullable(one.of(stage))))
                    .mapToDouble(Wait::meanMs)
                    .sum();
            if (Yardstick.QUEUE.standsOut(pair.ms(), busyMs)) {
                late.add(pair.peer());
                worstMs = Math.max(worstMs, pair.ms());
            }
        }
        return late.isEmpty()
                ? Optional.empty()
                : Optional.of(new Problem(
                        SLOW,
                        false,
                        "Records from the writer's broker %s queue on the line, for %d ms on average at the worst."
                                .formatted(
                                        Names.some(late.stream()
                                                .map(String::valueOf)
                                                .toList()),
                                        Math.round(worstMs)),
                        WIDEN));
    }
}
