package io.twinlog.agent.log;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Shadow;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.image.TopicImage;
import org.apache.kafka.metadata.BrokerState;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/** Puts local replicas on their disks. Kafka leaves that to the kernel, so a loss of power takes their last seconds. */
public final class SyncedLogs {
    /** A file system commits the syncs that overlap together. */
    public static final int AT_ONCE = 64;

    private SyncedLogs() {}

    /** Led or not. */
    public static Stream<UnifiedLog> replicas(Broker broker, Stream<String> topics) {
        LinkView view = broker.view();
        return named(
                broker,
                topics.flatMap(topic ->
                        view.partitions(topic).keySet().stream().map(index -> new TopicPartition(topic, index))));
    }

    public static Stream<UnifiedLog> ofTopics(Broker broker, LinkView view, Link link) {
        return replicas(broker, view.topics(link).stream().map(TopicImage::name));
    }

    /** The coordinators' own logs, and their shadows. */
    public static Stream<UnifiedLog> ofCoordinators(Broker broker, Link link) {
        return replicas(
                broker,
                Stream.of(Shadow.values())
                        .flatMap(shadow -> Stream.of(shadow.sourceTopic(), shadow.topic(link.spec()))));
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
        each(broker, logs.filter(SyncedLogs::isUnsynced).toList(), AT_ONCE, log -> log.flush(false));
    }

    /** The same for logs that clients are writing, and waiting for. */
    public static void flushQuickly(Broker broker, Stream<UnifiedLog> logs) {
        List<QuickSync> syncs = logs.filter(SyncedLogs::isUnsynced)
                .map(log -> new QuickSync(log, broker.server().logDirFailureChannel()))
                .toList();
        each(broker, syncs.stream().flatMap(sync -> sync.parts().stream()).toList(), AT_ONCE, QuickSync.Part::run);
        requireRunning(broker);
        syncs.forEach(QuickSync::finish);
    }

    /** As far as Kafka knows. */
    static boolean isUnsynced(UnifiedLog log) {
        return log.recoveryPoint() < log.logEndOffset();
    }

    /** Blocks until a sync of each log has ended. */
    public static <L> void each(Broker broker, List<L> logs, int atOnce, Consumer<L> sync) {
        Futures.await(Futures.all(IntStream.range(0, Math.min(atOnce, logs.size()))
                .mapToObj(first -> CompletableFuture.runAsync(
                        () -> {
                            for (int i = first; i < logs.size(); i += atOnce) {
                                requireRunning(broker);
                                sync.accept(logs.get(i));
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
