package io.twinlog.agent.receipts;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Component;
import io.twinlog.agent.call.Access;
import io.twinlog.agent.call.Ticker;
import io.twinlog.core.call.Loop;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Protection.Stage;
import io.twinlog.core.receipts.Neighbours;
import io.twinlog.core.receipts.Neighbours.AskBrokerEpoch;
import io.twinlog.core.receipts.Neighbours.BrokerEpoch;
import java.time.Duration;
import java.util.Set;

/** Runs {@link Neighbours} in a broker. */
public final class NeighbourWatch implements Component {
    private static final Duration IDLE_LOOK = Duration.ofMillis(500);

    private final Ticker ticker;

    public NeighbourWatch(Broker broker, Loop loop) {
        Neighbours neighbours = new Neighbours(broker.brokerId(), broker.network(), loop);
        ticker = new Ticker(
                loop,
                Neighbours.LOOK,
                IDLE_LOOK,
                () -> neighbours.look(
                        broker.links().stream().anyMatch(NeighbourWatch::mayBeAwaited)
                                ? broker.liveBrokers()
                                : Set.of(),
                        broker.links().stream().anyMatch(NeighbourWatch::isAwaited)));
        broker.calls()
                .serve(
                        AskBrokerEpoch.class,
                        Access.NODE,
                        (call, caller) -> new BrokerEpoch(
                                broker.brokerId(),
                                broker.server().lifecycleManager().brokerEpoch()));
    }

    private static boolean mayBeAwaited(Link link) {
        return link.spec().synchronous() || isAwaited(link);
    }

    private static boolean isAwaited(Link link) {
        Stage stage = link.state().protection().stage();
        return link.phase().mirrors() && (stage == Stage.LEVELLING || stage == Stage.LEVEL);
    }

    @Override
    public void start() {
        ticker.wake();
    }

    @Override
    public void stop() {
        ticker.stop();
    }
}
