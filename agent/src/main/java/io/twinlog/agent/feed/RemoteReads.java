package io.twinlog.agent.feed;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import kafka.server.ReplicaManager;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.Records;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.server.log.remote.storage.RemoteLogManager;
import org.apache.kafka.server.storage.log.FetchIsolation;
import org.apache.kafka.storage.internals.log.RemoteStorageFetchInfo;

/**
 * Reads the records of a broker's streams from tiered storage in the background, under Kafka's quota for such reads. Kafka's
 * own fetch would hold the whole answer, with the partitions that keep up, until the store had answered.
 */
final class RemoteReads {
    /** A store takes long to begin, so one read serves several answers. */
    private static final int READ_BYTES = 4 << 20;

    /** Under way, or not yet sent in full. Kafka has ten threads for these, and applications need some. */
    private static final int AT_ONCE = 8;

    private static final Executor LATER = CompletableFuture.delayedExecutor(500, TimeUnit.MILLISECONDS, Runnable::run);

    private final ReplicaManager replicas;
    private final Map<StreamedLog, CompletableFuture<Records>> reads = new HashMap<>();
    private final Map<StreamedLog, Long> waiting = new LinkedHashMap<>();

    RemoteReads(ReplicaManager replicas) {
        this.replicas = replicas;
    }

    /** The log is stirred once its read has ended. Logs take turns. */
    synchronized void ask(StreamedLog log, long offset) {
        if (!reads.containsKey(log)) {
            waiting.put(log, offset);
            startNext();
        }
    }

    private void startNext() {
        for (var next = waiting.entrySet().iterator(); next.hasNext() && reads.size() < AT_ONCE; ) {
            Map.Entry<StreamedLog, Long> turn = next.next();
            start(turn.getKey(), turn.getValue());
            next.remove();
        }
    }

    private void start(StreamedLog log, long offset) {
        CompletableFuture<Records> read = new CompletableFuture<>();
        reads.put(log, read);
        Consumer<Records> done = records -> {
            read.complete(records);
            log.stir();
        };
        Runnable failed = () -> LATER.execute(() -> done.accept(MemoryRecords.EMPTY));
        RemoteLogManager store = replicas.remoteLogManager().get();
        var wanted = new FetchRequest.PartitionData(log.name().topicId(), offset, -1, READ_BYTES, Optional.empty());
        try {
            if (store.getFetchThrottleTimeMs() > 0) {
                failed.run();
            } else {
                store.asyncRead(
                        new RemoteStorageFetchInfo(READ_BYTES, true, log.name(), wanted, FetchIsolation.LOG_END),
                        result -> result.fetchDataInfo().ifPresentOrElse(data -> done.accept(data.records), failed));
            }
        } catch (RejectedExecutionException busy) {
            failed.run();
        }
    }

    synchronized boolean isAwaitedBy(StreamedLog log) {
        CompletableFuture<Records> read = reads.get(log);
        return read == null ? waiting.containsKey(log) : !read.isDone();
    }

    /** What has come for a log from an offset on, which may be nothing. It gets a share of the room, and at least one batch. */
    synchronized Records take(StreamedLog log, long offset, int roomBytes) {
        CompletableFuture<Records> read = reads.get(log);
        if (read == null || !read.isDone()) {
            return MemoryRecords.EMPTY;
        }
        Records all = read.join();
        int sent = 0;
        int bytes = 0;
        for (RecordBatch batch : all.batches()) {
            if (batch.nextOffset() <= offset) {
                sent += batch.sizeInBytes();
            } else if (bytes == 0 || bytes + batch.sizeInBytes() <= roomBytes / reads.size()) {
                bytes += batch.sizeInBytes();
            } else {
                reads.put(log, CompletableFuture.completedFuture(all.slice(sent, all.sizeInBytes() - sent)));
                return all.slice(sent, bytes);
            }
        }
        forget(log);
        return all.slice(sent, bytes);
    }

    synchronized void forget(StreamedLog log) {
        waiting.remove(log);
        reads.remove(log);
        startNext();
    }
}
