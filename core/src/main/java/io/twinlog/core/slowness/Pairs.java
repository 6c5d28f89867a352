package io.twinlog.core.slowness;

import io.twinlog.core.waits.BrokerWaits;
import io.twinlog.core.waits.Stage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;

/** The lasting waits of one stage, between the brokers that timed it and their peers. Either end of a pair can be the cause. */
record Pairs(List<Pair> all) {
    record Pair(int timer, int peer, double ms) {}

    record Outlier(double ms, double othersMs) {}

    static Pairs of(List<BrokerWaits> brokers, Stage stage) {
        List<Pair> pairs = new ArrayList<>();
        brokers.forEach(broker -> broker.peers(stage).forEach((peer, wait) -> {
            if (wait.lastingMs() != null) {
                pairs.add(new Pair(broker.broker(), peer, wait.lastingMs()));
            }
        }));
        return new Pairs(pairs);
    }

    Pairs without(Set<Integer> timers, Set<Integer> peers) {
        return where(pair -> !timers.contains(pair.timer()) && !peers.contains(pair.peer()));
    }

    Pairs where(Predicate<Pair> wanted) {
        return new Pairs(all.stream().filter(wanted).toList());
    }

    OptionalDouble medianMs() {
        return lowerMedian(all.stream().mapToDouble(Pair::ms));
    }

    /** The brokers at one end that are slow with most of their partners, of whom they have so many at least. */
    Map<Integer, Outlier> outliers(ToIntFunction<Pair> end, int fewestPartners, Yardstick yardstick) {
        Map<Integer, Outlier> found = new TreeMap<>();
        all.stream().collect(Collectors.groupingBy(end::applyAsInt)).forEach((broker, own) -> {
            double ms = new Pairs(own).medianMs().orElseThrow();
            if (own.size() >= fewestPartners && ms >= yardstick.leastMs()) {
                where(pair -> end.applyAsInt(pair) != broker).medianMs().ifPresent(others -> {
                    if (yardstick.standsOut(ms, others)) {
                        found.put(broker, new Outlier(ms, others));
                    }
                });
            }
        });
        return found;
    }

    /** Of two, the lower: one slow partner shows nothing. */
    static OptionalDouble lowerMedian(DoubleStream values) {
        double[] sorted = values.sorted().toArray();
        return sorted.length == 0 ? OptionalDouble.empty() : OptionalDouble.of(sorted[(sorted.length - 1) / 2]);
    }
}
