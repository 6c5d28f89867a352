package io.twinlog.cli.verify;

import io.twinlog.client.Endpoint;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Finds the standby's copies that lack the writer's first records. Those that the writer's retention has expired do not count,
 * since each replica deletes them in its own time.
 *
 * @param cleanups of the writer's topics
 */
record Heads(boolean writesHere, Map<String, Side.Cleanup> cleanups) {
    /** @param sinceMs records before this time are not compared; null for none */
    void check(
            Side writer,
            Endpoint leader,
            List<Comparison> group,
            Map<TopicPartition, Side.Held> written,
            Map<TopicPartition, Side.Held> copied,
            @Nullable Long sinceMs) {
        Map<Side.Cleanup, List<Comparison>> later = group.stream()
                .filter(one -> cleanups.containsKey(one.partition.topic()) && start(copied, one) > start(written, one))
                .collect(Collectors.groupingBy(one -> cleanups.get(one.partition.topic())));
        later.forEach((cleanup, suspects) -> {
            long expiredMs = cleanup.retentionMs() < 0 ? 0 : System.currentTimeMillis() - cleanup.retentionMs();
            // Asked after the standby, which may just have followed a deletion.
            Map<TopicPartition, Side.Held> needed =
                    writer.ranges(leader, suspects, Math.max(expiredMs, Objects.requireNonNullElse(sinceMs, 0L)));
            for (Comparison one : suspects) {
                Side.Held now = needed.get(one.partition);
                if (now != null && Math.max(now.range().start(), now.recent()) < start(copied, one)) {
                    one.lacksHead(
                            Math.max(now.range().start(), now.recent()), start(copied, one), cleanup.retentionBytes());
                }
            }
        });
    }

    private static long start(Map<TopicPartition, Side.Held> logs, Comparison one) {
        return Objects.requireNonNull(logs.get(one.partition)).range().start();
    }
}
