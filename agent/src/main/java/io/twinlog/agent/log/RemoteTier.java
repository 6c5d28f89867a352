package io.twinlog.agent.log;

import io.twinlog.agent.Agent;
import io.twinlog.agent.broker.Broker;
import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.mirror.Lineage;
import io.twinlog.core.mirror.RemoteCover;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.record.internal.Records;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.server.log.remote.storage.RemoteLogManager;
import org.apache.kafka.server.log.remote.storage.RemoteLogSegmentMetadata;
import org.apache.kafka.server.log.remote.storage.RemoteLogSegmentState;
import org.apache.kafka.server.log.remote.storage.RemoteStorageException;
import org.apache.kafka.server.log.remote.storage.RemoteStorageManager;
import org.apache.kafka.server.storage.log.FetchIsolation;
import org.apache.kafka.storage.internals.log.RemoteStorageFetchInfo;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/** One replica's segments in remote storage. Questions about them are answered from memory, and only reads reach the store. */
public record RemoteTier(RemoteLogManager manager, UnifiedLog log) {
    private static final Duration PATIENCE = Duration.ofSeconds(20);
    private static final int ATTEMPTS = 8;
    private static final long BACKOFF_MS = 10;

    /** A store that hangs keeps so many threads at most. */
    private static final Semaphore READS = new Semaphore(32, true);

    public interface StoreCall<T> {
        T run() throws RemoteStorageException, IOException;
    }

    public static RemoteTier of(UnifiedLog log) {
        return new RemoteTier(
                broker().server().replicaManager().remoteLogManager().get(), log);
    }

    private static Broker broker() {
        return Objects.requireNonNull(Broker.running());
    }

    /** Never on a node that links no tiered topics. */
    public static boolean isTiered(UnifiedLog log) {
        return Agent.linksTieredTopics() && log.remoteLogEnabled();
    }

    /** The first offset that a log can serve from its own disk. */
    public static long localStart(UnifiedLog log) {
        return isTiered(log) ? Math.max(log.localLogStartOffset(), log.logStartOffset()) : log.logStartOffset();
    }

    public static boolean isOnlyRemote(UnifiedLog log, long offset) {
        return offset < localStart(log) && offset >= log.logStartOffset();
    }

    public static boolean hasRemoteHead(UnifiedLog log) {
        return isOnlyRemote(log, log.logStartOffset());
    }

    /** Whether this broker has loaded what is known of the segments, which it does only once it serves. */
    public boolean isKnown() {
        return manager.isPartitionReady(log.topicPartition());
    }

    /** Also those whose upload or deletion is under way. */
    public List<RemoteLogSegmentMetadata> segments() {
        if (!isKnown()) {
            throw new NoAnswer("the remote segments of " + log.topicPartition() + " are not known yet");
        }
        return run(() -> Utils.toList(
                manager.remoteLogMetadataManager().listRemoteLogSegments(name()),
                segment -> segment.state() != RemoteLogSegmentState.DELETE_SEGMENT_FINISHED));
    }

    private TopicIdPartition name() {
        return new TopicIdPartition(log.topicId().orElseThrow(), log.topicPartition());
    }

    /** Of the segments that can be read. */
    public RemoteCover<RemoteLogSegmentMetadata> cover() {
        return cover(
                Logs.lineage(log),
                segments().stream()
                        .filter(segment -> segment.state() == RemoteLogSegmentState.COPY_SEGMENT_FINISHED)
                        .toList());
    }

    public static RemoteCover<RemoteLogSegmentMetadata> cover(
            Lineage history, List<RemoteLogSegmentMetadata> segments) {
        return new RemoteCover<>(history, segments, RemoteTier::lineage);
    }

    /** Its epochs begin at the start that its log had then, and Kafka finds no record below them. */
    private static Lineage lineage(RemoteLogSegmentMetadata segment) {
        List<Lineage.Era> eras = segment.segmentLeaderEpochs().entrySet().stream()
                .map(era -> new Lineage.Era(era.getKey(), era.getValue()))
                .toList();
        return new Lineage(Math.max(segment.startOffset(), eras.get(0).start()), segment.endOffset() + 1, eras);
    }

    /** Below it, the store has all that is on the disk. Kafka's own count still has the segments that were deleted. */
    public long storedBelow() {
        long local = localStart(log);
        return cover().reachFrom(local);
    }

    /** Where the records begin that can be read without a hole. It is the log's start unless segments are lost. */
    public long wholeFrom() {
        // In this order, since a segment is known before it is freed.
        long local = localStart(log);
        return cover().reachBackFrom(local);
    }

    /** Blocks. The batch that holds an offset, or else the next, and as many more of its segment as fit. */
    Records read(long offset, int bytes) {
        long local = localStart(log);
        long next = Math.min(local, cover().next(offset).orElse(local));
        if (next == local) {
            return Batches.read(log, local, bytes);
        }
        Records read = await(() -> manager.read(fetch(name(), next, bytes)).records);
        if (read.sizeInBytes() == 0) {
            throw new NoAnswer("the remote store has nothing at offset " + next + " of " + log.topicPartition());
        }
        return read;
    }

    public static RemoteStorageFetchInfo fetch(TopicIdPartition name, long offset, int bytes) {
        var wanted = new FetchRequest.PartitionData(name.topicId(), offset, -1, bytes, Optional.empty());
        return new RemoteStorageFetchInfo(bytes, true, name, wanted, FetchIsolation.LOG_END);
    }

    /** Blocks. The producers' state at a segment's end. */
    byte[] snapshotAfter(RemoteLogSegmentMetadata segment) {
        return await(() -> {
            try (InputStream file =
                    manager.storageManager().fetchIndex(segment, RemoteStorageManager.IndexType.PRODUCER_SNAPSHOT)) {
                return file.readAllBytes();
            }
        });
    }

    /** A long range takes many reads, and one that fails would have its reader begin again. */
    private <T> T retry(StoreCall<T> call) {
        long deadline = System.nanoTime() + PATIENCE.toNanos();
        for (int attempt = 1; ; attempt++) {
            try {
                return run(call);
            } catch (NoAnswer e) {
                if (attempt == ATTEMPTS || System.nanoTime() - deadline > 0) {
                    throw e;
                }
                Utils.sleep(attempt * BACKOFF_MS);
            }
        }
    }

    private <T> T await(StoreCall<T> call) {
        try {
            if (READS.tryAcquire(PATIENCE.toMillis(), TimeUnit.MILLISECONDS)) {
                CompletableFuture<T> answer = CompletableFuture.completedFuture(call)
                        .thenApplyAsync(this::retry, broker().threads().workers())
                        .whenComplete((value, failure) -> READS.release());
                return answer.get(PATIENCE.toMillis(), TimeUnit.MILLISECONDS);
            }
        } catch (ExecutionException e) {
            throw new NoAnswer(Futures.message(e));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } catch (TimeoutException e) {
            throw new NoAnswer("the remote store did not answer for " + log.topicPartition());
        }
        throw new NoAnswer("the remote store is too busy to read " + log.topicPartition());
    }

    /** A store's failure may pass. */
    private <T> T run(StoreCall<T> call) {
        try {
            return call.run();
        } catch (RemoteStorageException | IOException | KafkaException e) {
            throw new NoAnswer("the remote store fails for " + log.topicPartition() + " (" + e.getMessage() + ")");
        }
    }
}
