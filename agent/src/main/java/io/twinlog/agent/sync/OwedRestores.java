package io.twinlog.agent.sync;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.log.Attachments;
import io.twinlog.agent.sync.KeptCopies.RestoreApart;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.ProtocolVersion;
import io.twinlog.core.link.Link;
import io.twinlog.core.store.Json;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** On the driver: tells the other cluster of the restores that it missed, so that its own groups get their offsets too. */
final class OwedRestores {
    static final Duration PEER_TIMEOUT = Duration.ofSeconds(10);

    private static final String PREFIX = "owed-restore.";

    private OwedRestores() {}

    /** Blocks. */
    static void owe(Broker broker, Link link, RestoreApart call) {
        var late = new RestoreApart(call.deleted(), call.target(), call.offsets(), true);
        Attachments.store(broker, link, Map.of(PREFIX + call.target().id(), Json.write(late)));
    }

    /** Blocks. An older release would overwrite what its groups have committed since. */
    static void pay(Broker broker) {
        LinkView view = broker.view();
        for (Link link : broker.isDriver() ? view.links() : List.<Link>of()) {
            Attachments.all(view, link, PREFIX, RestoreApart.class).forEach((name, call) -> {
                if (view.topic(link, call.target().id()) == null) {
                    Attachments.store(broker, link, Map.of(name, ""));
                } else if (broker.protocolWith(link) >= ProtocolVersion.SEVENTH) {
                    broker.network().await(Address.peer(link.spec()), call, PEER_TIMEOUT);
                    Attachments.store(broker, link, Map.of(name, ""));
                }
            });
        }
    }
}
