package io.twinlog.lab.sandbox.store;

import io.twinlog.lab.sandbox.RemoteStore;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.server.log.remote.storage.LogSegmentData;
import org.apache.kafka.server.log.remote.storage.RemoteLogSegmentMetadata;
import org.apache.kafka.server.log.remote.storage.RemoteResourceNotFoundException;
import org.apache.kafka.server.log.remote.storage.RemoteStorageException;
import org.apache.kafka.server.log.remote.storage.RemoteStorageManager;
import org.jspecify.annotations.Nullable;

/**
 * The plug-in of a tiered sandbox's brokers, which delays and fails as {@link RemoteStore} says. Unlike Kafka's test store it
 * fails an upload that lacks a file, and a read of an object that is missing. It holds each file in memory.
 */
public abstract class ObjectStore implements RemoteStorageManager {
    private static final long LOOK_MS = 100;
    private static final String LOG = "log";
    private static final Map<IndexType, String> ENDINGS = Map.of(
            IndexType.OFFSET, "index",
            IndexType.TIMESTAMP, "timeindex",
            IndexType.TRANSACTION, "txnindex",
            IndexType.PRODUCER_SNAPSHOT, "snapshot",
            IndexType.LEADER_EPOCH, "epochs");

    private @Nullable RemoteStore control;

    /** An object shows whole or not at all. */
    abstract void put(String key, byte[] bytes) throws IOException;

    /** Throws {@link NoSuchFileException} if there is no such object. */
    abstract InputStream get(String key, int from) throws IOException;

    abstract void deleteIfExists(String key) throws IOException;

    @Override
    public void configure(Map<String, ?> settings) {
        control = new RemoteStore(Path.of(String.valueOf(settings.get("dir"))));
    }

    RemoteStore control() {
        return Objects.requireNonNull(control);
    }

    private static String key(RemoteLogSegmentMetadata segment, @Nullable String ending) {
        return "%s-%s/%020d-%s.%s"
                .formatted(
                        segment.topicIdPartition().topicPartition(),
                        segment.topicIdPartition().topicId(),
                        segment.startOffset(),
                        segment.remoteLogSegmentId().id(),
                        ending);
    }

    /** A delay ends early once the store is healed. */
    private void reach(String kind) throws RemoteStorageException {
        control().noteCall(kind);
        RemoteStore.Condition now = control().condition();
        try {
            for (long waited = 0; waited < now.delayMs(); waited += LOOK_MS) {
                Thread.sleep(Math.min(LOOK_MS, now.delayMs() - waited));
                now = control().condition();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw failure("too slow");
        }
        if (ThreadLocalRandom.current().nextInt(100) < now.failPercent()) {
            throw failure("told to fail");
        }
    }

    /** Kafka logs each, so it has no stack trace. */
    private static RemoteStorageException failure(String cause) {
        RemoteStorageException failure = new RemoteStorageException("The sandbox's store was " + cause);
        failure.setStackTrace(new StackTraceElement[0]);
        return failure;
    }

    @Override
    public Optional<RemoteLogSegmentMetadata.CustomMetadata> copyLogSegmentData(
            RemoteLogSegmentMetadata segment, LogSegmentData data) throws RemoteStorageException {
        reach("upload");
        Map<String, byte[]> objects = new LinkedHashMap<>();
        objects.put(key(segment, ENDINGS.get(IndexType.OFFSET)), contents(data.offsetIndex()));
        objects.put(key(segment, ENDINGS.get(IndexType.TIMESTAMP)), contents(data.timeIndex()));
        objects.put(key(segment, ENDINGS.get(IndexType.PRODUCER_SNAPSHOT)), contents(data.producerSnapshotIndex()));
        objects.put(key(segment, ENDINGS.get(IndexType.LEADER_EPOCH)), Utils.toArray(data.leaderEpochIndex()));
        if (!segment.isTxnIdxEmpty()) {
            Path aborts = data.transactionIndex().orElseThrow(() -> missing("an index of aborts"));
            objects.put(key(segment, ENDINGS.get(IndexType.TRANSACTION)), contents(aborts));
        }
        byte[] records = contents(data.logSegment());
        if (records.length != segment.segmentSizeInBytes()) {
            throw missing("the end of " + data.logSegment());
        }
        objects.put(key(segment, LOG), records);
        try {
            for (Map.Entry<String, byte[]> object : objects.entrySet()) {
                put(object.getKey(), object.getValue());
            }
        } catch (IOException e) {
            throw new RemoteStorageException(e);
        }
        return Optional.empty();
    }

    private static byte[] contents(Path file) throws RemoteStorageException {
        try {
            return Files.readAllBytes(file);
        } catch (NoSuchFileException e) {
            throw missing(file.toString());
        } catch (IOException e) {
            throw Thread.currentThread().isInterrupted() ? failure("too slow") : new RemoteStorageException(e);
        }
    }

    private static RemoteResourceNotFoundException missing(String what) {
        return new RemoteResourceNotFoundException("Missing: " + what);
    }

    @Override
    public InputStream fetchLogSegment(RemoteLogSegmentMetadata segment, int start) throws RemoteStorageException {
        return read(key(segment, LOG), start);
    }

    @Override
    public InputStream fetchLogSegment(RemoteLogSegmentMetadata segment, int start, int end)
            throws RemoteStorageException {
        try (InputStream rest = fetchLogSegment(segment, start)) {
            return new ByteArrayInputStream(rest.readNBytes(end - start + 1));
        } catch (IOException e) {
            throw new RemoteStorageException(e);
        }
    }

    /** Kafka takes a missing index of aborts for an empty one, so one that was stored must fail in another way. */
    @Override
    public InputStream fetchIndex(RemoteLogSegmentMetadata segment, IndexType type) throws RemoteStorageException {
        if (type == IndexType.TRANSACTION && segment.isTxnIdxEmpty()) {
            return InputStream.nullInputStream();
        }
        try {
            return read(key(segment, ENDINGS.get(type)), 0);
        } catch (RemoteResourceNotFoundException e) {
            throw new RemoteStorageException(e);
        }
    }

    private InputStream read(String key, int from) throws RemoteStorageException {
        reach("read");
        try {
            return get(key, from);
        } catch (NoSuchFileException e) {
            throw missing(key);
        } catch (IOException e) {
            throw new RemoteStorageException(e);
        }
    }

    @Override
    public void deleteLogSegmentData(RemoteLogSegmentMetadata segment) throws RemoteStorageException {
        reach("delete");
        try {
            deleteIfExists(key(segment, LOG));
            for (String ending : ENDINGS.values()) {
                deleteIfExists(key(segment, ending));
            }
        } catch (IOException e) {
            throw new RemoteStorageException(e);
        }
    }
}
