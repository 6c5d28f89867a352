package io.twinlog.agent.log;

import io.twinlog.agent.broker.BrokerNetwork;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.NoAnswer;
import io.twinlog.core.call.Store;
import io.twinlog.core.link.Link;
import java.time.Duration;
import java.util.Map;

/** Stores mirroring's notes with their link, in the metadata log. */
public final class Attachments {
    public static final Duration TIMEOUT = Duration.ofSeconds(5);

    private Attachments() {}

    /** Blocks. Empty JSON removes one. */
    public static void store(BrokerNetwork network, Link link, Map<String, String> changes) {
        if (!changes.isEmpty()
                && !network.await(Address.CONTROLLER, new Store.CommitLink(link.at(), link, changes), TIMEOUT)
                        .applied()) {
            throw new NoAnswer("link " + link.name() + " has moved on");
        }
    }
}
