package io.twinlog.lab.drill.check;

import io.twinlog.lab.drill.load.Payload;
import io.twinlog.lab.drill.plan.Client;
import io.twinlog.lab.drill.plan.Client.Role;
import io.twinlog.lab.drill.plan.Layout;
import io.twinlog.lab.drill.record.Timeline.Tear;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.internal.FileRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;

/** One replica's batches, from the segment files of a broker that is not running, and from its remote store. */
public final class ReplicaLog implements AutoCloseable {
    final Path folder;
    final List<RecordBatch> batches = new ArrayList<>();

    final List<Path> abortIndexes = new ArrayList<>();

    /** The broker was killed while its cleaner replaced segments, so some are missing until it starts again. */
    final boolean midSwap;

    private final List<FileRecords> segments = new ArrayList<>();

    ReplicaLog(Path folder) {
        this.folder = folder;
        try (Stream<Path> listing = Files.list(folder)) {
            List<Path> files = listing.sorted().toList();
            midSwap = files.stream().anyMatch(f -> f.toString().endsWith(".swap"));
            List<Path> logs =
                    files.stream().filter(f -> f.toString().endsWith(".log")).toList();
            RemotePart remote = new RemotePart(
                    folder,
                    epochs(),
                    logs.isEmpty()
                            ? 0
                            : Long.parseLong(logs.get(0).toFile().getName().replace(".log", "")));
            batches.addAll(remote.batches.values());
            abortIndexes.addAll(remote.abortIndexes);
            files.stream().filter(f -> f.toString().endsWith(".txnindex")).forEach(abortIndexes::add);
            for (Path file : logs) {
                FileRecords segment = FileRecords.open(file.toFile(), false);
                segments.add(segment);
                segment.batches().forEach(batches::add);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The replicas of a partition that these data directories hold. */
    static List<ReplicaLog> of(Layout layout, int partition, List<Path> logDirs) {
        return of(layout.name(partition), logDirs);
    }

    static List<ReplicaLog> of(TopicPartition partition, List<Path> logDirs) {
        return logDirs.stream()
                .map(logDir -> logDir.resolve(partition.toString()))
                .filter(Files::isDirectory)
                .map(ReplicaLog::new)
                .toList();
    }

    /** What electing the replicas that are behind will discard, for each partition where that is anything. */
    public static Map<Integer, Tear> tears(Layout layout, List<Path> behind, List<Path> ahead) {
        Map<Integer, Tear> tears = new ConcurrentHashMap<>();
        IntStream.range(0, layout.profile().partitions()).parallel().forEach(partition -> {
            List<ReplicaLog> elected = of(layout, partition, behind);
            List<ReplicaLog> all = Stream.concat(elected.stream(), of(layout, partition, ahead).stream())
                    .toList();
            boolean compacted = layout.compacted(layout.topicOf(partition));
            long end = all.stream().mapToLong(ReplicaLog::end).max().orElse(0);
            long start = elected.stream()
                    .flatMapToLong(one -> all.stream()
                            .mapToLong(other -> Math.min(
                                    one.sharedBelow(other, compacted),
                                    compacted ? Math.min(one.outlasts(other), other.outlasts(one)) : end)))
                    .min()
                    .orElse(end);
            if (start < end) {
                tears.put(
                        partition,
                        new Tear(
                                start,
                                end,
                                all.stream()
                                        .flatMap(log -> log.transactionsFrom(start, partition))
                                        .collect(Collectors.toSet())));
            }
            all.forEach(ReplicaLog::close);
        });
        return tears;
    }

    /** Where one broker's replica ends. That broker may be running, and its cleaner may take a segment away meanwhile. */
    public static long end(TopicPartition partition, List<Path> logDirs) {
        while (true) {
            try {
                List<ReplicaLog> logs = of(partition, logDirs);
                long end = logs.stream().mapToLong(ReplicaLog::end).max().orElse(0);
                logs.forEach(ReplicaLog::close);
                return end;
            } catch (UncheckedIOException e) {
                if (!(e.getCause() instanceof NoSuchFileException)) {
                    throw e;
                }
            }
        }
    }

    long start() {
        return batches.isEmpty() ? 0 : batches.get(0).baseOffset();
    }

    long end() {
        return batches.isEmpty() ? 0 : batches.get(batches.size() - 1).nextOffset();
    }

    /**
     * The first offset at which two replicas differ, or else the shorter one's end. Retention may have taken more from
     * one of them, and of compacted ones only the leader epochs and the untouched batches can be compared.
     */
    long sharedBelow(ReplicaLog other, boolean compacted) {
        int mine = 0;
        int theirs = 0;
        boolean met = false;
        while (mine < batches.size() && theirs < other.batches.size()) {
            RecordBatch a = batches.get(mine);
            RecordBatch b = other.batches.get(theirs);
            boolean overlap = a.baseOffset() <= b.lastOffset() && b.baseOffset() <= a.lastOffset();
            met |= overlap;
            boolean sameBytes = a.baseOffset() == b.baseOffset() && a.checksum() == b.checksum();
            if ((overlap && a.partitionLeaderEpoch() != b.partitionLeaderEpoch())
                    || (!sameBytes && (compacted ? overlap && untouched(a) && untouched(b) : met))) {
                return Math.min(a.baseOffset(), b.baseOffset());
            }
            mine += a.lastOffset() <= b.lastOffset() ? 1 : 0;
            theirs += b.lastOffset() <= a.lastOffset() ? 1 : 0;
        }
        return Math.min(end(), other.end());
    }

    private static boolean untouched(RecordBatch batch) {
        return batch.deleteHorizonMs().isEmpty()
                && Objects.equals(batch.countOrNull(), (int) (batch.nextOffset() - batch.baseOffset()));
    }

    /**
     * Where the other replica began a leader epoch while this one went on with an older one, or else this one's end. Its
     * file of epochs still shows that when compaction has removed the batches there.
     */
    private long outlasts(ReplicaLog other) {
        TreeMap<Long, Integer> epochs = other.epochs();
        return batches.stream()
                .flatMap(batch -> epochs.headMap(batch.lastOffset(), true).entrySet().stream()
                        .filter(begun -> begun.getValue() > batch.partitionLeaderEpoch()))
                .mapToLong(Map.Entry::getKey)
                .min()
                .orElse(end());
    }

    /** The filed leader epochs, by their first offset. */
    private TreeMap<Long, Integer> epochs() {
        TreeMap<Long, Integer> epochs = new TreeMap<>();
        try {
            Path file = folder.resolve("leader-epoch-checkpoint");
            List<String> lines = Files.exists(file) ? Files.readAllLines(file) : List.of();
            lines.stream()
                    .skip(2)
                    .map(line -> line.split(" "))
                    .forEach(entry -> epochs.put(Long.valueOf(entry[1]), Integer.valueOf(entry[0])));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return epochs;
    }

    /** The first batch to which the replica's file of epochs gives another epoch than its own. Replicas find by that file where they part. */
    Optional<String> misfiledBatch() {
        TreeMap<Long, Integer> epochs = epochs();
        // The file begins at the log start, which may lie within a segment. Its last epochs are written late, and
        // rebuilt after a crash.
        int lastFiled = epochs.isEmpty() ? -1 : epochs.lastEntry().getValue();
        return batches.stream()
                .filter(batch -> batch.partitionLeaderEpoch() <= lastFiled)
                .filter(batch -> Optional.ofNullable(epochs.floorEntry(batch.baseOffset()))
                        .filter(entry -> entry.getValue() != batch.partitionLeaderEpoch())
                        .isPresent())
                .findFirst()
                .map(batch -> "offset " + batch.baseOffset() + " has leader epoch " + batch.partitionLeaderEpoch()
                        + ", but the epochs begin at " + epochs);
    }

    /** A marker names only its producer, so it counts for that producer's latest records. */
    private Stream<Long> transactionsFrom(long offset, int partition) {
        Map<Long, RecordBatch> open = new HashMap<>();
        List<RecordBatch> touched = new ArrayList<>();
        for (RecordBatch batch : batches) {
            if (batch.isTransactional()) {
                RecordBatch data = batch.isControlBatch() ? open.remove(batch.producerId()) : batch;
                if (!batch.isControlBatch()) {
                    open.put(batch.producerId(), batch);
                }
                if (data != null && batch.lastOffset() >= offset) {
                    touched.add(data);
                }
            }
        }
        return touched.stream()
                .flatMap(batch ->
                        StreamSupport.stream(batch.spliterator(), false).limit(1))
                .map(record -> Payload.read(
                                partition,
                                new Client(Role.STRANGER, 0),
                                0,
                                0,
                                Payload.within(record.value(), record.headers()))
                        .transaction());
    }

    @Override
    public void close() {
        segments.forEach(segment -> Utils.closeQuietly(segment.channel(), "segment"));
    }
}
