package io.twinlog.core.point;

import java.util.List;

/** One transaction, with what the checks need to know of it. */
final class SimTransaction {
    /** Stands in for the transaction of a record that has none. */
    static final SimTransaction NONE = new SimTransaction(-1, false, List.of(), List.of(), 0);

    final int producer;
    final boolean commit;
    final List<SimLog> partitions;
    /** Transactions whose output it read. */
    final List<SimTransaction> reads;
    /** The offset that it commits for the plain input topic; 0 for none. */
    final int inputOffset;

    boolean written;
    /** Whether the writer's own unclean election took a part of it. */
    boolean damaged;

    SimTransaction(int producer, boolean commit, List<SimLog> partitions, List<SimTransaction> reads, int inputOffset) {
        this.producer = producer;
        this.commit = commit;
        this.partitions = partitions;
        this.reads = reads;
        this.inputOffset = inputOffset;
    }

    String id() {
        return "producer-" + producer;
    }
}
