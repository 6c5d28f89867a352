package io.twinlog.agent.producers;

import io.twinlog.core.producers.Recent;
import io.twinlog.core.producers.TransactionalId;
import io.twinlog.core.producers.TransactionalId.State;
import io.twinlog.core.report.AbortedTransaction;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Which partitions each producer has committed in since its start, as long as its coordinator's log has had no election. That
 * log then cannot have lost an adding. So an open part of the same epoch elsewhere is a dead instance's: the log had lost its end
 * before the start, and has issued the epoch twice. For one thread.
 */
final class Instances {
    private static final int MAX_PRODUCERS = 4096;
    private static final int MAX_STARTS = 4;

    /** Partitions that share a bit pass for each other. */
    private static final int BITS = 1 << 14;

    private final Recent<Long, Deque<Run>> runs = new Recent<>(MAX_PRODUCERS);

    /** From a start until the next election. */
    private static final class Run {
        final int leaderEpoch;
        final int firstEpoch;
        final BitSet partitions = new BitSet();
        int endEpoch;

        Run(int leaderEpoch, int firstEpoch) {
            this.leaderEpoch = leaderEpoch;
            this.firstEpoch = firstEpoch;
            endEpoch = firstEpoch;
        }

        boolean excludes(AbortedTransaction part) {
            return part.producerEpoch() >= firstEpoch
                    && part.producerEpoch() < endEpoch
                    && !partitions.get(bit(part.topic(), part.partition()));
        }
    }

    /** Takes each record of the log in turn. */
    void note(Entry entry, int leaderEpoch) {
        TransactionalId id = entry.id();
        Deque<Run> known = runs.get(id.producerId());
        Run run = known == null ? null : known.peekLast();
        if (run != null && run.leaderEpoch == leaderEpoch && follows(run, entry)) {
            run.endEpoch = id.producerEpoch();
            entry.partitions().forEach(name -> run.partitions.set(bit(name.topic(), name.partition())));
        } else if (id.state() == State.EMPTY && id.mark() == null) {
            begin(id, known, leaderEpoch);
        }
    }

    /** Each decision and each further start takes the next epoch. A run stops at one that compaction has hidden. */
    private static boolean follows(Run run, Entry entry) {
        TransactionalId id = entry.id();
        boolean raises = id.state() == State.ENDING || id.state() == State.EMPTY;
        return id.mark() == null && raises && id.producerEpoch() == run.endEpoch + 1;
    }

    private void begin(TransactionalId id, @Nullable Deque<Run> known, int leaderEpoch) {
        Deque<Run> all = known == null ? new ArrayDeque<>() : known;
        if (all.size() == MAX_STARTS) {
            all.removeFirst();
        }
        all.addLast(new Run(leaderEpoch, id.producerEpoch()));
        runs.put(id.producerId(), all);
    }

    /** Whether a part is surely not of the transaction that the log has under its epoch. */
    boolean disown(AbortedTransaction part) {
        Deque<Run> known = runs.get(part.producerId());
        return known != null && known.stream().anyMatch(run -> run.excludes(part));
    }

    private static int bit(String topic, int partition) {
        return Math.floorMod(topic.hashCode() * 8191 + partition, BITS);
    }
}
