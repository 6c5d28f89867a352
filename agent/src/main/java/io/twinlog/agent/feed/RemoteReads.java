package io.twinlog.agent.feed;

import io.twinlog.agent.log.RemoteTier;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import kafka.server.ReplicaManager;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.Records;
import org.apache.kafka.server.log.remote.storage.RemoteLogManager;

/**
 * Reads the records of a broker's streams from tiered storage in the background, under Kafka's quota for such reads. Kafka's
 * own fetch would hold the whole answer, with the partitions that keep up, until the store had answered.
 */
final class RemoteReads {
    /** A store takes long to begin, so one read serves several answers. */
    private static final int READ_BYTES = 4 << 20;

    /** Kafka has ten threads for these, and applications need some. */
    private static final int AT_ONCE = 8;

    private static final Executor LATER = CompletableFuture.delayedExecutor(500, TimeUnit.MILLISECONDS, Runnable::run);

    private final Store store;

    /** Under way, or not yet sent in full. */
    private final Map<Reader, CompletableFuture<Records>> reads = new HashMap<>();

    private final Map<Reader, Long> waiting = new LinkedHashMap<>();
    private int underWay;

    /** One log of one stream. */
    interface Reader {
        TopicIdPartition name();

        /** The same for all logs of a stream. */
        Object stream();

        void stir();
    }

    interface Store {
        /** Calls back once and later, with no records after a failure. */
        void read(TopicIdPartition name, long offset, Consumer<Records> done);
    }

    RemoteReads(Store store) {
        this.store = store;
    }

    RemoteReads(ReplicaManager replicas) {
        this((name, offset, done) -> read(replicas.remoteLogManager().get(), name, offset, done));
    }

    private static void read(RemoteLogManager store, TopicIdPartition name, long offset, Consumer<Records> done) {
        Runnable failed = () -> LATER.execute(() -> done.accept(MemoryRecords.EMPTY));

        try {
            if (store.getFetchThrottleTimeMs() > 0) {
                failed.run();
            } else {
                store.asyncRead(
                        RemoteTier.fetch(name, offset, READ_BYTES),
                        result -> result.fetchDataInfo().ifPresentOrElse(data -> done.accept(data.records), failed));
            }
        } catch (RejectedExecutionException busy) {
            failed.run();
        }
    }

    /** The log is stirred once its read has ended. Logs take turns. */
    synchronized void ask(Reader log, long offset) {
        if (!reads.containsKey(log)) {
            waiting.put(log, offset);
            startNext();
        }
    }

    /** Each stream has its own share, since one that is throttled or abandoned leaves its reads unsent for long. */
    private void startNext() {
        if (waiting.isEmpty() || underWay == AT_ONCE) {
            return;
        }
        Map<Object, Integer> held = new HashMap<>();
        waiting.keySet().forEach(log -> held.put(log.stream(), 0));
        reads.keySet().forEach(log -> held.merge(log.stream(), 1, Integer::sum));
        int share = Math.max(1, AT_ONCE / held.size());
        for (var next = waiting.entrySet().iterator(); next.hasNext() && underWay < AT_ONCE; ) {
            Map.Entry<Reader, Long> turn = next.next();
            if (held.merge(turn.getKey().stream(), 1, Integer::sum) <= share) {
                start(turn.getKey(), turn.getValue());
                next.remove();
            }
        }
    }

    private void start(Reader log, long offset) {
        CompletableFuture<Records> read = new CompletableFuture<>();
        store.read(log.name(), offset, records -> {
            read.complete(records);
            ended();
            log.stir();
        });
        reads.put(log, read);
        underWay++;
    }

    private synchronized void ended() {
        underWay--;
        startNext();
    }

    synchronized boolean isAwaitedBy(Reader log) {
        CompletableFuture<Records> read = reads.get(log);
        return read == null ? waiting.containsKey(log) : !read.isDone();
    }

    /** What has come for a log from an offset on, which may be nothing. It gets a share of the room, and at least one batch. */
    synchronized Records take(Reader log, long offset, int roomBytes) {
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

    synchronized void forget(Reader log) {
        waiting.remove(log);
        if (reads.remove(log) != null) {
            startNext();
        }
    }
}
