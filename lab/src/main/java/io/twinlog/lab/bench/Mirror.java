package io.twinlog.lab.bench;

import java.util.List;

/** The little that the benchmark needs of a mirror. */
interface Mirror extends AutoCloseable {
    /** Stops copying, so that a backlog builds. */
    void hold();

    void release();

    /** Its processes besides Kafka's nodes, as targets of the sandbox. */
    List<String> processes();

    /** Makes the standby usable once the writer is dead. */
    void failOver();

    @Override
    void close();
}
