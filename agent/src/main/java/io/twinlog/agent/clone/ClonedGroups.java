package io.twinlog.agent.clone;

import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.groups.coordinator.GroupRecords;
import io.twinlog.agent.groups.coordinator.Leftovers;
import io.twinlog.agent.groups.standby.ShadowReader;
import io.twinlog.agent.log.Batches;
import io.twinlog.core.groups.Commit;
import io.twinlog.core.groups.GroupLedger;
import io.twinlog.core.groups.ShareOffsets;
import io.twinlog.core.groups.Slot;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Position;
import io.twinlog.core.report.RehearsalReport.GroupRun;
import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.FileRecords;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.group.GroupCoordinatorRecordSerde;
import org.apache.kafka.coordinator.group.generated.OffsetCommitKey;
import org.apache.kafka.coordinator.group.generated.OffsetCommitValue;
import org.apache.kafka.storage.internals.log.LogFileUtils;

/** One partition of a clone's offsets log. It has offsets and no members, so that nobody waits for production's. */
record ClonedGroups(Map<String, Map<Slot, Commit>> offsets, Set<String> shareGroups) {
    private static final GroupCoordinatorRecordSerde SERDE = new GroupCoordinatorRecordSerde();

    /** Empty while the shadow cannot tell the writer's groups. */
    static Optional<ClonedGroups> read(ShadowReader reader, LinkView view, Link link) {
        boolean atEnd = false;
        while (!atEnd) {
            atEnd = reader.read(link, Duration.ZERO);
        }
        if (!reader.describes(link.generation()) || reader.isStale(link) || reader.isShortOfPoint(link)) {
            return Optional.empty();
        }
        ClonedGroups found = new ClonedGroups(new TreeMap<>(), new TreeSet<>());
        reader.ledger().copy(reader.ledger().names()).forEach((name, group) -> {
            if (!view.hasGroup(link.spec(), ShareOffsets.owner(name))) {
                return;
            }
            if (ShareOffsets.isHolder(name)) {
                found.shareGroups.add(ShareOffsets.owner(name));
            } else if (!Leftovers.isReserved(name)) {
                found.offsets.put(name, group.offsets());
            }
        });
        return Optional.of(found);
    }

    /**
     * Returns the log's end.
     *
     * @param within what the clone's logs leave of a commit
     */
    long write(Path folder, BiFunction<Slot, Commit, Optional<Commit>> within, long nowMs) throws IOException {
        long end = 0;
        try (FileChannel file = FileChannel.open(
                LogFileUtils.logFile(folder.toFile(), 0).toPath(),
                StandardOpenOption.CREATE_NEW,
                StandardOpenOption.WRITE)) {
            for (var group : offsets.entrySet()) {
                List<SimpleRecord> records = new ArrayList<>();
                group.getValue()
                        .forEach((slot, commit) -> within.apply(slot, commit)
                                .map(kept -> GroupRecords.offset(group.getKey(), slot, kept.renewed(nowMs)))
                                .ifPresent(record -> records.add(new SimpleRecord(
                                        nowMs, SERDE.serializeKey(record), SERDE.serializeValue(record)))));
                MemoryRecords.withRecords(end, Compression.NONE, 0, records.toArray(SimpleRecord[]::new))
                        .writeFullyTo(file);
                end += records.size();
            }
        }
        return end;
    }

    /** The groups that have committed since, from the files, so that a clone which crashed is reported too. */
    static List<GroupRun> runs(Path folder, long writtenBelow) throws IOException {
        GroupLedger<Void> given = new GroupLedger<>();
        GroupLedger<Void> since = new GroupLedger<>();
        try (Stream<Path> files = Files.list(folder)) {
            for (File file : files.sorted()
                    .map(Path::toFile)
                    .filter(LogFileUtils::isLogFile)
                    .toList()) {
                FileRecords segment = FileRecords.open(file, false);
                try {
                    segment.batches().forEach(batch -> apply(batch, batch.baseOffset() < writtenBelow ? given : since));
                } finally {
                    segment.channel().close();
                }
            }
        }
        List<GroupRun> runs = new ArrayList<>();
        for (String group : since.names()) {
            since.slots(group).stream()
                    .collect(Collectors.groupingBy(Slot::topic))
                    .forEach((topic, slots) -> runs.add(new GroupRun(
                            group, topic, slots.size(), sum(given, group, slots), sum(since, group, slots))));
        }
        return runs;
    }

    private static long sum(GroupLedger<Void> ledger, String group, List<Slot> slots) {
        return slots.stream()
                .map(slot -> ledger.offset(group, slot))
                .filter(Objects::nonNull)
                .mapToLong(Commit::offset)
                .sum();
    }

    private static void apply(RecordBatch batch, GroupLedger<Void> ledger) {
        for (Record record : batch) {
            if (batch.isControlBatch()) {
                ledger.endTransaction(batch.producerId(), Batches.isCommit(batch), new Position(record.offset(), 0));
                ledger.release(marker -> true, (producer, marker) -> true);
                continue;
            }
            CoordinatorRecord decoded = GroupRecords.decode(record);
            if (decoded != null && decoded.value() != null && decoded.key() instanceof OffsetCommitKey key) {
                Commit commit =
                        GroupRecords.commit((OffsetCommitValue) decoded.value().message());
                if (batch.isTransactional()) {
                    ledger.commitInTransaction(
                            batch.producerId(),
                            batch.producerEpoch(),
                            key.group(),
                            GroupRecords.slot(key),
                            commit,
                            record.offset());
                } else {
                    ledger.commit(key.group(), GroupRecords.slot(key), commit, record.offset());
                }
            }
        }
    }
}
