package io.twinlog.agent.migration;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.call.Access;
import io.twinlog.agent.log.Leader;
import io.twinlog.core.Call;
import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.call.Address;
import io.twinlog.core.sync.Names;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.storage.internals.log.LogSegment;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/**
 * What a copy gives up because its source has lost it. A migration has no quarantine, so the copy's leader keeps it in its
 * log directory, as segments that Kafka ignores and its tools read. Only an operator deletes them.
 */
final class DroppedRecords {
    private static final String SUFFIX = ".dropped.log";
    private static final int MOST_NAMED = 20;
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    /** To each broker. */
    record ListDropped() implements Call<DroppedFiles> {}

    record DroppedFiles(List<String> paths) {}

    private DroppedRecords() {}

    static void serve(Broker broker) {
        broker.calls().serve(ListDropped.class, Access.NODE, (call, caller) -> list(broker));
    }

    /**
     * Returns once the records from that offset on are on the disk.
     *
     * @param truncates otherwise the whole copy is deleted next, and its files can be shared
     */
    static void keep(Leader copy, long from, boolean truncates) {
        UnifiedLog log = copy.log();
        String name = "%.150s-%d.%s".formatted(copy.name().topic(), copy.name().partition(), UUID.randomUUID());
        try {
            for (LogSegment segment : List.copyOf(log.logSegments())) {
                var first = segment.translateOffset(Math.max(from, segment.baseOffset()));
                if (first == null) {
                    continue;
                }
                Path file = Path.of(log.parentDir(), "%020d.%s%s".formatted(segment.baseOffset(), name, SUFFIX));
                if (truncates) {
                    copyTail(segment, first.position, file);
                } else {
                    segment.log().flush();
                    Files.createLink(file, segment.log().file().toPath());
                }
            }
            Utils.flushDir(Path.of(log.parentDir()));
        } catch (IOException e) {
            throw new NoAnswer(
                    "the source has lost records, and they cannot be saved in " + log.parentDir() + ": " + e);
        }
    }

    private static void copyTail(LogSegment segment, long position, Path file) throws IOException {
        try (FileChannel to = FileChannel.open(file, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
                InputStream tail = Files.newInputStream(segment.log().file().toPath())) {
            tail.skipNBytes(position);
            tail.transferTo(Channels.newOutputStream(to));
            to.force(true);
        } catch (IOException e) {
            Files.deleteIfExists(file);
            throw e;
        }
    }

    /** Blocks. A broker that is silent is named elsewhere. */
    static Optional<String> problem(Broker broker) {
        List<String> paths = Futures.await(Futures.all(broker.liveBrokers().stream()
                        .map(id -> broker.network()
                                .call(new Address.Broker(id), new ListDropped(), TIMEOUT)
                                .exceptionally(silence -> new DroppedFiles(List.of())))
                        .toList()))
                .stream()
                .flatMap(files -> files.paths().stream())
                .toList();
        return paths.isEmpty()
                ? Optional.empty()
                : Optional.of("The source has lost records that were copied, and they are now only in "
                        + Names.some(paths) + "; read each *" + SUFFIX
                        + " with kafka-dump-log.sh --print-data-log, and then delete it.");
    }

    private static DroppedFiles list(Broker broker) throws IOException {
        List<String> paths = new ArrayList<>();
        for (String logDir : broker.server().config().logDirs()) {
            try (DirectoryStream<Path> files = Files.newDirectoryStream(Path.of(logDir), "*" + SUFFIX)) {
                files.forEach(file -> paths.add(file + " on broker " + broker.brokerId()));
            }
        }
        return new DroppedFiles(paths.stream().sorted().limit(MOST_NAMED).toList());
    }
}
