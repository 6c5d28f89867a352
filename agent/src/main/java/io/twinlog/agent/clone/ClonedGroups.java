package io.twinlog.agent.clone;

import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.groups.coordinator.GroupRecords;
import io.twinlog.agent.groups.coordinator.Leftovers;
import io.twinlog.agent.groups.standby.ShadowReader;
import io.twinlog.agent.log.Batches;
import io.twinlog.core.groups.Commit;
import io.twinlog.core.groups.GroupLedger;
import io.twinlog.core.groups.OpenOffset;
import io.twinlog.core.groups.ShareOffsets;
import io.twinlog.core.groups.Slot;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Position;
import io.twinlog.core.link.Shadow;
import io.twinlog.core.producers.Outcomes;
import io.twinlog.core.report.AbortedTransaction;
import io.twinlog.core.report.RehearsalReport.GroupRun;
import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.FileRecords;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecordSerde;
import org.apache.kafka.coordinator.group.GroupCoordinatorRecordSerde;
import org.apache.kafka.coordinator.group.generated.OffsetCommitKey;
import org.apache.kafka.coordinator.group.generated.OffsetCommitValue;
import org.apache.kafka.image.MetadataImage;
import org.apache.kafka.storage.internals.log.LogFileUtils;

/** One partition of a clone's offsets log. It has offsets and no members, so that nobody waits for production's. */
record ClonedGroups(
        Map<String, Map<Slot, Commit>> offsets, List<ClonedShares.ShareStart> shares, List<OpenOffset> open) {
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
        ClonedGroups found = new ClonedGroups(
                new TreeMap<>(),
                new ArrayList<>(),
                reader.ledger().openOffsets().stream()
                        .filter(offset -> view.hasGroup(link.spec(), offset.group()))
                        .toList());
        reader.ledger().copy(reader.ledger().names()).forEach((name, group) -> {
            if (!view.hasGroup(link.spec(), ShareOffsets.owner(name))) {
                return;
            }
            if (ShareOffsets.isHolder(name)) {
                group.offsets()
                        .forEach((slot, start) -> found.shares.add(new ClonedShares.ShareStart(
                                ShareOffsets.owner(name),
                                slot.topic(),
                                new PartitionId(start.topicId(), slot.partition()),
                                start.offset())));
            } else if (!Leftovers.isReserved(name)) {
                found.offsets.put(name, new HashMap<>(group.offsets()));
            }
        });
        return Optional.of(found);
    }

    /** With another link's groups, once both are settled. */
    ClonedGroups and(ClonedGroups other) {
        Map<String, Map<Slot, Commit>> all = new TreeMap<>(offsets);
        all.putAll(other.offsets);
        return new ClonedGroups(
                all, Stream.concat(shares.stream(), other.shares.stream()).toList(), List.of());
    }

    /** @param index of this partition */
    Stream<AbortedTransaction> transactions(int index) {
        return open.stream().map(offset -> transaction(offset, index));
    }

    /** Lets the open offsets count whose transactions commit. */
    void settle(int index, Outcomes outcomes) {
        open.stream()
                .filter(offset -> outcomes.commits(transaction(offset, index)))
                .forEach(offset -> offsets.computeIfAbsent(offset.group(), first -> new HashMap<>())
                        .put(offset.slot(), offset.commit()));
    }

    private static AbortedTransaction transaction(OpenOffset offset, int index) {
        return new AbortedTransaction(
                offset.producerId(), offset.producerEpoch(), Shadow.OFFSETS.sourceTopic(), index, 0);
    }

    /** Returns the log's end. An offset beyond its log's cut is lowered, as at a failover. */
    long write(Path folder, MetadataImage image, Map<PartitionId, Position> cuts, long nowMs) throws IOException {
        List<CoordinatorRecord> records = new ArrayList<>();
        offsets.forEach((group, commits) -> commits.forEach((slot, commit) -> Optional.ofNullable(
                        image.topics().getTopic(slot.topic()))
                .map(topic -> new PartitionId(LinkView.id(topic.id()), slot.partition()))
                .filter(id -> commit.topicId().equals(Commit.NO_TOPIC_ID)
                        || commit.topicId().equals(id.topic()))
                .map(cuts::get)
                .map(cut -> commit.offset() > cut.offset() ? commit.loweredTo(cut) : commit)
                .ifPresent(kept -> records.add(GroupRecords.offset(group, slot, kept.renewed(nowMs))))));
        shares.stream()
                .filter(start -> cuts.containsKey(start.partition()))
                .collect(Collectors.groupingBy(ClonedShares.ShareStart::group))
                .forEach((group, starts) -> records.addAll(ClonedShares.ofGroup(group, starts)));
        return writeLog(folder, SERDE, records, nowMs);
    }

    /** A batch for each record, so that none outgrows its coordinator's buffer. */
    static long writeLog(Path folder, CoordinatorRecordSerde serde, List<CoordinatorRecord> records, long nowMs)
            throws IOException {
        long end = 0;
        try (FileChannel file = FileChannel.open(
                LogFileUtils.logFile(folder.toFile(), 0).toPath(),
                StandardOpenOption.CREATE_NEW,
                StandardOpenOption.WRITE)) {
            for (CoordinatorRecord record : records) {
                SimpleRecord bytes = new SimpleRecord(nowMs, serde.serializeKey(record), serde.serializeValue(record));
                MemoryRecords.withRecords(end++, Compression.NONE, 0, bytes).writeFullyTo(file);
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
