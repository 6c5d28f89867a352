package io.twinlog.lab.sandbox;

import java.io.InputStream;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.kafka.server.log.remote.storage.LocalTieredStorage;
import org.apache.kafka.server.log.remote.storage.LogSegmentData;
import org.apache.kafka.server.log.remote.storage.RemoteLogSegmentMetadata;
import org.apache.kafka.server.log.remote.storage.RemoteLogSegmentMetadata.CustomMetadata;
import org.apache.kafka.server.log.remote.storage.RemoteStorageException;
import org.apache.kafka.server.log.remote.storage.RemoteStorageManager;
import org.apache.kafka.server.log.remote.storage.RemoteStorageManager.IndexType;
import org.jspecify.annotations.Nullable;

/** The plug-in of a tiered sandbox's brokers: Kafka's own store on a folder, which delays and fails as {@link RemoteStore} says. */
public final class FaultyStore implements RemoteStorageManager {
    private static final long LOOK_MS = 100;

    private final LocalTieredStorage folder = new LocalTieredStorage();
    private @Nullable RemoteStore store;

    @Override
    public void configure(Map<String, ?> settings) {
        folder.configure(settings);
        store = new RemoteStore(Path.of(String.valueOf(settings.get(LocalTieredStorage.STORAGE_DIR_CONFIG))));
    }

    /** A delay ends early once the store is healed. */
    private RemoteStorageManager reach(String kind) throws RemoteStorageException {
        Objects.requireNonNull(store).noteCall(kind);
        RemoteStore.Condition now = store.condition();
        try {
            for (long waited = 0; waited < now.delayMs(); waited += LOOK_MS) {
                Thread.sleep(Math.min(LOOK_MS, now.delayMs() - waited));
                now = store.condition();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw failure("too slow");
        }
        if (ThreadLocalRandom.current().nextInt(100) < now.failPercent()) {
            throw failure("told to fail");
        }
        return folder;
    }

    /** Kafka logs each, so it has no stack trace. */
    private static RemoteStorageException failure(String cause) {
        RemoteStorageException failure = new RemoteStorageException("The sandbox's store was " + cause);
        failure.setStackTrace(new StackTraceElement[0]);
        return failure;
    }

    @Override
    public Optional<CustomMetadata> copyLogSegmentData(RemoteLogSegmentMetadata segment, LogSegmentData data)
            throws RemoteStorageException {
        return reach("upload").copyLogSegmentData(segment, data);
    }

    @Override
    public InputStream fetchLogSegment(RemoteLogSegmentMetadata segment, int start) throws RemoteStorageException {
        return reach("read").fetchLogSegment(segment, start);
    }

    @Override
    public InputStream fetchLogSegment(RemoteLogSegmentMetadata segment, int start, int end)
            throws RemoteStorageException {
        return reach("read").fetchLogSegment(segment, start, end);
    }

    @Override
    public InputStream fetchIndex(RemoteLogSegmentMetadata segment, IndexType type) throws RemoteStorageException {
        return reach("read").fetchIndex(segment, type);
    }

    @Override
    public void deleteLogSegmentData(RemoteLogSegmentMetadata segment) throws RemoteStorageException {
        reach("delete").deleteLogSegmentData(segment);
    }

    @Override
    public void close() {
        folder.close();
    }
}
