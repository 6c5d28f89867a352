package io.twinlog.core.producers;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.link.LinkState;
import io.twinlog.core.link.Phase;
import io.twinlog.core.producers.Route.Lease;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class RouteTest {
    private static final int GENERATION = 5;

    private static Route route(Phase phase, Lease lease, int peerWrites) {
        return Route.of(new LinkState(1, phase, GENERATION), lease, peerWrites);
    }

    @Property(seed = "1")
    void onlyAWriterWithALeaseKeepsItsClients(
            @ForAll Phase phase, @ForAll Lease lease, @ForAll @IntRange(min = -1, max = 7) int peerWrites) {
        assertThat(route(phase, lease, peerWrites) == Route.HERE).isEqualTo(phase.takesWrites() && lease == Lease.HELD);
    }

    @Property(seed = "1")
    void clientsAreNeverSentToAnOlderGeneration(
            @ForAll Phase phase, @ForAll Lease lease, @ForAll @IntRange(min = -1, max = 4) int peerWrites) {
        assertThat(route(phase, lease, peerWrites)).isNotEqualTo(Route.PEER);
    }

    @Test
    void aStandbyRedirectsUntilItIsBeingPromoted() {
        assertThat(route(Phase.FOLLOWING, Lease.LOST, GENERATION)).isEqualTo(Route.PEER);
        assertThat(route(Phase.PROMOTING, Lease.LOST, GENERATION)).isEqualTo(Route.OPENING);
    }

    @Property(seed = "1")
    void noClientIsSentToAClusterThatDoesNotWriteYet(@ForAll Phase phase, @ForAll Lease lease) {
        assertThat(route(phase, lease, -1).leadsToPeer()).isFalse();
    }

    @Test
    void aWriterThatHasLostItsLeaseLetsItsClientsGo() {
        assertThat(route(Phase.WRITING, Lease.AWAITED, -1)).isEqualTo(Route.WAITING);
        assertThat(route(Phase.WRITING, Lease.LOST, -1)).isEqualTo(Route.AWAY);
        assertThat(route(Phase.WRITING, Lease.LOST, GENERATION + 1)).isEqualTo(Route.PEER);
    }
}
