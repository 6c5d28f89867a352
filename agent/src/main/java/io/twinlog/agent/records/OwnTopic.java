package io.twinlog.agent.records;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.controller.ControllerCalls;
import io.twinlog.client.Endpoint;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.call.Address;
import io.twinlog.core.link.Internal;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.image.MetadataImage;
import org.apache.kafka.image.TopicImage;

/** A compacted topic of Twinlog's own, replicated like the cluster's group offsets. Nothing in it expires, and each replica syncs each append. */
final class OwnTopic {
    private static final int MOST_SHARED_BYTES = 128 << 10;

    private final Broker broker;
    private final String name;
    private final int partitions;
    private final List<SharedAppends> shared;
    private final List<AppendFence.Sender> senders;

    OwnTopic(Broker broker, String suffix, int partitions) {
        this.broker = broker;
        this.name = Internal.PREFIX + "_" + suffix;
        this.partitions = partitions;
        senders = Stream.generate(AppendFence.Sender::new).limit(partitions).toList();
        shared = IntStream.range(0, partitions)
                .mapToObj(partition -> new SharedAppends(entries -> append(partition, entries)))
                .toList();
    }

    String name() {
        return name;
    }

    int partitions() {
        return partitions;
    }

    boolean exists() {
        return broker.view().image().topics().getTopic(name) != null;
    }

    /** The address of each partition's leader, on a listener. */
    Map<Integer, String> leaders(String listener) {
        MetadataImage image = broker.view().image();
        TopicImage topic = image.topics().getTopic(name);
        Map<Integer, String> leaders = new HashMap<>();
        if (topic != null) {
            topic.partitions()
                    .forEach((index, partition) -> Optional.ofNullable(
                                    image.cluster().broker(partition.leader))
                            .flatMap(leader -> leader.node(listener))
                            .ifPresent(
                                    node -> leaders.put(index, Endpoint.of(node).toString())));
        }
        return leaders;
    }

    /** Also gives a topic of an earlier release the setting that syncs it. */
    void createIfMissing() {
        if (exists() && isSynced()) {
            return;
        }
        short replicas = broker.server().config().groupCoordinatorConfig().offsetsTopicReplicationFactor();
        Map<String, String> settings = Map.of(
                TopicConfig.CLEANUP_POLICY_CONFIG,
                TopicConfig.CLEANUP_POLICY_COMPACT,
                TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG,
                String.valueOf(Math.min(2, replicas)),
                TopicConfig.UNCLEAN_LEADER_ELECTION_ENABLE_CONFIG,
                "false",
                TopicConfig.COMPRESSION_TYPE_CONFIG,
                "producer",
                TopicConfig.MAX_MESSAGE_BYTES_CONFIG,
                String.valueOf(64 << 20),
                TopicConfig.SEGMENT_BYTES_CONFIG,
                String.valueOf(128 << 20),
                // What it holds may be the only copy, as soon as an append is answered.
                TopicConfig.FLUSH_MESSAGES_INTERVAL_CONFIG,
                "1",
                // Purged records leave the disk within a day.
                TopicConfig.MAX_COMPACTION_LAG_MS_CONFIG,
                String.valueOf(TimeUnit.HOURS.toMillis(12)));
        broker.network()
                .await(
                        Address.CONTROLLER,
                        new ControllerCalls.CreateOwnTopic(name, partitions, replicas, settings),
                        LogCalls.TIMEOUT);
    }

    private boolean isSynced() {
        return broker.view()
                .image()
                .configs()
                .configMapForResource(new ConfigResource(ConfigResource.Type.TOPIC, name))
                .containsKey(TopicConfig.FLUSH_MESSAGES_INTERVAL_CONFIG);
    }

    /** Blocks until the entry is replicated, and returns its offset. */
    long append(int partition, LogCalls.Entry entry) {
        if (entry.bytes() > MOST_SHARED_BYTES) {
            return append(partition, List.of(entry));
        }
        return shared.get(partition).append(entry);
    }

    /** Blocks until the entries are replicated, and returns the offset of the first. */
    long append(int partition, List<LogCalls.Entry> entries) {
        return retrying(() -> {
            var led = LogCalls.led(broker, name, partition);
            return senders.get(partition)
                    .send(
                            led.leaderEpoch,
                            turn -> broker.network()
                                    .await(
                                            new Address.Broker(led.leader),
                                            new LogCalls.AppendLog(name, partition, entries, turn),
                                            LogCalls.TIMEOUT)
                                    .firstOffset());
        });
    }

    /** Rides out a change of leader. */
    static <T> T retrying(Supplier<T> work) {
        return retrying(LogCalls.TIMEOUT, work);
    }

    static <T> T retrying(Duration patience, Supplier<T> work) {
        long deadline = System.nanoTime() + patience.toNanos();
        while (true) {
            try {
                return work.get();
            } catch (NoAnswer e) {
                if (System.nanoTime() - deadline > 0) {
                    throw e;
                }
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(100));
            }
        }
    }
}
