package io.twinlog.agent.sync;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.call.Access;
import io.twinlog.agent.controller.ControllerCalls;
import io.twinlog.core.Call;
import io.twinlog.core.call.Address;
import io.twinlog.core.link.Link;
import io.twinlog.core.sync.Catalog;
import io.twinlog.core.sync.TopicPlan;
import java.util.Map;
import org.apache.kafka.storage.internals.log.LogConfig;

/**
 * Makes an old writer's shadows as it hands a synchronous link over for the first time. The new writer's coordinators wait
 * for them, and it offers its topics only once it has opened. If this fails, topic sync makes them then.
 */
final class FirstShadows {
    private final Broker broker;
    private final LocalMetadata metadata;

    /** To any broker of the other cluster, whatever its role. The answer lists no topics. */
    record ReadCoordinatorLogs() implements Call<Catalog> {}

    FirstShadows(Broker broker, LocalMetadata metadata) {
        this.broker = broker;
        this.metadata = metadata;
        broker.calls().serve(ReadCoordinatorLogs.class, Access.NODE, (call, caller) -> ownLogs());
    }

    void afterMetadata(LinkView previous, LinkView view) {
        for (Link link : view.links()) {
            if (link.state().turnsRound()
                    && !link.equals(previous.link(link.name()))
                    && broker.isDriver()
                    && LocalMetadata.shadows(view.image(), link.spec()).isEmpty()) {
                broker.network()
                        .call(Address.peer(link.spec()), new ReadCoordinatorLogs(), LocalMetadata.CALL_TIMEOUT)
                        .thenAccept(theirs -> make(link, theirs));
            }
        }
    }

    private void make(Link link, Catalog theirs) {
        TopicPlan plan = TopicPlan.between(
                link.spec(), theirs, ownLogs(), Map.of(), LogConfig.configKeys().keySet());
        broker.network()
                .call(
                        Address.CONTROLLER,
                        new ControllerCalls.MirrorTopics(link.at(), plan.changes()),
                        LocalMetadata.CALL_TIMEOUT);
    }

    private Catalog ownLogs() {
        return metadata.catalog(metadata.seen().image(), topic -> false);
    }
}
