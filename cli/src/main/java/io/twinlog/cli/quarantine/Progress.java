package io.twinlog.cli.quarantine;

import io.twinlog.cli.Output;
import java.util.concurrent.TimeUnit;

/** Says now and then how many ranges are done. */
final class Progress {
    private static final long PAUSE_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final Output output;
    private final int total;
    private int done;
    private long toldNanos = System.nanoTime();

    Progress(Output output, int total) {
        this.output = output;
        this.total = total;
    }

    void add(int ranges) {
        done += ranges;
        if (System.nanoTime() - toldNanos > PAUSE_NANOS) {
            toldNanos = System.nanoTime();
            output.progress("Done with %,d of %,d ranges.".formatted(done, total));
        }
    }
}
