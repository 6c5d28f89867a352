package io.twinlog.core.flip;

import io.twinlog.core.NoAnswer;
import io.twinlog.core.beat.KeptUntil;
import io.twinlog.core.call.Address;
import java.util.concurrent.CompletableFuture;

/**
 * How a standby catches up while any node runs release 0.5.1, whose cuts know no stored starts. It can go with that release,
 * and {@link KeptUntil#startsAgeMs} with it.
 */
final class LevellingByPoint {
    private LevellingByPoint() {}

    static CompletableFuture<Void> run(Job job) {
        // An offset or a log's start takes effect only once the beat after its own is kept.
        return keepAllUntilNow(job, false).thenCompose(records -> keepAllUntilNow(job, true));
    }

    /** The driver's clock may be 2% slower than this one. */
    private static CompletableFuture<Void> keepAllUntilNow(Job job, boolean withStarts) {
        long beganNanos = job.site.loop.nanos();
        return job.retry(() -> {
            double sinceMs = (job.site.loop.nanos() - beganNanos) / 1e6;
            return job.call(Address.DRIVER, new KeptUntil.AskKeptUntil(job.link.name()), Site.QUICK)
                    .thenAccept(kept -> {
                        if (kept.ageMs() == null || kept.ageMs() * 1.02 >= sinceMs) {
                            throw new NoAnswer("its recovery point is behind");
                        }
                        if (withStarts && kept.startsAgeMs() * 1.02 >= sinceMs) {
                            throw new NoAnswer("its copies still have records that the writer has deleted");
                        }
                    });
        });
    }
}
