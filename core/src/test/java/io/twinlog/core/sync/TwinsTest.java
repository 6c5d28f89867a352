package io.twinlog.core.sync;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.store.Json;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TwinsTest {
    @Test
    void equalClustersPairOff() {
        TopicSpec topic = striped(100, 48);
        assertThat(new Twins(48, 48).leaders(topic)).isEqualTo(topic.leaders());
    }

    @Test
    void unequalClustersShareEvenlyAndWithFewPeers() {
        for (int writers = 1; writers <= 12; writers++) {
            for (int standbys = 1; standbys <= 12; standbys++) {
                TopicSpec topic = striped(writers * standbys * 50, writers);
                List<Integer> twins = new Twins(writers, standbys).leaders(topic);
                long share = topic.partitions() / standbys;
                assertThat(twins.stream().collect(groupingBy(rank -> rank, counting())))
                        .containsOnlyKeys(IntStream.range(0, standbys).boxed().toList())
                        .allSatisfy((rank, led) -> assertThat(led).isBetween(share * 9 / 10, share * 11 / 10));
                assertThat(IntStream.range(0, topic.partitions())
                                .mapToObj(i -> List.of(topic.leaders().get(i), twins.get(i)))
                                .distinct())
                        .hasSizeLessThan(writers + standbys);
            }
        }
    }

    @Test
    void aTopicFromTheFirstReleaseAsksForNoLeaders() {
        String old = "{\"name\":\"a\",\"id\":\"%s\",\"partitions\":2,\"replication_factor\":3,\"settings\":{}}";
        assertThat(new Twins(3, 3).leaders(Json.read(old.formatted(new UUID(1, 2)), TopicSpec.class)))
                .isEmpty();
    }

    private static TopicSpec striped(int partitions, int brokers) {
        List<Integer> leaders =
                IntStream.range(0, partitions).mapToObj(i -> i % brokers).toList();
        return new TopicSpec("orders", new UUID(partitions, brokers), partitions, 3, Map.of(), leaders);
    }
}
