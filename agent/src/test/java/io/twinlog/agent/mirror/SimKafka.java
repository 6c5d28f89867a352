package io.twinlog.agent.mirror;

import static io.twinlog.agent.broker.TestBroker.PARTITION;

import io.twinlog.agent.broker.Private;
import io.twinlog.agent.broker.TestBroker;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.ScheduledFuture;
import java.util.random.RandomGenerator;
import kafka.cluster.Partition;
import kafka.server.KafkaConfig;
import kafka.server.ReplicaManager;
import kafka.server.builders.LogManagerBuilder;
import kafka.server.builders.ReplicaManagerBuilder;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.metadata.KRaftMetadataCache;
import org.apache.kafka.server.common.KRaftVersion;
import org.apache.kafka.server.partition.AlterPartitionManager;
import org.apache.kafka.server.quota.QuotaFactory;
import org.apache.kafka.server.util.Scheduler;
import org.apache.kafka.storage.internals.checkpoint.OffsetCheckpointFile;
import org.apache.kafka.storage.internals.log.Cleaner;
import org.apache.kafka.storage.internals.log.CleanerConfig;
import org.apache.kafka.storage.internals.log.LogCleaner;
import org.apache.kafka.storage.internals.log.LogConfig;
import org.apache.kafka.storage.internals.log.LogDirFailureChannel;
import org.apache.kafka.storage.internals.log.LogManager;
import org.apache.kafka.storage.internals.log.LogSegment;
import org.apache.kafka.storage.internals.log.LogToClean;
import org.apache.kafka.storage.internals.log.PreCleanStats;
import org.apache.kafka.storage.internals.log.SkimpyOffsetMap;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.apache.kafka.storage.internals.utils.Throttler;
import org.apache.kafka.storage.log.metrics.BrokerTopicStats;

/** Kafka's own replica manager, log manager and cleaner over one folder. It serves one schedule after another. */
final class SimKafka {
    private static final int OFFSET_MAP_ENTRY_BYTES = 24;

    final KafkaConfig config;
    final ReplicaManager replicas;
    final LogManager logs;
    final SimRemoteLogs remote = new SimRemoteLogs(this::log);
    final QuotaFactory.QuotaManagers quotas;

    private final Path folder;
    private final LogCleaner cleaner;
    /** Flushes and deletions that Kafka has yet to do. A crash drops them. */
    private final Queue<Runnable> background = new ArrayDeque<>();

    private long checkpointedWatermark;

    SimKafka(int id, Path folder) throws IOException {
        this.folder = folder;
        List<File> directories = List.of(Files.createDirectories(folder).toFile());
        config = new KafkaConfig(Map.of(
                "process.roles", "broker",
                "node.id", String.valueOf(id),
                "controller.listener.names", "CONTROLLER",
                "controller.quorum.voters", "0@localhost:0",
                "replica.fetch.backoff.ms", "0",
                "log.dirs", folder.toString()));
        LogDirFailureChannel failures = new LogDirFailureChannel(1);
        Scheduler scheduler = scheduler();
        logs = new LogManagerBuilder()
                .setLogDirs(directories)
                .setConfigRepository(resource -> new Properties())
                .setInitialDefaultConfig(new LogConfig(Map.of()))
                .setCleanerConfig(new CleanerConfig(false))
                .setScheduler(scheduler)
                .setRemoteStorageSystemEnable(true)
                .setTime(SimEdges.TIME)
                .setBrokerTopicStats(new BrokerTopicStats())
                .setLogDirFailureChannel(failures)
                .build();
        logs.producerStateManagerConfig().setProducerIdExpirationMs((int) SimWorld.HOUR_MILLIS);
        cleaner = new LogCleaner(new CleanerConfig(true), directories, currentLogs(), failures, SimEdges.TIME);
        TestBroker.set(logs, "cleaner", cleaner);
        Metrics metrics = new Metrics();
        quotas = QuotaFactory.instantiate(config, metrics, Time.SYSTEM, "", "broker");
        replicas = new ReplicaManagerBuilder()
                .setConfig(config)
                .setMetrics(metrics)
                .setBrokerTopicStats(new BrokerTopicStats(true))
                .setTime(SimEdges.TIME)
                .setScheduler(scheduler)
                .setLogManager(logs)
                .setQuotaManagers(quotas)
                .setMetadataCache(new KRaftMetadataCache(id, () -> KRaftVersion.KRAFT_VERSION_0))
                .setLogDirFailureChannel(failures)
                .setAlterPartitionManager(proxy(AlterPartitionManager.class, (name, all) -> new CompletableFuture<>()))
                .build();
        TestBroker.set(replicas, "remoteLogManager", scala.Option.apply(remote.manager));
    }

    interface Answers {
        Object to(String method, Object[] arguments) throws Exception;
    }

    static <T> T proxy(Class<T> type, Answers answers) {
        return type.cast(Proxy.newProxyInstance(
                SimKafka.class.getClassLoader(),
                new Class<?>[] {type},
                (self, method, arguments) -> answers.to(method.getName(), arguments)));
    }

    private Scheduler scheduler() {
        return proxy(Scheduler.class, (method, arguments) -> {
            if (method.equals("scheduleOnce") || (method.equals("schedule") && (long) arguments[3] <= 0)) {
                background.add((Runnable) arguments[1]);
            }
            return proxy(ScheduledFuture.class, (any, unused) -> true);
        });
    }

    @SuppressWarnings("unchecked")
    private ConcurrentMap<TopicPartition, UnifiedLog> currentLogs() {
        return (ConcurrentMap<TopicPartition, UnifiedLog>)
                Private.run(() -> Private.field(LogManager.class, "currentLogs").get(logs));
    }

    UnifiedLog log() {
        return logs.getLog(PARTITION).orElseThrow();
    }

    long checkpointedWatermark() {
        return checkpointedWatermark;
    }

    /** Recovers the log as after a crash. */
    Partition open(LogConfig topic) throws IOException {
        UnifiedLog log = logs.loadLog(
                Files.createDirectories(folder.resolve(PARTITION.toString())).toFile(),
                false,
                checkpoint(LogManager.RECOVERY_POINT_CHECKPOINT_FILE),
                checkpoint(LogManager.LOG_START_OFFSET_CHECKPOINT_FILE),
                topic,
                Map.of(),
                new ConcurrentHashMap<>(),
                any -> false);
        log.assignTopicId(TestBroker.TOPIC_ID);
        SimLedger.STORES.put(log.parentDir(), remote.store);
        // What recovery leaves to the background is done long before a broker serves.
        flush();
        return replicas.createPartition(PARTITION);
    }

    private Map<TopicPartition, Long> checkpoint(String name) throws IOException {
        return new OffsetCheckpointFile(folder.resolve(name).toFile(), null).read();
    }

    /** Returns whether the log lost bytes, which takes a loss of power. */
    boolean crash(Optional<RandomGenerator> powerLoss) throws IOException {
        UnifiedLog log = currentLogs().remove(PARTITION);
        LogSegment last = log.activeSegment();
        int size = last.size();
        int kept = powerLoss.isPresent() && log.recoveryPoint() <= last.baseOffset()
                ? Math.max(
                        powerLoss.get().nextInt(size + 1),
                        SimDisk.syncedBytes(last.log().file()))
                : size;
        replicas.allPartitions().remove(PARTITION);
        replicas.replicaFetcherManager().fetcherThreadMap().clear();
        background.clear();
        log.closeQuietly();
        try (RandomAccessFile file = new RandomAccessFile(last.log().file(), "rw")) {
            file.setLength(kept);
        }
        return kept < size;
    }

    void wipe() throws IOException {
        checkpointedWatermark = 0;
        Utils.delete(folder.resolve(PARTITION.toString()).toFile());
        for (Path file : files()) {
            Files.delete(file);
        }
        // Kafka made this one at its start, and only reads it.
        Files.createFile(folder.resolve("cleaner-offset-checkpoint"));
    }

    Map<Path, byte[]> backup() throws IOException {
        Map<Path, byte[]> image = new HashMap<>();
        for (Path file : files()) {
            image.put(file, Files.readAllBytes(file));
        }
        return image;
    }

    void restore(Map<Path, byte[]> image) throws IOException {
        wipe();
        for (Map.Entry<Path, byte[]> file : image.entrySet()) {
            Files.createDirectories(file.getKey().getParent());
            Files.write(file.getKey(), file.getValue());
        }
    }

    private List<Path> files() {
        return SimDisk.files(folder.toFile()).toList();
    }

    void flush() {
        for (Runnable task = background.poll(); task != null; task = background.poll()) {
            task.run();
        }
    }

    void checkpoint() {
        logs.checkpointLogRecoveryOffsets();
        logs.checkpointLogStartOffsets();
        checkpointedWatermark = log().highWatermark();
    }

    /**
     * @param keys how many the cleaner can hold; with few, it stops inside a segment
     * @param finish whether it gets to write its checkpoint
     */
    void compact(int keys, boolean finish) throws Exception {
        var manager = cleaner.cleanerManager();
        Optional<LogToClean> job = manager.grabFilthiestCompactedLog(SimEdges.TIME, new PreCleanStats());
        if (job.isEmpty()) {
            return;
        }
        try {
            Throttler unlimited = new Throttler(Double.MAX_VALUE, Long.MAX_VALUE, "sim", "bytes", SimEdges.TIME);
            var offsets = new SkimpyOffsetMap(keys * OFFSET_MAP_ENTRY_BYTES);
            long end = new Cleaner(0, offsets, 4096, 65536, 0.9, unlimited, SimEdges.TIME, any -> {})
                    .clean(job.get())
                    .getKey();
            if (finish) {
                manager.updateCheckpoints(folder.toFile(), Optional.of(Map.entry(PARTITION, end)), Optional.empty());
            }
        } finally {
            manager.doneDeleting(List.of(PARTITION));
        }
    }
}
