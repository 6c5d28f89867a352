package io.twinlog.agent.producers;

import io.twinlog.agent.broker.Component;
import io.twinlog.agent.broker.LinkView;
import java.util.concurrent.Executor;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.image.MetadataDelta;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads the compression codecs once the broker has a link. Kafka unpacks a native library to the temporary folder at its
 * first use, which on a standby would be in a flip. If that fails, producers get an error that they do not retry.
 */
public final class Codecs implements Component {
    private static final Logger LOG = LoggerFactory.getLogger(Codecs.class);

    private final Executor workers;
    private boolean started;

    public Codecs(Executor workers) {
        this.workers = workers;
    }

    @Override
    public void afterMetadata(LinkView previous, LinkView view, MetadataDelta delta) {
        if (!view.links().isEmpty()) {
            loadOnce();
        }
    }

    /** If no worker is free, the next metadata tries again. */
    void loadOnce() {
        if (!started) {
            workers.execute(Codecs::load);
            started = true;
        }
    }

    static void load() {
        for (CompressionType type : CompressionType.values()) {
            try {
                use(type);
            } catch (RuntimeException | Error e) {
                // Snappy reports some failures with an Error of its own.
                LOG.warn(
                        "This broker cannot take batches compressed with {}. If producers use it, make java.io.tmpdir"
                                + " writable and executable, and restart the broker: {}",
                        type,
                        e.toString());
            }
        }
    }

    static void use(CompressionType type) {
        MemoryRecords.withRecords(Compression.of(type).build(), new SimpleRecord(new byte[1]))
                .records()
                .forEach(record -> {});
    }
}
