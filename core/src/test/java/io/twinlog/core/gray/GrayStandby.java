package io.twinlog.core.gray;

import io.twinlog.core.link.FailoverPolicy;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkMode;
import io.twinlog.core.link.LinkSpec;
import io.twinlog.core.link.NameFilter;
import io.twinlog.core.link.Phase;
import io.twinlog.core.sync.Fixtures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;

/** A standby whose logs each grow by one offset a look, with every broker's {@link Paces} and the controller's rule. */
final class GrayStandby {
    static final int LOOKS_A_SECOND = 10;

    private static final int LOGS_A_BROKER = 4;

    /** By broker, in looks. */
    IntUnaryOperator followerLag = broker -> 0;

    IntUnaryOperator leaderLag = broker -> 0;
    IntUnaryOperator bytes = broker -> leaderLag.applyAsInt(broker) > 0 ? 600 : 1000;
    IntPredicate unsynced = broker -> false;
    IntPredicate canLeave = broker -> true;
    boolean off;
    boolean degraded;
    Link link = link(Phase.FOLLOWING, LinkMode.SYNC);
    BypassRule rule = new BypassRule();
    Bypasses stored = Bypasses.NONE;
    long look;
    int changes;
    int mostAtOnce;

    private final Set<Integer> brokers = new TreeSet<>();
    private final List<List<Integer>> replicas = new ArrayList<>();
    private final Map<Integer, Paces> paces = new HashMap<>();
    private final Map<Integer, Long> ends = new HashMap<>();
    private Map<List<Integer>, Paces.Log> logs = new HashMap<>();

    GrayStandby(int size, long seed) {
        Random random = new Random(seed);
        for (int broker = 0; broker < size; broker++) {
            brokers.add(broker);
            paces.put(broker, new Paces());
            for (int log = 0; log < LOGS_A_BROKER; log++) {
                int first = 1 + random.nextInt(size - 1);
                int second = 1 + (first + random.nextInt(size - 2)) % (size - 1);
                replicas.add(List.of(broker, (broker + first) % size, (broker + second) % size));
            }
        }
    }

    static Link link(Phase phase, LinkMode mode) {
        NameFilter all = NameFilter.ALL;
        FailoverPolicy policy = new FailoverPolicy(FailoverPolicy.Mode.OFF, null, 4000, mode, 1000);
        return Fixtures.link(
                new LinkSpec(
                        "main",
                        new UUID(1, 1),
                        "peer",
                        List.of(),
                        "",
                        all,
                        all,
                        all,
                        List.of(),
                        0,
                        false,
                        policy,
                        List.of(),
                        null,
                        null),
                phase);
    }

    /** Returns who is bypassed afterwards. */
    List<Integer> run(int seconds) {
        for (int i = 0; i < seconds * LOOKS_A_SECOND; i++) {
            look++;
            lookAtLogs();
            if (look % LOOKS_A_SECOND == 0) {
                report();
            }
        }
        return stored.brokers().stream().map(Bypasses.Bypass::broker).toList();
    }

    private void lookAtLogs() {
        brokers.forEach(broker -> ends.merge(broker, Math.max(0, look - followerLag.applyAsInt(broker)), Math::max));
        Map<List<Integer>, Paces.Log> before = logs;
        logs = new HashMap<>();
        for (int index = 0; index < replicas.size(); index++) {
            List<Integer> holders = replicas.get(index);
            int leader =
                    holders.stream().filter(id -> !stored.has(id)).findFirst().orElse(holders.get(0));
            List<Integer> key = List.of(index, leader);
            Paces.Log log = before.containsKey(key)
                    ? before.get(key)
                    : paces.get(leader).newLog();
            logs.put(key, log);
            Map<Integer, Long> followers = new HashMap<>();
            holders.stream().filter(id -> id != leader).forEach(id -> followers.put(id, ends.get(id)));
            log.followed(followers, id -> degraded && !stored.has(id));
            int lag = leaderLag.applyAsInt(leader);
            // The later its answers are, the larger and rarer.
            paces.get(leader).led(Paces.LOOK.multipliedBy(lag), look % (lag + 1) == 0);
        }
        paces.values().forEach(each -> each.endLook(stored));
    }

    private void report() {
        Duration now = Paces.LOOK.multipliedBy(look);
        boolean news = false;
        for (int broker : brokers) {
            ReportPaces report = new ReportPaces(
                    link.at(),
                    broker,
                    paces.get(broker).slowFollowers(),
                    paces.get(broker).leading(bytes.applyAsInt(broker)).orElse(null),
                    !stored.brokers().isEmpty(),
                    unsynced.test(broker),
                    off);
            rule.hear(report, now.toNanos());
            news |= report.isNews();
        }
        if (news) {
            Bypasses next = rule.decide(link, stored, new HashSet<>(brokers), canLeave, now.toNanos(), now.toMillis());
            changes += (int) brokers.stream()
                    .filter(id -> stored.has(id) != next.has(id))
                    .count();
            mostAtOnce = Math.max(mostAtOnce, next.brokers().size());
            stored = next;
        }
    }
}
