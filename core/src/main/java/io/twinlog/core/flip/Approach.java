package io.twinlog.core.flip;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.twinlog.core.Refusal;
import io.twinlog.core.beat.Backlog;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Done;
import io.twinlog.core.call.ProtocolVersion;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Order;
import io.twinlog.core.receipts.CatchUp;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Brings a standby that is behind close to its writer before a switchover pauses any write. It stores nothing: if the driver
 * dies, the producers' brake ends by itself.
 */
final class Approach {
    /** A standby that is no further behind catches up in the pause. */
    static final Duration CLOSE = Duration.ofMillis(1500);

    private static final String ACTIVITY = "slowing the producers to half their rate until the standby has caught up";

    /** A drain costs the flip a round, and its time overlaps nothing. On many brokers some partition is always seconds late. */
    private static final Duration WORTH_A_DRAIN = Duration.ofSeconds(3);

    private static final Duration MEASURING = Duration.ofSeconds(2);
    private static final Duration SAMPLE = Duration.ofMillis(500);

    /** On a full line, records arrive in lumps. */
    private static final Duration BEFORE_A_REFUSAL = Duration.ofSeconds(6);

    /** Most of it under the brake. */
    private static final Duration BEFORE_GIVING_UP = Duration.ofSeconds(18);

    /** Leaves a quarter of a minute for the checks, the pause and the clients. */
    private static final Duration LONGEST = Duration.ofSeconds(45);

    /** Outlasts a slow call of an overloaded cluster. */
    private static final Duration BRAKE = Duration.ofSeconds(5);

    /** The estimate is rough, so a pause may be expected to take only this part of its timeout. */
    private static final int PARTS_OF_TIMEOUT = 3;

    private final Site site;
    private final Link link;
    private final Order order;
    private final long deadlineNanos;
    private Backlog first = Backlog.UNKNOWN;
    private long firstNanos;
    private Backlog last = Backlog.UNKNOWN;
    private CatchUp pace = CatchUp.of(0, 0, 0);
    private boolean drains;

    Approach(Site site, Link link, Order order) {
        this.site = site;
        this.link = link;
        this.order = order;
        deadlineNanos = site.loop.nanos() + LONGEST.toNanos();
    }

    /** Whether producers must be slowed or held first. Refused if the pause would be too long even then. */
    CompletableFuture<Boolean> isNeeded() {
        return sample().thenCompose(measured -> {
            // A copy that has yet to get its first lump may be the one that needs longest.
            boolean known = !last.isStuckSince(first) || hasMeasured(BEFORE_A_REFUSAL);
            if (isClose() || last.lagMs() == null) {
                return completedFuture(false);
            }
            if ((isWaitedFor() || (known && lacksLittle())) && objection().isEmpty()) {
                drains = isWaitedFor()
                        && !last.isWithin(WORTH_A_DRAIN.toMillis())
                        && site.cluster.protocolWith(link) >= ProtocolVersion.SEVENTH;
                return completedFuture(drains);
            }
            if (known
                    && hasMeasured(MEASURING)
                    && (slowingHelps() || objection().isEmpty())) {
                return completedFuture(slowingHelps());
            }
            if (hasMeasured(BEFORE_A_REFUSAL)) {
                checkPause();
            }
            return site.sleep(SAMPLE).thenCompose(waited -> isNeeded());
        });
    }

    private boolean hasMeasured(Duration time) {
        return site.loop.nanos() - firstNanos >= time.toNanos();
    }

    private boolean slowingHelps() {
        double gainPerS = pace.copiedPerS() - pace.writtenPerS() / 2;
        return gainPerS > 0
                && !lacksLittle()
                && fitsPauseInTime(gainPerS)
                && link.spec().throttleBytesPerSecond() == 0;
    }

    String activity() {
        return drains ? Drain.ACTIVITY : ACTIVITY;
    }

    /** Ends once the standby is close, or as close as it has come in time. */
    CompletableFuture<Done> run() {
        return drains ? new Drain(site, link, order).run() : slow();
    }

    private CompletableFuture<Done> slow() {
        site.call(Address.peer(link.spec()), new DriverCalls.SlowWriter(link, BRAKE.toMillis()), Site.QUICK);
        return site.sleep(SAMPLE)
                .thenCompose(waited -> sample().exceptionally(silence -> Done.DONE))
                .thenCompose(measured -> {
                    if (isClose() || !site.sees(link.spec().id(), state -> state.phase() == link.phase())) {
                        return completedFuture(Done.DONE);
                    }
                    if (deadlineNanos - site.loop.nanos() > 0 && !slowsInVain()) {
                        return slow();
                    }
                    checkPause();
                    return completedFuture(Done.DONE);
                });
    }

    /** The brake does not halve very large requests, and the line may have narrowed. */
    private boolean slowsInVain() {
        return hasMeasured(BEFORE_GIVING_UP) && !fitsPauseInTime(pace.copiedPerS() - pace.writtenPerS());
    }

    private boolean fitsPauseInTime(double gainPerS) {
        return fitsPause(pace.backlog() - gainPerS * (deadlineNanos - site.loop.nanos()) / 1e9);
    }

    private CompletableFuture<Done> sample() {
        return site.call(Address.DRIVER, new Backlog.AskBacklog(link.name()), Site.QUICK)
                .thenApply(backlog -> {
                    last = backlog;
                    if (first.lagMs() == null) {
                        first = backlog;
                        firstNanos = site.loop.nanos();
                    } else if (backlog.lagMs() != null) {
                        pace = backlog.since(first, Duration.ofNanos(site.loop.nanos() - firstNanos));
                    }
                    return Done.DONE;
                });
    }

    private long closeMs() {
        return Math.min(CLOSE.toMillis(), order.timeoutMs() / 2);
    }

    private boolean isWaitedFor() {
        return !link.state().protection().degraded();
    }

    /** Among thousands of partitions, one is often late. */
    private boolean lacksLittle() {
        return pace.backlog() < pace.copiedPerS() * closeMs() / 1000;
    }

    private boolean isClose() {
        return last.isWithin(closeMs());
    }

    private boolean fitsPause(double records) {
        return PARTS_OF_TIMEOUT * records <= pace.copiedPerS() * order.timeoutMs() / 1000;
    }

    private void checkPause() {
        objection().ifPresent(text -> {
            throw new Refusal(text);
        });
    }

    /** A standby that has copied nothing lately may only have stalled for a moment, so its lag decides. */
    private Optional<String> objection() {
        boolean recent = last.isWithin(Math.max(CLOSE.toMillis(), order.timeoutMs() / 2));
        boolean stalled = pace.copiedPerS() <= 0 || (!recent && last.isStuckSince(first) && fitsPause(pace.backlog()));
        if (stalled ? recent : fitsPause(pace.backlog())) {
            return Optional.empty();
        }
        if (stalled) {
            return Optional.of("The standby is " + behind()
                    + " and is not catching up, so no write was paused; 'twinlog status' says why.");
        }
        long pauseS = (long) Math.ceil(pace.backlog() / pace.copiedPerS());
        return Optional.of("The standby is " + behind() + ", and writes would pause for about " + pauseS
                + " s; wait for it to catch up, or give --timeout " + PARTS_OF_TIMEOUT * pauseS + "s or more.");
    }

    private String behind() {
        Long lagMs = last.lagMs();
        return lagMs == null ? "behind" : (lagMs + 999) / 1000 + " s behind";
    }
}
