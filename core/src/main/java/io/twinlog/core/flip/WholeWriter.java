package io.twinlog.core.flip;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.twinlog.core.link.Link;
import io.twinlog.core.receipts.Hearing;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Whether a writer may give up on a late standby. It may not while the standby could hold the only copy of some record,
 * since the failover that keeps that record would no longer be lossless. A new leader doubts its log before that is
 * stored, so every broker is asked. See journal/only-a-named-cause-degrades.md.
 */
final class WholeWriter {
    private static final Duration ASKING = Duration.ofSeconds(1);
    private static final Duration RECHECK = Duration.ofMillis(200);

    /** Kafka has fenced a dead broker by then. One that only this broker cannot reach must not stop it for ever. */
    private static final Duration LONGEST_SILENCE = Duration.ofSeconds(15);

    private final Site site;
    private final Map<UUID, Silence> silences = new HashMap<>();

    /** Rounds in a row in which only a broker's silence was in the way. */
    private record Silence(long firstNanos, long lastNanos) {
        Silence then(Silence next) {
            boolean unbroken = next.firstNanos - lastNanos < 3 * ASKING.toNanos();
            return unbroken ? new Silence(firstNanos, next.lastNanos) : next;
        }
    }

    WholeWriter(Site site) {
        this.site = site;
    }

    /**
     * A no comes after a pause, since the caller asks again at once.
     *
     * @param enough whether what all brokers together hear of the standby is reason enough
     */
    CompletableFuture<Boolean> mayGiveUp(Link writer, Predicate<Hearing> enough) {
        return (site.logs.mayBeShort(writer).isPresent()
                        ? completedFuture(false)
                        : askBrokers(writer.spec().id(), enough))
                .thenCompose(whole ->
                        whole ? completedFuture(true) : site.sleep(RECHECK).thenApply(later -> false));
    }

    private CompletableFuture<Boolean> askBrokers(UUID link, Predicate<Hearing> enough) {
        int live = site.cluster.liveBrokers().size();
        List<DriverCalls.LogsState> answers = new ArrayList<>();
        return Rounds.ask(site, new DriverCalls.AskLogs(link), ASKING, answers::add, () -> answers.size() >= live)
                .handle((all, silence) -> answers.stream().allMatch(logs -> logs.doubt() == null)
                        && (silence == null || hasWaitedEnough(link))
                        && enough.test(answers.stream()
                                .flatMap(logs -> Stream.ofNullable(logs.hearing()))
                                .reduce(Hearing.NOBODY, Hearing::plus)));
    }

    private boolean hasWaitedEnough(UUID link) {
        long now = site.loop.nanos();
        return now - silences.merge(link, new Silence(now, now), Silence::then).firstNanos()
                > LONGEST_SILENCE.toNanos();
    }
}
