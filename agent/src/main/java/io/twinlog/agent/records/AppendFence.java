package io.twinlog.agent.records;

import io.twinlog.core.NoAnswer;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;

/**
 * Keeps an append that its sender gave up from landing after the retry. Compaction would keep the late copy, and remove
 * the one whose offset the sender was told.
 */
final class AppendFence {
    private final Map<UUID, Long> latest = new HashMap<>();

    /** @param failures how often the sender had given up before */
    record Turn(UUID sender, long failures, int leaderEpoch) {}

    /** One broker's appends to one partition. */
    static final class Sender {
        private final UUID id = UUID.randomUUID();
        private final AtomicLong failures = new AtomicLong();

        <T> T send(int leaderEpoch, Function<Turn, T> append) {
            Turn turn = new Turn(id, failures.get(), leaderEpoch);
            try {
                return append.apply(turn);
            } catch (RuntimeException e) {
                // Those that fail together count once, or they would fence each other's retries.
                failures.compareAndSet(turn.failures(), turn.failures() + 1);
                throw e;
            }
        }
    }

    /**
     * On the leader, for one thread at a time, in the order of the appends. The retry of an append for an earlier leader epoch may have
     * gone to another broker.
     */
    void admit(Turn turn, int leaderEpoch) {
        if (turn.leaderEpoch() < leaderEpoch || turn.failures() < latest.getOrDefault(turn.sender(), 0L)) {
            throw new NoAnswer("the append may have been overtaken by its retry");
        }
        latest.put(turn.sender(), turn.failures());
    }
}
