package io.twinlog.core.slowness;

import io.twinlog.core.report.Problem;
import io.twinlog.core.slowness.SlowBrokers.Cause;
import io.twinlog.core.waits.BrokerWaits;
import io.twinlog.core.waits.ByBroker;
import io.twinlog.core.waits.Stage;
import io.twinlog.core.waits.Wait;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Judges the waits of both clusters' brokers. It only ever warns, and only of what has lasted, under load, and stands out
 * from the others. See journal/finding-the-slow-machine.md.
 */
public record Slowness(ByBroker byBroker, List<Problem> problems) {
    public static final String SLOW_BROKER = "slow-broker";
    static final int MOST_NAMED = 5;

    /** @param heldBack whether the link holds writes back on purpose */
    public static Slowness of(List<BrokerWaits> writers, List<BrokerWaits> standbys, boolean heldBack) {
        boolean loaded = Stream.concat(writers.stream(), standbys.stream())
                .flatMap(broker -> Stream.ofNullable(broker.of(Stage.REPLICATION)))
                .anyMatch(wait -> wait.lastingMs() != null);
        Map<Integer, Cause> slowWriters = loaded ? SlowBrokers.of(writers, standbys, heldBack) : Map.of();
        Map<Integer, Cause> slowStandbys = loaded ? SlowBrokers.of(standbys, writers, heldBack) : Map.of();
        List<Problem> problems = new ArrayList<>(named("standby", slowStandbys));
        problems.addAll(named("writer", slowWriters));
        if (loaded) {
            problems.addAll(new SlowLines(writers, standbys, slowWriters.keySet(), slowStandbys.keySet()).problems());
        }
        return new Slowness(
                new ByBroker(rows(writers, Stage.RECEIPT, slowWriters), rows(standbys, Stage.LINE_QUEUE, slowStandbys)),
                problems);
    }

    private static List<Problem> named(String side, Map<Integer, Cause> slow) {
        String more = slow.size() > MOST_NAMED
                ? " 'twinlog status --by broker' lists all " + slow.size() + " that are slow."
                : "";
        return slow.entrySet().stream()
                .limit(MOST_NAMED)
                .map(each -> new Problem(
                        SLOW_BROKER,
                        false,
                        "The %s's broker %d is slow: %s."
                                .formatted(side, each.getKey(), each.getValue().what()),
                        "Look at " + each.getValue().lookAt()
                                + ". If its partitions have a replica to spare, stop it meanwhile." + more))
                .toList();
    }

    private static List<ByBroker.Row> rows(List<BrokerWaits> brokers, Stage shared, Map<Integer, Cause> slow) {
        return brokers.stream()
                .sorted(Comparator.comparingInt(BrokerWaits::broker))
                .map(broker -> new ByBroker.Row(
                        broker.broker(),
                        broker.peers(shared).entrySet().stream()
                                .max(Comparator.comparingLong(
                                        peer -> peer.getValue().count()))
                                .map(Map.Entry::getKey)
                                .orElse(null),
                        broker.stages(),
                        asFollowerMs(broker.broker(), brokers),
                        slow.containsKey(broker.broker())
                                ? slow.get(broker.broker()).what()
                                : null,
                        broker.bypassed()))
                .toList();
    }

    private static @Nullable Double asFollowerMs(int follower, List<BrokerWaits> leaders) {
        var median = Pairs.lowerMedian(leaders.stream()
                .flatMap(
                        leader -> Stream.ofNullable(leader.peers(Stage.FOLLOWER).get(follower)))
                .mapToDouble(Wait::meanMs));
        return median.isPresent() ? median.getAsDouble() : null;
    }
}
