package io.twinlog.agent.log;

import io.twinlog.agent.broker.Private;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import kafka.server.AbstractFetcherThread;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.server.log.remote.storage.RemoteLogManager;
import org.apache.kafka.server.log.remote.storage.RemoteLogSegmentMetadata;
import org.apache.kafka.storage.internals.epoch.LeaderEpochFileCache;
import org.apache.kafka.storage.internals.log.EpochEntry;
import org.apache.kafka.storage.internals.log.LocalLog;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import scala.jdk.javaapi.CollectionConverters;

/** The private members of Kafka that tiered logs need. */
public final class TierInternals {
    private static final Field LOCAL_LOG = Private.field(UnifiedLog.class, "localLog");
    private static final Field UPLOADED = Private.field(UnifiedLog.class, "highestOffsetInRemoteStorage");
    private static final Field FILED = Private.field(LeaderEpochFileCache.class, "epochs");
    private static final Field FILING = Private.field(LeaderEpochFileCache.class, "lock");
    private static final Method POSITION = Private.method(
            RemoteLogManager.class, "lookupPositionForOffset", RemoteLogSegmentMetadata.class, long.class);
    private static final Method EPOCHS = Private.method(RemoteLogManager.class, "epochEntriesAsByteBuffer", List.class);
    private static final Method DELAY =
            Private.method(AbstractFetcherThread.class, "delayPartitions", scala.collection.Iterable.class, long.class);

    private TierInternals() {}

    public static LocalLog localLog(UnifiedLog log) {
        return Private.get(LOCAL_LOG, log, LocalLog.class);
    }

    /** Where the first local segment begins. */
    public static long firstBase(UnifiedLog log) {
        return localLog(log).segments().firstSegmentBaseOffset().orElse(log.logEndOffset());
    }

    /** Kafka only ever raises it. */
    public static void setLastUploaded(UnifiedLog log, long offset) {
        Private.run(() -> {
            UPLOADED.setLong(log, offset);
            return offset;
        });
    }

    static int position(RemoteLogManager manager, RemoteLogSegmentMetadata segment, long offset) {
        return (Integer) Private.run(() -> POSITION.invoke(manager, segment, offset));
    }

    /** A log's epochs below an offset, as they are stored beside a segment. */
    public static ByteBuffer epochsBelow(UnifiedLog log, long offset) {
        return (ByteBuffer)
                Private.run(() -> EPOCHS.invoke(null, log.leaderEpochCache().epochEntriesInRange(-1, offset)));
    }

    /** Adds those of these epochs that lie between a log's start and its own. Kafka can only append, and none may be missing meanwhile. */
    @SuppressWarnings("unchecked")
    public static void prependEpochs(UnifiedLog log, List<EpochEntry> epochs) {
        LeaderEpochFileCache cache = log.leaderEpochCache();
        Lock lock = Private.get(FILING, cache, ReadWriteLock.class).writeLock();
        lock.lock();
        try {
            TreeMap<Integer, EpochEntry> filed = Private.get(FILED, cache, TreeMap.class);
            cache.earliestEntry()
                    .ifPresent(first -> epochs.stream()
                            .filter(era -> era.startOffset() < first.startOffset() && era.epoch() <= first.epoch())
                            .forEach(era -> filed.put(era.epoch(), era)));
            cache.truncateFromStartAsyncFlush(log.logStartOffset());
        } finally {
            lock.unlock();
        }
        Internals.writeEpochs(log);
    }

    public static void delay(AbstractFetcherThread fetcher, TopicPartition name, Duration pause) {
        Private.run(() -> DELAY.invoke(fetcher, CollectionConverters.asScala(List.of(name)), pause.toMillis()));
    }
}
