package io.twinlog.agent.mirror;

import static io.twinlog.agent.broker.TestBroker.PARTITION;
import static io.twinlog.agent.broker.TestBroker.TOPIC_ID;
import static io.twinlog.agent.broker.TestBroker.set;

import io.twinlog.agent.broker.Private;
import io.twinlog.agent.broker.TestBroker;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.internals.Plugin;
import org.apache.kafka.server.log.remote.quota.RLMQuotaManager;
import org.apache.kafka.server.log.remote.storage.RemoteLogManager;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.apache.kafka.storage.log.metrics.BrokerTopicStats;

/** Kafka's own manager of one broker's remote log, whose tasks are run by hand. It has no threads, quotas or cache of indexes. */
final class SimRemoteLogs {
    static final TopicIdPartition NAME = new TopicIdPartition(TOPIC_ID, PARTITION);

    final RemoteLogManager manager = TestBroker.blank(RemoteLogManager.class);

    /** Whether it has read the remote metadata since its start. */
    boolean loaded;

    SimStore store;

    private boolean leads;
    private List<Runnable> tasks = List.of();

    SimRemoteLogs(Supplier<UnifiedLog> log) {
        ReentrantLock lock = new ReentrantLock();
        Function<TopicPartition, Optional<UnifiedLog>> find = name -> Optional.of(log.get());
        BiConsumer<TopicPartition, Long> raise = (name, start) -> log.get().updateLogStartOffsetFromRemoteTier(start);
        Map.of(
                        "time",
                        SimEdges.TIME,
                        "fetchLog",
                        find,
                        "updateRemoteLogStartOffset",
                        raise,
                        "brokerTopicStats",
                        new BrokerTopicStats(true),
                        "copyQuotaManagerLock",
                        lock,
                        "copyQuotaManagerLockCondition",
                        lock.newCondition(),
                        "rlmCopyQuotaManager",
                        TestBroker.blank(RLMQuotaManager.class),
                        "segmentIdsBeingCopied",
                        ConcurrentHashMap.newKeySet(),
                        "topicIdByPartitionMap",
                        new ConcurrentHashMap<>(Map.of(PARTITION, TOPIC_ID)))
                .forEach((field, value) -> set(manager, field, value));
    }

    void start(SimStore own) {
        store = own;
        loaded = false;
        tasks = List.of();
        set(manager, "remoteStorageManagerPlugin", Plugin.wrapInstance(own, null, ""));
        set(manager, "remoteLogMetadataManagerPlugin", Plugin.wrapInstance(own.metadata(() -> loaded), null, ""));
    }

    /** As in Kafka, a leader's tasks outlast a new epoch. */
    void become(boolean leader) {
        if (tasks.isEmpty() || leads != leader) {
            tasks = leader
                    ? List.of(task("RLMExpirationTask"), task("RLMCopyTask", 128))
                    : List.of(task("RLMFollowerTask"));
        }
        leads = leader;
    }

    void runTasks() {
        tasks.forEach(Runnable::run);
    }

    /** A leader's uploads, or a follower's count of them. */
    void upload() {
        tasks.get(tasks.size() - 1).run();
    }

    private Runnable task(String name, Object... more) {
        return (Runnable) Private.run(() -> {
            var made =
                    Class.forName(RemoteLogManager.class.getName() + "$" + name).getDeclaredConstructors()[0];
            made.setAccessible(true);
            return more.length == 0 ? made.newInstance(manager, NAME) : made.newInstance(manager, NAME, more[0]);
        });
    }
}
