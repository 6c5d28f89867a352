package io.twinlog.agent.log;

import io.twinlog.agent.broker.Broker;
import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.mirror.Lineage;
import io.twinlog.core.mirror.RemoteCover;
import java.io.BufferedInputStream;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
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
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.RemoteLogInputStream;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.server.log.remote.storage.RemoteLogManager;
import org.apache.kafka.server.log.remote.storage.RemoteLogSegmentMetadata;
import org.apache.kafka.server.log.remote.storage.RemoteLogSegmentState;
import org.apache.kafka.server.log.remote.storage.RemoteStorageException;
import org.apache.kafka.server.log.remote.storage.RemoteStorageManager.IndexType;
import org.apache.kafka.storage.internals.log.LogFileUtils;
import org.apache.kafka.storage.internals.log.SnapshotFile;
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

    /** The first offset that a log can serve from its own disk. */
    public static long localStart(UnifiedLog log) {
        return log.remoteLogEnabled()
                ? Math.max(log.localLogStartOffset(), log.logStartOffset())
                : log.logStartOffset();
    }

    public static boolean isOnlyRemote(UnifiedLog log, long offset) {
        return offset < localStart(log) && offset >= log.logStartOffset();
    }

    public static Lineage lineage(RemoteLogSegmentMetadata segment) {
        return new Lineage(
                segment.startOffset(),
                segment.endOffset() + 1,
                segment.segmentLeaderEpochs().entrySet().stream()
                        .map(era -> new Lineage.Era(era.getKey(), era.getValue()))
                        .toList());
    }

    public TopicIdPartition id() {
        return new TopicIdPartition(log.topicId().orElseThrow(), log.topicPartition());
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
        return run(() -> Utils.toList(manager.remoteLogMetadataManager().listRemoteLogSegments(id())));
    }

    public RemoteCover<RemoteLogSegmentMetadata> cover() {
        return cover(segments());
    }

    public RemoteCover<RemoteLogSegmentMetadata> cover(List<RemoteLogSegmentMetadata> segments) {
        return new RemoteCover<>(
                Logs.lineage(log),
                segments.stream()
                        .filter(segment -> segment.state() == RemoteLogSegmentState.COPY_SEGMENT_FINISHED)
                        .toList(),
                RemoteTier::lineage);
    }

    /** Blocks. The batch that holds an offset, and as many more of its segment as fit. */
    public MemoryRecords read(long offset, int bytes) {
        RemoteCover.Part<RemoteLogSegmentMetadata> part = cover().holding(offset)
                .orElseThrow(
                        () -> new NoAnswer("no remote segment has offset " + offset + " of " + log.topicPartition()));
        return await(() -> {
            int position = TierInternals.position(manager, part.segment(), offset);
            try (InputStream file =
                    new BufferedInputStream(manager.storageManager().fetchLogSegment(part.segment(), position))) {
                return batches(new RemoteLogInputStream(file), offset, part.sharedEnd(), bytes);
            }
        });
    }

    private static MemoryRecords batches(RemoteLogInputStream file, long from, long to, int bytes) throws IOException {
        List<RecordBatch> batches = new ArrayList<>();
        int size = 0;
        for (RecordBatch batch = file.nextBatch(); batch != null && batch.baseOffset() < to; batch = file.nextBatch()) {
            if (size > 0 && batch.sizeInBytes() > bytes - size) {
                break;
            }
            if (batch.lastOffset() >= from) {
                batches.add(batch);
                size += batch.sizeInBytes();
            }
        }
        if (size == 0) {
            throw new IOException("a segment ends before offset " + from);
        }
        ByteBuffer all = ByteBuffer.allocate(size);
        batches.forEach(batch -> batch.writeTo(all));
        return MemoryRecords.readableRecords(all.flip());
    }

    /** Blocks. Puts the last producer snapshot up to an offset into a folder; empty if there is none. */
    public Optional<SnapshotFile> fetchSnapshot(long upTo, Path folder) throws IOException {
        RemoteCover.Part<RemoteLogSegmentMetadata> part =
                cover().wholeBefore(upTo).orElse(null);
        if (part == null) {
            return Optional.empty();
        }
        byte[] snapshot = fetchIndex(part.segment(), IndexType.PRODUCER_SNAPSHOT);
        File file = LogFileUtils.producerSnapshotFile(folder.toFile(), part.end());
        Files.write(file.toPath(), snapshot);
        return Optional.of(new SnapshotFile(file));
    }

    /** Blocks. */
    public byte[] fetchIndex(RemoteLogSegmentMetadata segment, IndexType type) {
        return await(() -> {
            try (InputStream file = manager.storageManager().fetchIndex(segment, type)) {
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
    public <T> T run(StoreCall<T> call) {
        try {
            return call.run();
        } catch (RemoteStorageException | IOException | KafkaException e) {
            throw new NoAnswer("the remote store fails for " + log.topicPartition() + " (" + e.getMessage() + ")");
        }
    }
}
