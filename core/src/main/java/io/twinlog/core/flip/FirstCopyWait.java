package io.twinlog.core.flip;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.twinlog.core.call.Address;
import io.twinlog.core.call.Operator;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkStatus;
import io.twinlog.core.report.PartitionLag;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Lets a switchover wait for added topics whose first copy will soon end, rather than leave them behind. No write pauses. */
final class FirstCopyWait {
    /** A throttled copy moves in lumps. */
    private static final Duration MEASURING = Duration.ofSeconds(13);
    /** With the measuring, as long as an {@link Approach}. */
    private static final Duration LONGEST = Duration.ofSeconds(32);
    /** The estimate is rough, and the topics then have to join. */
    private static final Duration SOON = Duration.ofSeconds(25);

    private final Site site;
    private final Link link;

    FirstCopyWait(Site site, Link link) {
        this.site = site;
        this.link = link;
    }

    /** Whether the link has moved on, as when they have joined. Never fails. */
    CompletableFuture<Boolean> run() {
        return lags().thenCompose(first -> site.await(this::hasMovedOn, MEASURING)
                .thenCompose(movedOn -> movedOn || first.isEmpty()
                        ? completedFuture(movedOn)
                        : lags().thenCompose(last ->
                                site.await(this::hasMovedOn, endsSoon(first, last) ? LONGEST : Duration.ZERO))));
    }

    /** Each topic counts by itself, since another's records may have any size. */
    static boolean endsSoon(Map<String, Long> first, Map<String, Long> last) {
        return first.keySet().equals(last.keySet())
                && last.entrySet().stream().allMatch(lag -> {
                    long gained = first.getOrDefault(lag.getKey(), 0L) - lag.getValue();
                    return lag.getValue() * MEASURING.toSeconds() <= gained * SOON.toSeconds();
                });
    }

    private boolean hasMovedOn() {
        return site.link(link.spec().id())
                .filter(now -> now.phase() == link.phase()
                        && !now.spec().paused()
                        && now.spec().withdrawn().isPresent())
                .isEmpty();
    }

    /** The records that each joining topic lacks; empty unless all are known. */
    private CompletableFuture<Map<String, Long>> lags() {
        return site.call(Address.DRIVER, new Operator.Status(link.name()), Site.QUICK)
                .handle((status, silence) -> silence == null ? lags(status) : Map.of());
    }

    private Map<String, Long> lags(LinkStatus status) {
        Map<String, Long> lags = new HashMap<>();
        for (PartitionLag lag : status.lags()) {
            Long records = lag.lagRecords();
            if (link.spec().isJoining(lag.topic())) {
                if (records == null) {
                    return Map.of();
                }
                lags.merge(lag.topic(), records, Long::sum);
            }
        }
        return lags;
    }
}
