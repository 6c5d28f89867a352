package io.twinlog.agent.records;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.agent.WithLog;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.server.storage.log.FetchIsolation;
import org.junit.jupiter.api.Test;

class KeyedBatchesTest extends WithLog {
    @Test
    void anAnswerHasOnlyItsSectionAndEndsWhereTheSearchDid() throws IOException {
        for (String key : List.of("event/1", "held/1", "event/2", "held/2", "event/3", "event/4")) {
            log.appendAsFollower(
                    MemoryRecords.withRecords(
                            log.logEndOffset(), Compression.NONE, 0, new SimpleRecord(Utils.utf8(key), new byte[100])),
                    0);
        }
        int all = (int) log.size();

        assertThat(keys(all, all)).containsExactly("held/1", "held/2", "event/4");
        assertThat(keys(all - 1, all)).as("a read that ends in a batch").containsExactly("held/1", "held/2", "event/3");
        assertThat(keys(all, 1)).as("a full answer").containsExactly("held/1");
    }

    private List<String> keys(int searchedBytes, int enoughBytes) throws IOException {
        byte[] answer =
                KeyedBatches.of(log.read(0, searchedBytes, FetchIsolation.LOG_END, true).records, "held/", enoughBytes);
        return Utils.toList(
                        MemoryRecords.readableRecords(ByteBuffer.wrap(answer)).records())
                .stream()
                .map(record -> Utils.utf8(record.key()))
                .toList();
    }
}
