package io.twinlog.agent.status;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.call.Access;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.ProtocolVersion.AskVersion;
import io.twinlog.core.call.RoundTrip;
import io.twinlog.core.call.RoundTrip.TimeRoundTrip;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Times the line to another cluster, for an operator who chooses a link's mode. */
final class RoundTrips {
    private static final Duration TIMEOUT = Duration.ofSeconds(3);

    /** The first may have to connect, and any may meet a pause. */
    private static final int TRIES = 4;

    private RoundTrips() {}

    static void serve(Broker broker, LongSupplier nanos) {
        broker.calls().serve(TimeRoundTrip.class, Access.OPERATE, (call, caller) -> {
            Address peer = new Address.Peer(call.peerBootstrap(), call.peerClusterId());
            long shortest = Long.MAX_VALUE;
            for (int i = 0; i < TRIES; i++) {
                long began = nanos.getAsLong();
                broker.network().await(peer, new AskVersion(), TIMEOUT);
                shortest = Math.min(shortest, nanos.getAsLong() - began);
            }
            return new RoundTrip(TimeUnit.NANOSECONDS.toMillis(shortest));
        });
    }
}
