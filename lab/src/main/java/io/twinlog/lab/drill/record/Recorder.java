package io.twinlog.lab.drill.record;

import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Writes one process's events. Partitions are spread over buckets, one file each, so that the
 * checker holds only a bucket at a time in memory and clients seldom wait for each other.
 */
public final class Recorder implements Consumer<Event>, AutoCloseable {
    static final int PARTITION_BUCKETS = 256;
    static final int GENERAL_BUCKET = PARTITION_BUCKETS;
    static final int FORMAT = 0x54574C01;
    static final int END = '.';

    private final List<DataOutputStream> buckets = new ArrayList<>();
    private volatile Optional<IOException> failure = Optional.empty();

    public Recorder(Path directory) throws IOException {
        Files.createDirectories(directory);
        for (int bucket = 0; bucket <= GENERAL_BUCKET; bucket++) {
            OutputStream file = Files.newOutputStream(directory.resolve(fileName(bucket)));
            buckets.add(new DataOutputStream(new BufferedOutputStream(file)));
            buckets.get(bucket).writeInt(FORMAT);
        }
    }

    static String fileName(int bucket) {
        return bucket + ".events";
    }

    @Override
    public void accept(Event event) {
        int partition = event.partition();
        DataOutputStream out = buckets.get(partition < 0 ? GENERAL_BUCKET : partition % PARTITION_BUCKETS);
        synchronized (out) {
            try {
                EventCodec.write(event, out);
            } catch (IOException e) {
                // Kafka swallows what a callback throws, so the failure is kept for close().
                failure = Optional.of(e);
            }
        }
    }

    @Override
    public void close() throws IOException {
        for (DataOutputStream out : buckets) {
            synchronized (out) {
                out.writeByte(END);
                out.close();
            }
        }
        if (failure.isPresent()) {
            throw failure.get();
        }
    }
}
