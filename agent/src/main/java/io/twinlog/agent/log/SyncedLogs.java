package io.twinlog.agent.log;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.metadata.BrokerState;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/** Puts local replicas on their disks. Kafka leaves that to the kernel, so a loss of power takes their last seconds. */
public final class SyncedLogs {
    /** A file system commits the syncs that overlap together. */
    private static final int AT_ONCE = 64;

    private SyncedLogs() {}

    /** Led or not. */
    public static Stream<UnifiedLog> replicas(Broker broker, Stream<String> topics) {
        LinkView view = broker.view();
        return named(
                broker,
                topics.flatMap(topic ->
                        view.partitions(topic).keySet().stream().map(index -> new TopicPartition(topic, index))));
    }

    public static Stream<UnifiedLog> named(Broker broker, Stream<TopicPartition> names) {
        return names.flatMap(name -> Logs.partition(broker, name).stream())
                .flatMap(partition -> scala.jdk.javaapi.OptionConverters.toJava(partition.log()).stream());
    }

    /** Blocks. */
    public static void sync(Broker broker, Stream<UnifiedLog> logs) {
        flush(broker, logs);
        requireRunning(broker);
        Internals.checkpointLogs(broker);
    }

    /** Blocks. Leaves it to Kafka's next checkpoint to note that they are synced. */
    public static void flush(Broker broker, Stream<UnifiedLog> logs) {
        List<UnifiedLog> unsynced =
                logs.filter(log -> log.recoveryPoint() < log.logEndOffset()).toList();
        Futures.await(Futures.all(IntStream.range(0, Math.min(AT_ONCE, unsynced.size()))
                .mapToObj(first -> CompletableFuture.runAsync(
                        () -> {
                            for (int i = first; i < unsynced.size(); i += AT_ONCE) {
                                requireRunning(broker);
                                unsynced.get(i).flush(false);
                            }
                        },
                        broker.threads().workers()))
                .toList()));
    }

    /** Kafka would take the sync of a log that it has closed for a failure of the disk. */
    private static void requireRunning(Broker broker) {
        if (broker.server().brokerState() == BrokerState.SHUTTING_DOWN) {
            throw new NoAnswer("broker " + broker.brokerId() + " is stopping");
        }
    }
}
