package io.twinlog.agent.producers;

import io.twinlog.core.producers.Outcomes.Epoch;
import io.twinlog.core.producers.Recent;
import java.util.BitSet;

/** The commits of version 2 that a coordinator's log has completed. An entry itself shows only its last. For one thread. */
final class PastCommits {
    /** Each takes up to 4 KB. */
    private static final int MAX_PRODUCERS = 4096;

    private final Recent<Long, BitSet> epochs = new Recent<>(MAX_PRODUCERS);

    /** @param ended a transaction's decision or completion */
    void note(Entry ended) {
        int epoch = ended.id().producerEpoch() - 1;
        if (epoch >= 0 && ended.committed(epoch)) {
            BitSet committed = epochs.get(ended.id().producerId());
            if (committed == null) {
                committed = new BitSet();
                epochs.put(ended.id().producerId(), committed);
            }
            committed.set(epoch);
        }
    }

    boolean has(Epoch transaction) {
        BitSet committed = epochs.get(transaction.producerId());
        return committed != null && transaction.producerEpoch() >= 0 && committed.get(transaction.producerEpoch());
    }
}
