package io.twinlog.agent.mirror.writer;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.agent.broker.TestBroker;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.mirror.Alignment;
import io.twinlog.core.mirror.Lineage;
import io.twinlog.core.store.Json;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ElectedLineagesTest {
    @Test
    void aCopyIsDistrustedOnceTheNoteOfItsElectionMayBeGone(@TempDir Path folder) throws Exception {
        TestBroker node = new TestBroker(folder, Map.of());
        try {
            UnifiedLog log = node.host(TestBroker.ledBy(2, 9)).localLogOrException();
            log.truncateFullyAndStartAt(100, Optional.empty());
            Lineage copy = new Lineage(0, 50, List.of(new Lineage.Era(3, 20)));
            ElectedLineages lineages = new ElectedLineages(node.broker);
            assertThat(lineages.deletedConflict(log, copy, 5)).isEqualTo(Alignment.Log.NO_CONFLICT);

            var other = new ElectedLineages.Elected(new PartitionId(new UUID(1, 1), 0), 1, copy);
            var notes = new ElectedLineages.Stored(Collections.nCopies(ElectedLineages.MOST_LOGS, other));
            node.see(TestBroker.mirrored("main"), Map.of("elected.0.0", Json.write(notes)));

            assertThat(lineages.deletedConflict(log, copy, 5)).isEqualTo(20);
            assertThat(lineages.deletedConflict(log, copy, 3)).isEqualTo(Alignment.Log.NO_CONFLICT);
        } finally {
            node.stop();
        }
    }
}
