package io.twinlog.lab.bench;

import io.twinlog.lab.bench.Figures.Resumption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/** Consumer groups that commit once a second, each a fixed time behind the writer's end. */
final class Groups {
    static final int SECONDS = 8;
    private static final List<Integer> SECONDS_BEHIND = List.of(0, 1, 5);

    /** Three of MirrorMaker's checkpoint and sync intervals. */
    private static final Duration SETTLED = Duration.ofSeconds(3);

    private final Site writer;
    private final Site standby;
    private final Map<Integer, Map<TopicPartition, Long>> commits = new TreeMap<>();

    Groups(Site writer, Site standby) {
        this.writer = writer;
        this.standby = standby;
    }

    /** Comes before the mirror starts, so that it knows the groups from the beginning. */
    void create() {
        Map<TopicPartition, Long> ends = writer.ends();
        SECONDS_BEHIND.forEach(behind -> commit(behind, ends));
    }

    void follow() {
        List<Map<TopicPartition, Long>> ends = new ArrayList<>();
        long startNanos = System.nanoTime();
        for (int second = 0; second <= SECONDS; second++) {
            Threads.sleepUntil(startNanos + TimeUnit.SECONDS.toNanos(second));
            ends.add(writer.ends());
            for (int behind : SECONDS_BEHIND) {
                commit(behind, ends.get(Math.max(0, second - behind)));
            }
        }
    }

    /** Waits until the standby's offsets stand still, which is each mirror's best case. */
    void awaitSettled() {
        List<Resumption> before;
        do {
            before = resumptions();
            Threads.sleep(SETTLED);
        } while (!before.equals(resumptions()));
    }

    /** The copies have been checked to have the same offsets, so these can be subtracted. */
    List<Resumption> resumptions() {
        List<Resumption> resumptions = new ArrayList<>();
        commits.forEach((behind, offsets) -> {
            Map<TopicPartition, OffsetAndMetadata> there = standby.committed(name(behind));
            long reread = 0;
            long skipped = 0;
            for (Map.Entry<TopicPartition, Long> commit : offsets.entrySet()) {
                OffsetAndMetadata resumed = there.get(commit.getKey());
                long back = commit.getValue() - (resumed == null ? 0 : resumed.offset());
                reread += Math.max(0, back);
                skipped += Math.max(0, -back);
            }
            resumptions.add(new Resumption(behind, reread, skipped));
        });
        return resumptions;
    }

    private void commit(int behind, Map<TopicPartition, Long> offsets) {
        writer.commit(name(behind), offsets);
        commits.put(behind, offsets);
    }

    private static String name(int behind) {
        return "bench-behind-" + behind;
    }
}
