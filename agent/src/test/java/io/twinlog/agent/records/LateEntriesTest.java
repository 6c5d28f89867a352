package io.twinlog.agent.records;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.agent.WithLog;
import io.twinlog.agent.records.LogCalls.Entry;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;

class LateEntriesTest extends WithLog {
    @Test
    void aLateEntryReplacesNeitherANoteNorAPurge() {
        append("earlier", null);
        append("replayed", new byte[1]);
        append("purged", null);
        List<Entry> late = Stream.of("earlier", "replayed", "purged", "new")
                .map(key -> new Entry(key, new byte[1], 1L))
                .toList();

        assertThat(LateEntries.voided(late, () -> log))
                .extracting(Entry::key)
                .containsExactly("earlier", "void", "void", "new");
        assertThat(LateEntries.voided(List.of(new Entry("replayed", null), late.get(3)), () -> log))
                .extracting(Entry::key)
                .containsExactly("replayed", "new");
    }

    @Test
    void ofTwoThatShareAnAppendTheFirstStands() {
        Entry entry = new Entry("range", new byte[1], 0L);

        assertThat(LateEntries.voided(List.of(entry, entry), () -> log))
                .extracting(Entry::key)
                .containsExactly("range", "void");
    }

    private void append(String key, byte[] value) {
        log.appendAsFollower(
                MemoryRecords.withRecords(
                        log.logEndOffset(), Compression.NONE, 0, new SimpleRecord(Utils.utf8(key), value)),
                0);
    }
}
