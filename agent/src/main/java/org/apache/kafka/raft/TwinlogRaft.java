package org.apache.kafka.raft;

import org.apache.kafka.raft.errors.NotLeaderException;

/** The package-private part of Kafka's Raft client that Twinlog uses, which is why it lives in Kafka's package. */
public final class TwinlogRaft {
    private TwinlogRaft() {}

    /** Writes what the controller has appended without waiting out its linger. For the controller's thread. */
    public static void flush(RaftClient<?> client, long nowMs) {
        ((KafkaRaftClient<?>) client).quorum().maybeLeaderState().ifPresent(leader -> {
            // An append fails once ten batches wait, so this never adds a second one.
            if (!leader.accumulator().needsDrain(nowMs)) {
                leader.accumulator().forceDrain();
                try {
                    client.schedulePreparedAppend();
                } catch (NotLeaderException resigned) {
                    // The controller fails the operation when it hears of that.
                }
            }
        });
    }
}
