package io.twinlog.lab.drill.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.lab.drill.plan.Layout;
import io.twinlog.lab.drill.plan.Profiles;
import io.twinlog.lab.drill.record.Timeline.Tear;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.FileRecords;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplicaLogTest {
    private static final long TRANSACTION = Story.TRANSACTOR.id(1);

    private Layout layout = new Story().layout;
    private final Path dir;

    ReplicaLogTest(@TempDir Path dir) {
        this.dir = dir;
    }

    /** A batch whose value is only the drill's header, so it needs no filler. */
    private static MemoryRecords data(long offset, int epoch, long transaction) {
        byte[] value = ByteBuffer.allocate(24)
                .putLong(Story.TRANSACTOR.id((int) offset))
                .putLong(transaction)
                .array();
        return MemoryRecords.withTransactionalRecords(
                offset, Compression.NONE, 7, (short) 0, 0, epoch, new SimpleRecord(0, value));
    }

    private List<Path> broker(String name, MemoryRecords... batches) throws IOException {
        Path folder = Files.createDirectories(
                dir.resolve(name).resolve(layout.name(Story.DEBITS).toString()));
        try (FileRecords segment = FileRecords.open(folder.resolve("0.log").toFile())) {
            for (MemoryRecords batch : batches) {
                segment.append(batch);
            }
        }
        Files.writeString(folder.resolve("leader-epoch-checkpoint"), "0\n3\n0 0\n1 1\n3 3\n");
        return List.of(dir.resolve(name));
    }

    @Test
    void findsWhatAnElectionWillDiscardAndWhoseMarkerThatIs() throws IOException {
        MemoryRecords marker = MemoryRecords.withEndTransactionMarker(
                1, 0, 0, 7, (short) 0, new EndTransactionMarker(ControlRecordType.COMMIT, 0));
        assertThat(ReplicaLog.tears(
                        layout,
                        broker("behind", data(0, 0, TRANSACTION)),
                        broker("ahead", data(0, 0, TRANSACTION), marker)))
                .isEqualTo(Map.of(Story.DEBITS, new Tear(1, 2, Set.of(TRANSACTION))));
    }

    @Test
    void aTearBeginsWhereTheEpochsPartEvenIfCompactionRemovedTheBatchThere() throws IOException {
        layout = new Layout(Profiles.parse("partitions = 7\ntopics = 7\ncompacted = true"));
        List<Path> ahead = broker("ahead", data(0, 0, 1), data(2, 1, 1));
        List<Path> parted = broker("parted", data(0, 0, 1), data(1, 0, 2));
        List<Path> behind = broker("behind", data(0, 0, 1), data(1, 1, 2));
        Files.writeString(
                parted.get(0).resolve(layout.name(Story.DEBITS).toString()).resolve("leader-epoch-checkpoint"),
                "0\n1\n0 0\n");

        assertThat(ReplicaLog.tears(layout, parted, ahead))
                .isEqualTo(Map.of(Story.DEBITS, new Tear(1, 3, Set.of(1L, 2L))));
        assertThat(ReplicaLog.tears(layout, behind, ahead)).isEqualTo(Map.of(Story.DEBITS, new Tear(2, 3, Set.of(1L))));
    }
}
