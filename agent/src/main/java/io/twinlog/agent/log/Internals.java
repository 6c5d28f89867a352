package io.twinlog.agent.log;

import static io.twinlog.agent.broker.Private.field;
import static io.twinlog.agent.broker.Private.method;
import static io.twinlog.agent.broker.Private.run;

import io.twinlog.agent.broker.Broker;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.locks.ReadWriteLock;
import kafka.cluster.Partition;
import kafka.server.AbstractFetcherManager;
import kafka.server.BrokerServer;
import kafka.server.ReplicaAlterLogDirsManager;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.server.replica.Replica;
import org.apache.kafka.storage.internals.epoch.LeaderEpochFileCache;
import org.apache.kafka.storage.internals.log.EpochEntry;
import org.apache.kafka.storage.internals.log.LocalLog;
import org.apache.kafka.storage.internals.log.LogCleaner;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/** The members of Kafka that mirroring needs and that are private, or whose types differ between releases. */
public final class Internals {
    private static final Field LOCK = field(Partition.class, "leaderIsrUpdateLock");
    private static final Field LOG_LOCK = field(UnifiedLog.class, "lock");
    private static final Field LOCAL_LOG = field(UnifiedLog.class, "localLog");
    private static final Field MOVERS_LOCK = field(AbstractFetcherManager.class, "lock");
    private static final Field FOLLOWERS = field(Partition.class, "remoteReplicasMap");
    private static final Method RAISE = method(Partition.class, "maybeIncrementLeaderHW", UnifiedLog.class, long.class);
    private static final Method ASSIGN = method(LeaderEpochFileCache.class, "assign", EpochEntry.class);
    private static final Method WRITE = method(LeaderEpochFileCache.class, "writeIfDirExists");
    private static final Method LOG_MANAGER = method(BrokerServer.class, "logManager");
    private static final Method CLEANER = method(LOG_MANAGER.getReturnType(), "cleaner");
    private static final Method PREFER_DIRECTORY =
            method(LOG_MANAGER.getReturnType(), "maybeUpdatePreferredLogDir", TopicPartition.class, String.class);
    private static final Class<?> ABORT = (Class<?>)
            ((ParameterizedType) method(UnifiedLog.class, "collectAbortedTransactions", long.class, long.class)
                            .getGenericReturnType())
                    .getActualTypeArguments()[0];
    private static final Method FIRST_OFFSET = method(ABORT, "firstOffset");
    private static final Method LAST_OFFSET = method(ABORT, "lastOffset");
    private static final Method PRODUCER_ID = method(ABORT, "producerId");

    private static final Method FIND_UNSTABLE = method(UnifiedLog.class, "maybeIncrementFirstUnstableOffset");
    private static final Method CHECKPOINT_STARTS = method(LOG_MANAGER.getReturnType(), "checkpointLogStartOffsets");

    private static final Method CHECKPOINT_SYNCED = method(LOG_MANAGER.getReturnType(), "checkpointLogRecoveryOffsets");

    private Internals() {}

    public static ReadWriteLock lock(Partition partition) {
        return (ReadWriteLock) run(() -> LOCK.get(partition));
    }

    public static Object lock(UnifiedLog log) {
        return run(() -> LOG_LOCK.get(log));
    }

    static LocalLog local(UnifiedLog log) {
        return (LocalLog) run(() -> LOCAL_LOG.get(log));
    }

    public static Object lock(ReplicaAlterLogDirsManager movers) {
        return run(() -> MOVERS_LOCK.get(movers));
    }

    @SuppressWarnings("unchecked")
    public static Map<Integer, Replica> followers(Partition partition) {
        return (Map<Integer, Replica>) run(() -> FOLLOWERS.get(partition));
    }

    public static void raiseHighWatermark(Partition partition, UnifiedLog log) {
        run(() -> RAISE.invoke(partition, log, System.currentTimeMillis()));
    }

    static void assignEpochInMemory(UnifiedLog log, int leaderEpoch, long start) {
        run(() -> ASSIGN.invoke(log.leaderEpochCache(), new EpochEntry(leaderEpoch, start)));
    }

    public static void writeEpochs(UnifiedLog log) {
        run(() -> WRITE.invoke(log.leaderEpochCache()));
    }

    /** Kafka will make this partition's log in that log directory. */
    static void preferDirectory(Broker broker, TopicPartition partition, String directory) {
        run(() -> PREFER_DIRECTORY.invoke(LOG_MANAGER.invoke(broker.server()), partition, directory));
    }

    /** Where the last finished cleaning of each local log ended. */
    static Map<TopicPartition, Long> cleanerCheckpoints(Broker broker) {
        Object logs = run(() -> LOG_MANAGER.invoke(broker.server()));
        LogCleaner cleaner = (LogCleaner) run(() -> CLEANER.invoke(logs));
        return cleaner == null ? Map.of() : cleaner.cleanerManager().allCleanerCheckpoints();
    }

    static void findUnstableOffset(UnifiedLog log) {
        run(() -> FIND_UNSTABLE.invoke(log));
    }

    /** Writes every log's start to its directory's file, as Kafka does once a minute. */
    static void checkpointLogStarts(Broker broker) {
        run(() -> CHECKPOINT_STARTS.invoke(LOG_MANAGER.invoke(broker.server())));
    }

    /** The same, and how far each is synced. */
    public static void checkpointLogs(Broker broker) {
        checkpointLogStarts(broker);
        run(() -> CHECKPOINT_SYNCED.invoke(LOG_MANAGER.invoke(broker.server())));
    }

    /** The first offset of each transaction that begins below an offset and is aborted from it on, by producer. */
    public static Map<Long, Long> abortedAcross(UnifiedLog log, long offset) {
        if (RemoteTier.isOnlyRemote(log, offset)) {
            return UndoneCommits.abortedAcross(log, offset);
        }
        Map<Long, Long> firstOffsets = new TreeMap<>();
        List<?> aborted = log.collectAbortedTransactions(offset, log.logEndOffset());
        for (Object transaction : aborted) {
            long first = (Long) run(() -> FIRST_OFFSET.invoke(transaction));
            // Kafka lists the aborts of the whole segment, also those that ended before the offset.
            if (first < offset && (Long) run(() -> LAST_OFFSET.invoke(transaction)) >= offset) {
                firstOffsets.put((Long) run(() -> PRODUCER_ID.invoke(transaction)), first);
            }
        }
        return firstOffsets;
    }
}
