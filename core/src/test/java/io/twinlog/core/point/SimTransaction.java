package io.twinlog.core.point;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** One transaction, with what the checks need to know of it. */
final class SimTransaction {
    /** Stands in for the transaction of a record that has none. */
    static final SimTransaction NONE = new SimTransaction(-1, false, List.of(), List.of(), Map.of());

    final int producer;
    final boolean commit;
    final List<SimLog> partitions;
    /** Transactions whose output it read. */
    final List<SimTransaction> reads;
    /** The offsets that it commits. */
    final Map<SimLog, Integer> inputs;

    private final Map<SimLog, Integer> inputEpochs = new HashMap<>();

    /** The last record that it read of each input. */
    final Map<SimLog, SimLog.Entry> lastRead = new HashMap<>();

    boolean written;
    /** Whether the writer's own unclean election took a part of it. */
    boolean damaged;

    SimTransaction(
            int producer,
            boolean commit,
            List<SimLog> partitions,
            List<SimTransaction> reads,
            Map<SimLog, Integer> inputs) {
        this.producer = producer;
        this.commit = commit;
        this.partitions = partitions;
        this.reads = reads;
        this.inputs = inputs;
        inputs.forEach((log, offset) -> inputEpochs.put(log, log.markAt(offset).leaderEpoch()));
        inputs.forEach((log, offset) -> lastRead.put(log, offset == 0 ? null : log.entries.get(offset - 1)));
    }

    void omitEpochs() {
        inputEpochs.clear();
    }

    List<PointCalls.Input> committedOffsets() {
        return inputs.entrySet().stream()
                .map(read -> new PointCalls.Input(
                        0,
                        producer,
                        read.getKey().topic,
                        read.getKey().id.index(),
                        read.getValue(),
                        inputEpochs.getOrDefault(read.getKey(), -1)))
                .sorted(Comparator.comparing(PointCalls.Input::topic))
                .toList();
    }

    String id() {
        return "producer-" + producer;
    }
}
