package io.twinlog.lab.drill.check;

import static org.apache.kafka.common.record.internal.ControlRecordType.ABORT;
import static org.apache.kafka.common.record.internal.ControlRecordType.COMMIT;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.lab.drill.plan.Layout;
import io.twinlog.lab.drill.plan.Profiles;
import io.twinlog.lab.drill.record.Event;
import io.twinlog.lab.drill.record.Event.Started;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.FileRecords;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Six brokers hold the same batches of one partition, until a test changes those of the last. */
class ReplicaCheckTest {
    private static final String COMPACTED = "drill-compacted-0";
    private static final String LEDGER = "drill-ledger-4-0";
    private static final long PRODUCER = 7;

    private final Layout layout =
            new Layout(Profiles.parse("partitions = 7\ntopics = 7\ncompacted = true\ndeletions = true"));
    private final List<Event> general = new ArrayList<>();
    private final List<Path> brokers = new ArrayList<>();

    ReplicaCheckTest(@TempDir Path dir) throws IOException {
        for (int i = 0; i < 6; i++) {
            brokers.add(dir.resolve("broker-" + i));
            for (int partition = 0; partition < 7; partition++) {
                Files.createDirectories(
                        brokers.get(i).resolve(layout.name(partition).toString()));
            }
            Files.writeString(brokers.get(i).resolve("meta.properties"), "cluster.id=" + i / 3);
        }
    }

    private static SimpleRecord record(String key, @Nullable String value) {
        return new SimpleRecord(
                0, key.getBytes(StandardCharsets.UTF_8), value == null ? null : value.getBytes(StandardCharsets.UTF_8));
    }

    private static MemoryRecords plain(long offset, int epoch, String key, @Nullable String value) {
        return MemoryRecords.withRecords(offset, Compression.NONE, epoch, record(key, value));
    }

    private static MemoryRecords transactional(long offset, String key, String value) {
        return MemoryRecords.withTransactionalRecords(
                offset, Compression.NONE, PRODUCER, (short) 0, 0, 0, record(key, value));
    }

    private static MemoryRecords marker(long offset, ControlRecordType type) {
        return MemoryRecords.withEndTransactionMarker(
                offset, 0, 0, PRODUCER, (short) 0, new EndTransactionMarker(type, 0));
    }

    private static void write(Path folder, MemoryRecords... batches) throws IOException {
        Files.deleteIfExists(Files.createDirectories(folder).resolve("0.log"));
        try (FileRecords segment = FileRecords.open(folder.resolve("0.log").toFile())) {
            for (MemoryRecords batch : batches) {
                segment.append(batch);
            }
        }
    }

    private static void fileAbort(Path folder, long first, long marker) throws IOException {
        Files.write(
                folder.resolve("0.txnindex"),
                ByteBuffer.allocate(34)
                        .putShort((short) 0)
                        .putLong(PRODUCER)
                        .putLong(first)
                        .putLong(marker)
                        .array());
    }

    private void allHold(String partition, MemoryRecords... batches) throws IOException {
        for (Path broker : brokers) {
            write(broker.resolve(partition), batches);
        }
    }

    private Path last(String partition) {
        return brokers.get(5).resolve(partition);
    }

    private String ifLastHolds(String partition, MemoryRecords... batches) throws IOException {
        write(last(partition), batches);
        return broken();
    }

    private String broken() {
        List<Violation> violations =
                ReplicaCheck.judge(layout, brokers, general).violations();
        return violations.isEmpty() ? "" : violations.toString();
    }

    @Test
    void catchesAFollowerThatDiffersHasAHoleOrIsShort() throws IOException {
        MemoryRecords first = plain(0, 0, "a", "1");
        MemoryRecords second = plain(1, 1, "a", "2");
        MemoryRecords third = plain(2, 1, "a", "3");
        allHold(LEDGER, first, second, third);

        assertThat(broken()).isEmpty();
        assertThat(List.of(
                        ifLastHolds(LEDGER, first, plain(1, 0, "a", "2"), third),
                        ifLastHolds(LEDGER, first, plain(1, 1, "a", "x"), third),
                        ifLastHolds(LEDGER, first, third),
                        ifLastHolds(LEDGER, first)))
                .allSatisfy(found -> assertThat(found).contains("replicas-equal", "from offset 1 on"));
        assertThat(ifLastHolds(LEDGER, second, third)).contains("replicas-equal", "from offset 0 on");
    }

    @Test
    void catchesAReplicaThatLacksWhatTheWriterServes() throws IOException {
        MemoryRecords last = plain(2, 0, "a", "3");
        allHold("drill-trimmed-0", plain(0, 0, "a", "1"), plain(1, 0, "a", "2"), last);
        general.add(new Started(0, 1, 0, 0));

        assertThat(ifLastHolds("drill-trimmed-0", plain(1, 0, "a", "2"), last)).isEmpty();
        assertThat(ifLastHolds("drill-trimmed-0", last)).contains("head-kept", "serves them from 1");
        assertThat(ifLastHolds("drill-trimmed-0")).contains("head-kept");
    }

    @Test
    void catchesAMissingReplica() throws IOException {
        Utils.delete(last(LEDGER).toFile());
        assertThat(broken()).contains("replicas-equal", "has 5 replicas");
    }

    @Test
    void catchesAnEpochThatAReplicaDidNotFile() throws IOException {
        Files.writeString(last(LEDGER).resolve("leader-epoch-checkpoint"), "0\n3\n0 0\n1 1\n3 3\n");
        allHold(LEDGER, plain(0, 0, "a", "1"), plain(1, 1, "a", "1"), plain(2, 4, "a", "1"));
        assertThat(broken()).isEmpty();
        allHold(LEDGER, plain(0, 0, "a", "1"), plain(1, 1, "a", "1"), plain(2, 2, "a", "1"));
        assertThat(broken()).contains("epochs-filed", "offset 2 has leader epoch 2");
    }

    @Test
    void aCompactedFollowerMayLackOnlyWhatCompactionRemoves() throws IOException {
        MemoryRecords old = plain(0, 0, "a", "1");
        MemoryRecords latest = plain(1, 0, "a", "2");
        MemoryRecords deleted = plain(2, 0, "b", "1");
        MemoryRecords tombstone = plain(3, 0, "b", null);
        MemoryRecords end = plain(4, 0, "c", "1");
        allHold(COMPACTED, old, latest, deleted, tombstone, end);

        assertThat(ifLastHolds(COMPACTED, latest, tombstone, end)).isEmpty();
        assertThat(ifLastHolds(COMPACTED, latest, end)).isEmpty();
        assertThat(ifLastHolds(COMPACTED, end)).contains("replicas-equal", "at offset 1");
        assertThat(ifLastHolds(COMPACTED, old, end)).contains("replicas-equal", "at offset 0");
        assertThat(ifLastHolds(COMPACTED, latest, deleted, end)).contains("replicas-equal", "at offset 2");
        assertThat(ifLastHolds(COMPACTED, plain(1, 0, "a", "x"), end)).contains("replicas-equal", "at offset 1");
    }

    @Test
    void aReplicaWhoseCleanerWasKilledHalfWayIsNotJudgedByItsKeys() throws IOException {
        allHold(COMPACTED, plain(0, 0, "a", "1"), plain(1, 0, "b", "1"));
        Files.createFile(last(COMPACTED).resolve("0.log.swap"));
        assertThat(ifLastHolds(COMPACTED, plain(1, 0, "b", "1"))).isEmpty();
    }

    @Test
    void catchesACompactedFollowerWhoseAbortedRecordOutlivedItsMarker() throws IOException {
        MemoryRecords later = transactional(2, "b", "1");
        allHold(COMPACTED, later, marker(3, COMMIT));
        fileAbort(last(COMPACTED), 0, 1);

        assertThat(ifLastHolds(COMPACTED, transactional(0, "a", "1"), marker(1, ABORT), later, marker(3, COMMIT)))
                .isEmpty();
        assertThat(ifLastHolds(COMPACTED, transactional(0, "a", "1"), later, marker(3, COMMIT)))
                .contains("replicas-equal", "at offset 0");
    }

    @Test
    void catchesACompactedFollowerThatLacksAnOpenTransactionsRecord() throws IOException {
        allHold(COMPACTED, transactional(0, "a", "1"), plain(1, 0, "a", "2"));
        assertThat(ifLastHolds(COMPACTED, plain(1, 0, "a", "2"))).contains("replicas-equal", "at offset 0");
    }

    @Test
    void catchesAnIndexOfAbortsThatWouldShowAnAbortOrHideACommit() throws IOException {
        allHold(LEDGER, transactional(0, "a", "1"), marker(1, COMMIT), transactional(2, "a", "2"), marker(3, ABORT));
        for (Path broker : brokers) {
            fileAbort(broker.resolve(LEDGER), 2, 3);
        }
        assertThat(broken()).isEmpty();

        fileAbort(last(LEDGER), 0, 3);
        assertThat(broken()).contains("aborts-filed", "offset 0 is COMMITTED");
        Files.delete(last(LEDGER).resolve("0.txnindex"));
        assertThat(broken()).contains("aborts-filed", "offset 2 is ABORTED");
    }

    @Test
    void anInternalTopicMayDifferOnlyBetweenClustersAndAtItsEnd() throws IOException {
        String offsets = "__consumer_offsets-0";
        allHold(offsets, plain(0, 0, "a", "1"), plain(1, 0, "b", "1"));
        for (Path broker : brokers.subList(0, 3)) {
            write(broker.resolve(offsets), plain(0, 5, "c", "1"));
        }

        assertThat(ifLastHolds(offsets, plain(0, 0, "a", "1"))).isEmpty();
        assertThat(ifLastHolds(offsets, plain(0, 0, "a", "1"), plain(1, 0, "mark", "1")))
                .contains("replicas-equal", "from offset 1 on");
    }
}
