package io.twinlog.cli.quarantine;

import io.twinlog.core.call.Quarantined;
import io.twinlog.core.call.Quarantined.Saved;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * Each replica saves its own tail, which may share batches with another's or with the suffix. This gives each such batch to
 * the first range that is read. For one thread.
 */
final class Overlaps {
    private final Map<Log, List<Saved>> tails;
    private final Map<Batch, String> owners = new HashMap<>();

    private record Log(UUID topic, int partition, int generation) {
        static Log of(Saved saved) {
            return new Log(saved.topicId(), saved.range().partition(), saved.generation());
        }
    }

    private record Batch(Log log, long offset, int leaderEpoch, long checksum) {}

    Overlaps(List<Saved> ranges) {
        tails = ranges.stream()
                .filter(saved -> Quarantined.Transactions.OF_A_TAIL.equals(saved.transactions()))
                .collect(Collectors.groupingBy(Log::of));
    }

    boolean mayShare(Saved saved) {
        return tails.containsKey(Log.of(saved));
    }

    boolean owns(Saved saved, RecordBatch batch) {
        Log log = Log.of(saved);
        boolean inTail = tails.getOrDefault(log, List.of()).stream()
                .map(Saved::range)
                .anyMatch(tail -> batch.nextOffset() > tail.suffixStart() && batch.baseOffset() < tail.suffixEnd());
        return !inTail
                || owners.computeIfAbsent(
                                new Batch(log, batch.baseOffset(), batch.partitionLeaderEpoch(), batch.checksum()),
                                first -> saved.id())
                        .equals(saved.id());
    }
}
