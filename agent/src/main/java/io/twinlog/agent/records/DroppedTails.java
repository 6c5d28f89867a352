package io.twinlog.agent.records;

import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.log.Batches;
import io.twinlog.agent.log.RemoteTier;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Position;
import io.twinlog.core.link.Positions;
import io.twinlog.core.report.Suffix;
import io.twinlog.core.store.Packet;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.slf4j.LoggerFactory;

/**
 * Keeps what Kafka's own election drops from a writer's restarted broker, until the standby has caught up or a rejoin puts it
 * in quarantine. A leader that was killed has answered {@code acks=1} writes that no follower got. Only batches without a
 * producer ID can be such, since an idempotent producer waits for all replicas.
 */
final class DroppedTails {
    private static final String PREFIX = "twinlog-tail.";
    private static final int MOST_BYTES = 32 << 20;

    /** With the link of each. */
    private final Map<Path, UUID> files = new ConcurrentHashMap<>();

    /** @param late whether it begins at its replica's high watermark, since the rejoin had truncated the leader already */
    record Tail(UUID topicId, Suffix range, long records, byte[] batches, boolean late) {
        /** What a late replica drops below its tail. Its leader had that too, unless the election was unclean. */
        Optional<Suffix> replicated(Positions cuts) {
            return late && cutIn(cuts) < range.suffixStart()
                    ? Optional.of(new Suffix(range.topic(), range.partition(), cutIn(cuts), range.suffixStart()))
                    : Optional.empty();
        }

        private long cutIn(Positions cuts) {
            Position cut = cuts.get(new PartitionId(topicId, range.partition()));
            return cut == null ? 0 : cut.offset();
        }

        /** After a power failure the elected replica may lack records that had crossed, and those are not lost. */
        Optional<Tail> beyond(Positions cuts) {
            long from = Math.max(range.suffixStart(), cutIn(cuts));
            int crossedBytes = 0;
            long left = records;
            for (RecordBatch batch :
                    MemoryRecords.readableRecords(ByteBuffer.wrap(batches)).batches()) {
                if (batch.nextOffset() <= from) {
                    crossedBytes += batch.sizeInBytes();
                    left -= Attempt.count(batch);
                }
            }
            return crossedBytes == batches.length
                    ? Optional.empty()
                    : Optional.of(new Tail(
                            topicId,
                            new Suffix(range.topic(), range.partition(), from, range.suffixEnd()),
                            left,
                            Arrays.copyOfRange(batches, crossedBytes, batches.length),
                            late));
        }
    }

    DroppedTails(Iterable<Path> disks) {
        for (Path disk : disks) {
            try (DirectoryStream<Path> found = Files.newDirectoryStream(disk, PREFIX + "*.*.kept")) {
                found.forEach(file -> files.put(
                        file, UUID.fromString(file.getFileName().toString().split("\\.", -1)[1])));
            } catch (IOException e) {
                LoggerFactory.getLogger(DroppedTails.class).warn("Could not list {}", disk, e);
            }
        }
    }

    /** It does not sync, since a power failure raises a doubt by itself. Throws if they cannot be kept. */
    void keep(Link link, UnifiedLog log, long from, boolean late) throws IOException {
        long end = log.logEndOffset();
        ByteArrayOutputStream batches = new ByteArrayOutputStream();
        long[] records = {0};
        Batches.scan(log, Math.max(from, RemoteTier.localStart(log)), end, batch -> {
            if (!batch.hasProducerId()) {
                if (batches.size() + batch.sizeInBytes() > MOST_BYTES) {
                    throw new IllegalStateException("over " + MOST_BYTES + " bytes were never replicated");
                }
                ByteBuffer bytes = ByteBuffer.allocate(batch.sizeInBytes());
                batch.writeTo(bytes);
                batches.writeBytes(bytes.array());
                records[0] += Attempt.count(batch);
            }
        });
        if (records[0] > 0 || late) {
            var name = log.topicPartition();
            Tail tail = new Tail(
                    LinkView.id(log).topic(),
                    new Suffix(name.topic(), name.partition(), from, end),
                    records[0],
                    batches.toByteArray(),
                    late);
            String stem = PREFIX + link.spec().id() + "." + UUID.randomUUID();
            Path file = Path.of(log.parentDir(), stem + ".kept");
            Files.move(
                    Files.write(file.resolveSibling(stem + ".next"), Packet.write(tail)),
                    file,
                    StandardCopyOption.ATOMIC_MOVE);
            files.put(file, link.spec().id());
        }
    }

    boolean hasAny(Link link) {
        return files.containsValue(link.spec().id());
    }

    /** See {@link Tail#replicated}. */
    List<Suffix> replicated(Link link, Positions cuts) {
        return files.entrySet().stream()
                .filter(file -> file.getValue().equals(link.spec().id()))
                .flatMap(file -> read(file.getKey()).replicated(cuts).stream())
                .toList();
    }

    /** Gives what each has beyond its cut. It goes once the action has taken that. */
    void drain(Link link, Positions cuts, Consumer<Tail> action) {
        remove(link.spec().id()::equals, file -> read(file).beyond(cuts).ifPresent(action));
    }

    private static Tail read(Path file) {
        try {
            return Packet.read(Files.readAllBytes(file), Tail.class);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    void forget(Predicate<UUID> links) {
        remove(links, file -> {});
    }

    private void remove(Predicate<UUID> links, Consumer<Path> first) {
        files.forEach((file, link) -> {
            if (links.test(link)) {
                first.accept(file);
                file.toFile().delete();
                files.remove(file);
            }
        });
    }
}
