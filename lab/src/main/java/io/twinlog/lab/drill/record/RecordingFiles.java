package io.twinlog.lab.drill.record;

import io.twinlog.core.Refusal;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;

/** Reads what every {@link Recorder} under a directory wrote. Its files may since have been packed by gzip. */
public final class RecordingFiles implements Recording {
    /** An event takes about ten times its size on disk once it is objects in lists and maps. */
    private static final int HEAP_BYTES_A_FILE_BYTE = 16;

    private static final String GZIP = ".gz";
    private static final int GZIP_RATIO = 3;

    private final List<Path> shards;
    private final boolean whole;

    public RecordingFiles(Path directory) throws IOException {
        this(directory, true);
    }

    /** As much as was written, even by a load that was killed. No promise can be checked by that. */
    public static RecordingFiles soFar(Path directory) throws IOException {
        return new RecordingFiles(directory, false);
    }

    private RecordingFiles(Path directory, boolean whole) throws IOException {
        this.whole = whole;
        String general = Recorder.fileName(Recorder.GENERAL_BUCKET);
        try (Stream<Path> files = Files.walk(directory)) {
            shards = files.filter(file -> file.endsWith(general) || file.endsWith(general + GZIP))
                    .map(Path::getParent)
                    .sorted()
                    .toList();
        }
    }

    @Override
    public List<Event> general() {
        return read(Recorder.GENERAL_BUCKET);
    }

    @Override
    public void forEachPartition(int partitions, BiConsumer<Integer, List<Event>> action) {
        int heapMb = (int) (Runtime.getRuntime().maxMemory() >> 20);
        Semaphore heap = new Semaphore(heapMb, true);
        IntStream.range(0, Recorder.PARTITION_BUCKETS).parallel().forEach(bucket -> {
            int needMb = (int) Math.min(heapMb, bytes(bucket) * HEAP_BYTES_A_FILE_BYTE >> 20);
            heap.acquireUninterruptibly(needMb);
            try {
                var events = read(bucket).stream().collect(Collectors.groupingBy(Event::partition));
                for (int p = bucket; p < partitions; p += Recorder.PARTITION_BUCKETS) {
                    action.accept(p, events.getOrDefault(p, List.of()));
                }
            } finally {
                heap.release(needMb);
            }
        });
    }

    private long bytes(int bucket) {
        return shards.stream()
                .map(shard -> file(shard, bucket))
                .mapToLong(file -> file.toFile().length() * (packed(file) ? GZIP_RATIO : 1))
                .sum();
    }

    private static Path file(Path shard, int bucket) {
        Path plain = shard.resolve(Recorder.fileName(bucket));
        Path packed = Path.of(plain + GZIP);
        return Files.exists(packed) ? packed : plain;
    }

    private static boolean packed(Path file) {
        return file.toString().endsWith(GZIP);
    }

    private static InputStream open(Path file) throws IOException {
        return packed(file) ? new GZIPInputStream(Files.newInputStream(file), 1 << 16) : Files.newInputStream(file);
    }

    private List<Event> read(int bucket) {
        List<Event> events = new ArrayList<>();
        for (Path shard : shards) {
            Path file = file(shard, bucket);
            try (var in = new DataInputStream(new BufferedInputStream(open(file)))) {
                if (in.readInt() != Recorder.FORMAT) {
                    throw new IOException("unknown format");
                }
                for (int kind = in.readByte(); kind != Recorder.END; kind = in.readByte()) {
                    events.add(EventCodec.read(kind, in));
                }
            } catch (IOException | IllegalArgumentException e) {
                // Kafka's reader takes the end of a file for a number that is too long.
                if (!whole && (e instanceof EOFException || e instanceof IllegalArgumentException)) {
                    continue;
                }
                throw new Refusal("The recording " + file + " is damaged or unfinished (" + e
                        + "); let the load end and copy its whole directory.");
            }
        }
        return events;
    }
}
