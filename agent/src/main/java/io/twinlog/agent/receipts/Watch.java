package io.twinlog.agent.receipts;

import io.twinlog.agent.feed.Copy;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.server.partition.PartitionListener;
import org.jspecify.annotations.Nullable;

/** A copy whose receipts this broker sends. */
final class Watch implements PartitionListener {
    final Copy copy;
    private final Runnable onReplicated;

    /** To the broker that leads its source; null until it has been aligned. */
    volatile @Nullable Line line;

    /** Whether its last receipt covered all that was replicated, so that a new recovery point changes nothing. */
    volatile boolean level;

    Watch(Copy copy, Runnable onReplicated) {
        this.copy = copy;
        this.onReplicated = onReplicated;
    }

    /** Runs under the log's lock. */
    @Override
    public void onHighWatermarkUpdated(TopicPartition partition, long offset) {
        changed();
        onReplicated.run();
    }

    void changed() {
        Line to = line;
        if (to != null) {
            to.changed(this);
        }
    }
}
