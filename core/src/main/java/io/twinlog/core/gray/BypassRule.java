package io.twinlog.core.gray;

import io.twinlog.core.gray.Bypasses.Bypass;
import io.twinlog.core.gray.Bypasses.Cause;
import io.twinlog.core.link.Link;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * The controller's choice of whom one link goes round. It cannot thrash: a broker returns only after a calm that doubles each
 * time, and never to make room for another. A new controller forgets the doubling, and counts each calm anew.
 */
public final class BypassRule {
    /** At most one broker in so many is bypassed, or one in all. */
    static final int SHARE = 6;

    static final Duration FOLLOWERS_CALM = Duration.ofSeconds(10);

    /** While it leads nothing, nothing shows whether it could. */
    static final Duration LEADERS_CALM = Duration.ofMinutes(1);

    static final Duration LONGEST_CALM = Duration.ofMinutes(5);

    /** A broker that has been back and well for so long starts with the shortest calm again. */
    private static final Duration FORGIVEN = Duration.ofMinutes(10);

    private static final Duration FRESH = ReportPaces.EVERY.multipliedBy(3);

    private record Heard(ReportPaces report, long nanos) {}

    private record Return(long calmMs, long wellSinceNanos) {}

    private final Map<Integer, Heard> heard = new HashMap<>();
    private final Map<Bypass, Long> calmSinceNanos = new HashMap<>();
    private final Map<Integer, Return> returns = new HashMap<>();
    private long decidedNanos;

    public synchronized void hear(ReportPaces report, long nowNanos) {
        heard.put(report.broker(), new Heard(report, nowNanos));
    }

    /**
     * What to store in place of the present ones.
     *
     * @param canLeave whether some ISR of the link can spare a broker
     */
    public synchronized Bypasses decide(
            Link link, Bypasses stored, Set<Integer> live, IntPredicate canLeave, long nowNanos, long wallMs) {
        heard.values().removeIf(each -> nowNanos - each.nanos() > FRESH.toNanos());
        returns.values().removeIf(each -> nowNanos - each.wellSinceNanos() > FORGIVEN.toNanos());
        returns.replaceAll((broker, last) -> cause(broker).isPresent() ? new Return(last.calmMs(), nowNanos) : last);
        // Time in which this controller heard nobody was not calm.
        calmSinceNanos.keySet().retainAll(nowNanos - decidedNanos > FRESH.toNanos() ? List.of() : stored.brokers());
        decidedNanos = nowNanos;
        if (!link.spec().synchronous() || reports().anyMatch(ReportPaces::off)) {
            return Bypasses.NONE;
        }
        List<Bypass> next = new ArrayList<>(stored.brokers());
        next.removeIf(bypass -> hasRecovered(link, bypass, nowNanos));
        if (Bypasses.mayMove(link)) {
            live.stream()
                    .filter(broker -> !stored.has(broker))
                    .sorted(Comparator.comparingDouble((Integer broker) -> -accusingShare(broker)))
                    .flatMap(broker -> cause(broker).map(cause -> begin(broker, cause, wallMs)).stream())
                    .filter(bypass -> canLeave.test(bypass.broker()))
                    .limit(Math.max(0, Math.max(1, live.size() / SHARE) - next.size()))
                    .toList()
                    .forEach(next::add);
        }
        return new Bypasses(List.copyOf(next));
    }

    /** Nobody returns during a flip, which would have to wait for it. */
    private boolean hasRecovered(Link link, Bypass bypass, long nowNanos) {
        int broker = bypass.broker();
        boolean calm = link.state().order() == null
                && accusingShare(broker) < 0.25
                && reportOf(broker).filter(ReportPaces::unsynced).isEmpty();
        long since = calmSinceNanos.merge(bypass, nowNanos, (before, now) -> calm ? before : now);
        if (Duration.ofNanos(nowNanos - since).toMillis() < bypass.calmMs()) {
            return false;
        }
        returns.put(broker, new Return(bypass.calmMs(), nowNanos));
        return true;
    }

    private Optional<Cause> cause(int broker) {
        if (accusingShare(broker) >= 0.5) {
            return Optional.of(Cause.FOLLOWER);
        }
        return leadsSlowly(broker) ? Optional.of(Cause.LEADER) : Optional.empty();
    }

    private Bypass begin(int broker, Cause cause, long wallMs) {
        Return last = returns.get(broker);
        long least = (cause == Cause.LEADER ? LEADERS_CALM : FOLLOWERS_CALM).toMillis();
        long calmMs = Math.max(least, last == null ? 0 : 2 * last.calmMs());
        return new Bypass(broker, cause, wallMs, Math.min(calmMs, LONGEST_CALM.toMillis()));
    }

    /** Among the leaders that can judge a follower. One leader's word is not enough, since the fault may be its own. */
    private double accusingShare(int follower) {
        return reports()
                .flatMap(report -> Stream.ofNullable(report.slowFollowers().get(follower)))
                .mapToInt(slow -> slow ? 1 : 0)
                .average()
                .orElse(0);
    }

    /** A full line and a hot partition also make brokers late, but those then take in at least as much as the timely ones. */
    private boolean leadsSlowly(int broker) {
        ReportPaces.Leading own = reportOf(broker).map(ReportPaces::leading).orElse(null);
        if (own == null || !own.slow()) {
            return false;
        }
        List<ReportPaces.Leading> all =
                reports().flatMap(report -> Stream.ofNullable(report.leading())).toList();
        List<ReportPaces.Leading> timely =
                all.stream().filter(each -> !each.slow()).toList();
        long quicker = timely.stream()
                .filter(each -> each.bytesPerSecond() > 1.25 * own.bytesPerSecond())
                .count();
        return 2 * timely.size() > all.size() && 2 * quicker > timely.size();
    }

    private Optional<ReportPaces> reportOf(int broker) {
        return Optional.ofNullable(heard.get(broker)).map(Heard::report);
    }

    private Stream<ReportPaces> reports() {
        return heard.values().stream().map(Heard::report);
    }
}
