package io.twinlog.agent.mirror.writer;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.Test;
import io.twinlog.core.link.PartitionId;
import java.util.Collections;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import io.twinlog.agent.broker.TestBroker;
import io.twinlog.core.mirror.Lineage;
import java.util.List;
import io.twinlog.core.mirror.Alignment;
import java.util.UUID;
import java.nio.file.Path;
import io.twinlog.core.store.Json;

import static org.assertj.core.api.Assertions.assertThat;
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
