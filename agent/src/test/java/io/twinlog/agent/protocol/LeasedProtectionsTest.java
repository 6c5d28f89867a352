package io.twinlog.agent.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.agent.broker.Protections.Holding;
import io.twinlog.agent.broker.TestBroker;
import io.twinlog.core.flip.Driver;
import io.twinlog.core.lease.LeaseKeeper;
import io.twinlog.core.link.FailoverPolicy;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkMode;
import io.twinlog.core.link.LinkSpec;
import io.twinlog.core.link.LinkState;
import io.twinlog.core.link.Phase;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LeasedProtectionsTest {
    @Test
    void aCallerThatStillSeesTheDeposedWriterReleasesNothing(@TempDir Path folder) throws Exception {
        TestBroker node = new TestBroker(folder, Map.of());
        try {
            LinkSpec spec = TestBroker.mirrored("link")
                    .spec()
                    .with(new FailoverPolicy(FailoverPolicy.Mode.OFF, null, 4000, LinkMode.SYNC, 1000));
            Link standby = new Link(spec, new LinkState(2, Phase.FOLLOWING, 1));
            node.see(standby, Map.of());
            LeasedProtections protections = new LeasedProtections(
                    node.broker::view,
                    TestBroker.blank(LeaseKeeper.class),
                    TestBroker.blank(Driver.class),
                    TestBroker.blank(LedLogs.class));

            assertThat(protections.holding(new Link(spec, new LinkState(1, Phase.DEPOSED, 0))))
                    .isEqualTo(Holding.EVERYTHING);
            assertThat(protections.holding(standby)).isEqualTo(Holding.NOTHING);
        } finally {
            node.stop();
        }
    }
}
