package io.twinlog.agent.tiered;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.broker.Private;
import io.twinlog.agent.log.Internals;
import io.twinlog.agent.log.RemoteTier;
import io.twinlog.agent.log.Scratch;
import io.twinlog.agent.log.TierInternals;
import io.twinlog.agent.log.UnknownProducers;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Field;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.errors.KafkaStorageException;
import org.apache.kafka.common.errors.NotLeaderOrFollowerException;
import org.apache.kafka.common.internals.Plugin;
import org.apache.kafka.server.common.OffsetAndEpoch;
import org.apache.kafka.server.log.remote.storage.RemoteLogMetadataManager;
import org.apache.kafka.storage.internals.log.FetchDataInfo;
import org.apache.kafka.storage.internals.log.RemoteStorageFetchInfo;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.jspecify.annotations.Nullable;

/** What the advice in tiered storage calls. A log that was never linked behaves as in stock Kafka. */
public final class TierHooks {
    private static final Field PLUGGED = Private.field(Plugin.class, "instance");

    static volatile @Nullable Tiers tiers;

    private TierHooks() {}

    private static Optional<Tiers> tending(UnifiedLog log) {
        return Optional.ofNullable(tiers).filter(running -> running.tends(log));
    }

    private static Optional<Tiers.Tended> tended(TopicIdPartition name) {
        return Optional.ofNullable(tiers).flatMap(running -> running.tended(name));
    }

    private static LinkView view() {
        return Objects.requireNonNull(Broker.running()).view();
    }

    /** Once Kafka has set the plug-in up, so that its metrics keep their names. */
    public static void plugged(Plugin<RemoteLogMetadataManager> plugin) {
        Private.run(() -> {
            PLUGGED.set(plugin, new SegmentView(plugin.get(), new Families(TierHooks::view), TierHooks::tended));
            return plugin;
        });
    }

    public static void loaded(UnifiedLog log) throws IOException {
        Tiers running = tiers;
        if (running != null && log.remoteLogEnabled()) {
            Scratch.clear(log);
            if (UnknownProducers.load(log)) {
                DeepTruncations.restartIfWithoutEpochs(log);
                running.mendSoon(log);
            }
        }
    }

    public static void beforeAppend(UnifiedLog log) {
        if (UnknownProducers.include(log)) {
            throw new NotLeaderOrFollowerException(
                    log.topicPartition() + " has yet to read its producers from the remote store");
        }
    }

    /** Returns whether {@link #afterChange} must follow. */
    public static boolean beforeChange(UnifiedLog log) {
        Optional<Tiers> running = tending(log);
        running.ifPresent(found -> found.state(log).truncationBegins());
        return running.isPresent();
    }

    public static void afterChange(UnifiedLog log) {
        Tiers running = Objects.requireNonNull(tiers);
        synchronized (Internals.lock(log)) {
            TierInternals.setLastUploaded(log, -1);
        }
        running.state(log).truncationEnds();
        if (!log.isFuture()) {
            running.mendSoon(log);
        }
    }

    /** Returns whether the log has been truncated. */
    public static boolean truncate(UnifiedLog log, long offset) {
        try {
            return tending(log).isPresent() && DeepTruncations.truncate(log, offset);
        } catch (IOException e) {
            throw new KafkaStorageException("Could not truncate " + log.topicPartition(), e);
        }
    }

    /** @param start below the offset if a new follower leaves the rest to the store */
    public static void beforeEmptying(UnifiedLog log, long offset, Optional<Long> start) throws IOException {
        if (start.orElse(offset) < offset && tending(log).isPresent()) {
            UnknownProducers.add(log);
        }
    }

    public static void afterEmptying(UnifiedLog log) throws IOException {
        if (log.isEmpty()) {
            UnknownProducers.remove(log);
        }
    }

    /** Kafka deletes the producer snapshot that it has just fetched, with the empty one of the same name. So it is fetched again. */
    public static void afterJoining(UnifiedLog log) {
        try {
            DeepTruncations.restartIfWithoutEpochs(log);
        } finally {
            afterChange(log);
        }
        if (UnknownProducers.include(log)) {
            Objects.requireNonNull(tiers).mendOrRetry(log);
        }
    }

    /** Returns what the task may remember as uploaded. */
    public static Optional<OffsetAndEpoch> beforeUploads(UnifiedLog log, Optional<OffsetAndEpoch> remembered) {
        Tiers running = tending(log).orElse(null);
        if (running == null) {
            return remembered;
        }
        Uploads.begin(log, running.state(log));
        return remembered.filter(last -> last.offset() == log.highestOffsetInRemoteStorage());
    }

    public static void afterUploads() {
        Uploads.end();
    }

    /** Null leaves it to Kafka. */
    public static @Nullable OffsetAndEpoch lastUploaded(UnifiedLog log) {
        Tiers running = tending(log).orElse(null);
        if (running == null) {
            return null;
        }
        // Kafka's followers ask this at intervals.
        if (EarliestEpochs.areMissing(log)) {
            running.mendSoon(log);
        }
        long last = Uploads.recount(RemoteTier.of(log));
        return new OffsetAndEpoch(
                last, log.leaderEpochCache().epochForOffset(last).orElse(-1));
    }

    /** Returns whether Kafka must not take the offset for uploaded on its own word. */
    public static boolean noteUploaded(UnifiedLog log, long offset) {
        return offset == log.highestOffsetInRemoteStorage() ? tending(log).isPresent() : lastUploaded(log) != null;
    }

    public static long logStart(UnifiedLog log, long stock) {
        if (tending(log).isEmpty()) {
            return stock;
        }
        long start = RemoteStarts.find(RemoteTier.of(log));
        // A crash takes the high watermark back too, and Kafka starts no log above that.
        synchronized (Internals.lock(log)) {
            try {
                if (log.highWatermark() < start && !Uploads.isSpoilt()) {
                    log.updateHighWatermark(start);
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        return Uploads.isSpoilt() ? 0 : start;
    }

    /** Kafka's leader looks for expired segments at intervals. Returns whether it must delete none now. */
    public static boolean beforeExpiry(TopicIdPartition name) {
        UnifiedLog log = tended(name).map(found -> found.tier().log()).orElse(null);
        Tiers running = tiers;
        if (log == null || running == null) {
            return false;
        }
        running.mendSoon(log);
        return !running.mayDelete(log);
    }

    public static boolean followsRetention(TopicIdPartition name) {
        return tended(name)
                .map(found ->
                        Objects.requireNonNull(tiers).mayExpire(found.tier().log()))
                .orElse(true);
    }

    public static @Nullable BooleanSupplier beforeRead(RemoteStorageFetchInfo fetch) {
        return tended(fetch.topicIdPartition())
                .map(found -> found.state().untruncated())
                .orElse(null);
    }

    public static FetchDataInfo afterRead(
            RemoteStorageFetchInfo fetch, FetchDataInfo read, @Nullable BooleanSupplier untruncated)
            throws IOException {
        Tiers.Tended own = tended(fetch.topicIdPartition()).orElse(null);
        return own == null || untruncated == null
                ? read
                : RemoteAnswers.bound(own.tier().log(), fetch.fetchIsolation(), read, untruncated);
    }
}
