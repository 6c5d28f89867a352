package io.twinlog.core.slowness;

import io.twinlog.core.slowness.Pairs.Outlier;
import io.twinlog.core.slowness.Pairs.Pair;
import io.twinlog.core.waits.BrokerWaits;
import io.twinlog.core.waits.Stage;
import io.twinlog.core.waits.Wait;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Finds the brokers of one cluster that stand out. A slow one makes its partners look slow too, so what a broker shows by
 * itself comes first, and whatever it took part in is then left out.
 */
final class SlowBrokers {
    /** @param what completes "The broker is slow: ..." */
    record Cause(String what, String lookAt) {}

    private static final String MACHINE = "its machine's CPU, stolen time and swap, and its JVM's pauses";
    private static final String DISKS = "its disks";

    private SlowBrokers() {}

    /**
     * @param others the brokers of the other cluster
     * @param heldBack whether the link holds writes back on purpose
     */
    static Map<Integer, Cause> of(List<BrokerWaits> cluster, List<BrokerWaits> others, boolean heldBack) {
        Map<Integer, Cause> found = new LinkedHashMap<>();
        List<BrokerWaits> both =
                Stream.concat(cluster.stream(), others.stream()).toList();
        for (BrokerWaits broker : cluster) {
            alone(broker, both, Stage.PAUSE, Yardstick.PAUSES)
                    .map(slow -> cause("it keeps standing still, so that its timers are %s late", slow, MACHINE))
                    .or(() -> alone(broker, cluster, Stage.APPEND, Yardstick.WORK)
                            .map(slow -> cause("an append takes it %s", slow, DISKS)))
                    .or(() -> alone(broker, cluster, Stage.QUEUE, Yardstick.WORK)
                            .filter(slow -> !heldBack)
                            .map(slow -> cause("a write waits %s for a handler", slow, "its load and num.io.threads")))
                    .ifPresent(cause -> found.put(broker.broker(), cause));
        }
        Pairs followers = Pairs.of(cluster, Stage.FOLLOWER);
        followers
                .without(found.keySet(), found.keySet())
                .outliers(Pair::timer, 2, Yardstick.WORK)
                .forEach((leader, slow) -> found.put(
                        leader,
                        cause("as a leader, it takes %s to reach its followers", slow, "its network and load")));
        followers
                .without(found.keySet(), found.keySet())
                .outliers(Pair::peer, 1, Yardstick.WORK)
                .forEach((follower, slow) -> found.put(
                        follower,
                        cause(
                                "as a follower, it takes %s to copy an append",
                                slow, "its CPU, disks and network, and num.replica.fetchers")));
        return found;
    }

    private static Optional<Outlier> alone(
            BrokerWaits broker, List<BrokerWaits> among, Stage stage, Yardstick yardstick) {
        Wait own = broker.of(stage);
        Double ms = own == null ? null : own.lastingMs();
        if (ms == null) {
            return Optional.empty();
        }
        return Pairs.lowerMedian(among.stream()
                        .filter(other -> other != broker)
                        .flatMap(other -> Stream.ofNullable(other.of(stage)))
                        .mapToDouble(Wait::meanMs))
                .stream()
                .filter(othersMs -> yardstick.standsOut(ms, othersMs))
                .mapToObj(othersMs -> new Outlier(ms, othersMs))
                .findAny();
    }

    private static Cause cause(String what, Outlier slow, String lookAt) {
        return new Cause(
                what.formatted(Math.round(slow.ms()) + " ms") + ", against " + Math.round(slow.othersMs())
                        + " ms for the others",
                lookAt);
    }
}
