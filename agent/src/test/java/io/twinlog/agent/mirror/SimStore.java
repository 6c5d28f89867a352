package io.twinlog.agent.mirror;

import io.twinlog.agent.broker.Private;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Method;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.server.log.remote.metadata.storage.RemoteLogMetadataCache;
import org.apache.kafka.server.log.remote.storage.LogSegmentData;
import org.apache.kafka.server.log.remote.storage.RemoteLogMetadataManager;
import org.apache.kafka.server.log.remote.storage.RemoteLogSegmentId;
import org.apache.kafka.server.log.remote.storage.RemoteLogSegmentMetadata;
import org.apache.kafka.server.log.remote.storage.RemoteLogSegmentMetadataUpdate;
import org.apache.kafka.server.log.remote.storage.RemoteLogSegmentState;
import org.apache.kafka.server.log.remote.storage.RemoteStorageException;
import org.apache.kafka.server.log.remote.storage.RemoteStorageManager;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/** One cluster's remote store in memory, with Kafka's own cache of its metadata. Every broker sees a change at once. */
final class SimStore implements RemoteStorageManager {
    private static final int ABORT_BYTES = 34;
    private static final Map<String, Method> METHODS = new HashMap<>();

    boolean failing;
    int calls;
    int missedFiles;
    Throwable lastCall = new Throwable();

    /** Runs when an upload has its metadata and has yet to read its files. */
    Runnable duringUpload = () -> {};

    private final RemoteLogMetadataCache cache = new RemoteLogMetadataCache();
    private final Map<RemoteLogSegmentId, Stored> stored = new HashMap<>();

    private record Stored(byte[] log, Map<IndexType, byte[]> indexes) {
        Iterable<? extends RecordBatch> batches() {
            return MemoryRecords.readableRecords(ByteBuffer.wrap(log)).batches();
        }
    }

    RemoteLogMetadataManager metadata(BooleanSupplier loaded) {
        return SimKafka.proxy(RemoteLogMetadataManager.class, (method, all) -> switch (method) {
            case "isReady" -> loaded.getAsBoolean();
            case "addRemoteLogSegmentMetadata" ->
                CompletableFuture.completedFuture(ask("addCopyInProgressSegment", all[0]));
            case "updateRemoteLogSegmentMetadata" ->
                CompletableFuture.completedFuture(ask("updateRemoteLogSegmentMetadata", all[0]));
            case "listRemoteLogSegments" -> all.length == 1 ? segments().iterator() : ask(method, all[1]);
            case "highestOffsetForEpoch" -> ask(method, all[1]);
            default -> ask(method, all[1], all[2]);
        });
    }

    @SuppressWarnings("unchecked")
    private <T> T ask(String name, Object... arguments) {
        Method method = METHODS.computeIfAbsent(
                name,
                first -> Private.method(
                        RemoteLogMetadataCache.class,
                        name,
                        Stream.of(arguments)
                                .map(each -> each instanceof Integer
                                        ? int.class
                                        : each instanceof Long ? long.class : each.getClass())
                                .toArray(Class<?>[]::new)));
        return (T) Private.run(() -> method.invoke(cache, arguments));
    }

    /** In an order that does not depend on their random IDs. */
    List<RemoteLogSegmentMetadata> segments() {
        List<RemoteLogSegmentMetadata> all =
                Utils.toList(this.<Iterator<RemoteLogSegmentMetadata>>ask("listAllRemoteLogSegments"));
        all.sort(Comparator.comparingLong(RemoteLogSegmentMetadata::startOffset)
                .thenComparingLong(RemoteLogSegmentMetadata::endOffset)
                .thenComparingLong(RemoteLogSegmentMetadata::maxTimestampMs));
        return all;
    }

    static String describe(RemoteLogSegmentMetadata segment) {
        int epoch = segment.segmentLeaderEpochs().lastKey();
        return "@" + (epoch >> 20) + "." + (epoch & 0xFFFFF)
                + (segment.state() == RemoteLogSegmentState.COPY_SEGMENT_FINISHED ? "" : "?");
    }

    /** As if its metadata had never been written. */
    void lose(RemoteLogSegmentMetadata segment) {
        for (RemoteLogSegmentState state :
                List.of(RemoteLogSegmentState.DELETE_SEGMENT_STARTED, RemoteLogSegmentState.DELETE_SEGMENT_FINISHED)) {
            ask(
                    "updateRemoteLogSegmentMetadata",
                    new RemoteLogSegmentMetadataUpdate(segment.remoteLogSegmentId(), 0, Optional.empty(), state, 0));
        }
        stored.remove(segment.remoteLogSegmentId());
    }

    /** Every batch of a segment whose upload has finished. */
    List<RecordBatch> batches() {
        List<RecordBatch> all = new ArrayList<>();
        segments().stream()
                .filter(segment -> segment.state() == RemoteLogSegmentState.COPY_SEGMENT_FINISHED)
                .forEach(segment ->
                        stored.get(segment.remoteLogSegmentId()).batches().forEach(all::add));
        return all;
    }

    private Optional<RemoteLogSegmentMetadata> find(UnifiedLog log, long offset) {
        int epoch = log.leaderEpochCache().epochForOffset(offset).orElse(-1);
        return ask("remoteLogSegmentMetadata", epoch, offset);
    }

    /** The batches that Kafka would find for a replica's offsets from its start to here. It leaves out what it cannot find. */
    List<RecordBatch> below(UnifiedLog log, long end) {
        List<RecordBatch> found = new ArrayList<>();
        for (long offset = log.logStartOffset(); offset < end; offset++) {
            Optional<RemoteLogSegmentMetadata> segment = find(log, offset);
            for (RecordBatch batch : segment.isEmpty()
                    ? List.<RecordBatch>of()
                    : stored.get(segment.get().remoteLogSegmentId()).batches()) {
                if (batch.baseOffset() <= offset && offset <= batch.lastOffset()) {
                    found.add(batch);
                    offset = batch.lastOffset();
                    break;
                }
            }
        }
        return found;
    }

    /** Whether Kafka's walk over the segments' indexes finds an abort of this batch. */
    boolean showsAborted(UnifiedLog log, RecordBatch batch) {
        for (var segment = find(log, Math.max(batch.baseOffset(), log.logStartOffset()));
                segment.isPresent();
                segment = find(log, segment.get().endOffset() + 1)) {
            ByteBuffer index = ByteBuffer.wrap(stored.get(segment.get().remoteLogSegmentId())
                    .indexes()
                    .getOrDefault(IndexType.TRANSACTION, new byte[0]));
            for (int at = 0; at < index.limit(); at += ABORT_BYTES) {
                if (index.getLong(at + 2) == batch.producerId()
                        && index.getLong(at + 10) <= batch.baseOffset()
                        && batch.baseOffset() <= index.getLong(at + 18)) {
                    return true;
                }
            }
        }
        return false;
    }

    private void reach() throws RemoteStorageException {
        calls++;
        lastCall = new Throwable();
        if (failing) {
            throw new RemoteStorageException("the store fails");
        }
    }

    @Override
    public Optional<RemoteLogSegmentMetadata.CustomMetadata> copyLogSegmentData(
            RemoteLogSegmentMetadata segment, LogSegmentData data) throws RemoteStorageException {
        reach();
        duringUpload.run();
        try {
            Map<IndexType, byte[]> indexes = new EnumMap<>(IndexType.class);
            indexes.put(IndexType.PRODUCER_SNAPSHOT, Files.readAllBytes(data.producerSnapshotIndex()));
            indexes.put(IndexType.LEADER_EPOCH, Utils.toArray(data.leaderEpochIndex()));
            if (data.transactionIndex().isPresent()) {
                indexes.put(
                        IndexType.TRANSACTION,
                        Files.readAllBytes(data.transactionIndex().get()));
            }
            stored.put(segment.remoteLogSegmentId(), new Stored(Files.readAllBytes(data.logSegment()), indexes));
            return Optional.empty();
        } catch (IOException missing) {
            missedFiles++;
            throw new RemoteStorageException(missing);
        }
    }

    @Override
    public InputStream fetchLogSegment(RemoteLogSegmentMetadata segment, int start) throws RemoteStorageException {
        reach();
        byte[] log = stored.get(segment.remoteLogSegmentId()).log();
        return new ByteArrayInputStream(log, start, log.length - start);
    }

    @Override
    public InputStream fetchLogSegment(RemoteLogSegmentMetadata segment, int start, int end) {
        throw new UnsupportedOperationException();
    }

    @Override
    public InputStream fetchIndex(RemoteLogSegmentMetadata segment, IndexType type) throws RemoteStorageException {
        reach();
        return new ByteArrayInputStream(
                stored.get(segment.remoteLogSegmentId()).indexes().get(type));
    }

    @Override
    public void deleteLogSegmentData(RemoteLogSegmentMetadata segment) throws RemoteStorageException {
        reach();
        stored.remove(segment.remoteLogSegmentId());
    }

    @Override
    public void configure(Map<String, ?> settings) {}

    @Override
    public void close() {}
}
