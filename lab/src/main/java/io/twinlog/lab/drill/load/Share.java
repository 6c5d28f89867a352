package io.twinlog.lab.drill.load;

import io.twinlog.lab.drill.plan.Profile;
import java.io.Closeable;
import java.nio.file.Path;
import java.util.List;

/** The clients of one shard, in this process or in another. */
interface Share extends Closeable {
    /** Which clients to run, and where to record them. */
    record Assignment(Profile profile, Bootstraps addresses, Shard shard, long seed, Path directory) {}

    /** What all shards do in step. */
    enum Order {
        START,
        START_PROBES,
        STOP_PROBES,
        STOP_SOURCES,
        STOP_PIPELINE,
        READ_TO_END,
        READ_REPLAYED
    }

    /** Returns once the order is carried out. */
    void obey(Order order) throws InterruptedException;

    /** The partitions and clients that were once at work, but not since this time. */
    List<String> idleSince(long sinceUs);
}
