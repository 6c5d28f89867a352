package io.twinlog.agent.records;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.agent.records.HeldRanges.Held;
import io.twinlog.agent.records.HeldRanges.Lacking;
import io.twinlog.core.report.Suffix;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HeldFilesTest {
    private static final UUID KEY = new UUID(1, 1);
    private static final int EPOCH = 3;

    @Test
    void aFailedDiskHidesNoOther(@TempDir Path failed, @TempDir Path sound) throws IOException {
        Files.write(
                sound.resolve("twinlog-held." + KEY + "." + "0".repeat(20)),
                Utils.toArray(MemoryRecords.withRecords(0, Compression.NONE, EPOCH, new SimpleRecord(new byte[1]))
                        .buffer()));
        HeldFiles files = new HeldFiles(List.of(failed, sound), disk -> {
            if (disk.equals(failed)) {
                throw new IOException("Input/output error");
            }
            return Files.list(disk);
        });

        assertThat(files.keys()).containsExactly(KEY);
        assertThat(files.read(KEY, 1, EPOCH)).isPresent();
        files.delete(KEY);
        assertThat(sound).isEmptyDirectory();
        assertThatThrownBy(() -> files.read(KEY, 1, EPOCH)).isInstanceOf(IOException.class);
    }

    @Test
    void aHolderThatCannotReadItsFilesIsAskedLastAndIsNotGivenUp() {
        Held held = new Held("id", KEY, "main", 2, KEY, new Suffix("pay", 0, 0, 1), EPOCH, List.of(1, 2, 3));

        assertThat(HeldRanges.after(held, 1, new Lacking(Set.of(), Set.of(KEY))).holders())
                .containsExactly(2, 3, 1);
        assertThat(HeldRanges.after(held, 1, new Lacking(Set.of(KEY), Set.of())).holders())
                .containsExactly(2, 3);
        assertThat(HeldRanges.after(held, 1, new Lacking(Set.of(), null))).isEqualTo(held);
    }
}
