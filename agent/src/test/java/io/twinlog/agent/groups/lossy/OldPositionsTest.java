package io.twinlog.agent.groups.lossy;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.agent.broker.TestBroker;
import io.twinlog.agent.fence.FencedWriter;
import io.twinlog.core.link.Cuts;
import io.twinlog.core.link.Ending;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.NameFilter;
import io.twinlog.core.link.Positions;
import io.twinlog.core.store.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OldPositionsTest {
    @Test
    void aRequestThatSeesTheOpeningBeforeTheComponentsIsWatched(@TempDir Path folder) throws IOException {
        TestBroker node = new FencedWriter(folder, NameFilter.ALL, Map.of()).node;
        OldPositions positions = new OldPositions(node.broker);
        assertThat(positions.justFailedOver()).isFalse();

        Link link = node.broker.links().get(0);
        node.see(
                link,
                Map.of(
                        Cuts.KEY,
                        Json.write(new Cuts(link.generation(), Ending.LOSSY_FAILOVER, Positions.NONE, Set.of()))));

        assertThat(positions.justFailedOver()).isTrue();
    }
}
