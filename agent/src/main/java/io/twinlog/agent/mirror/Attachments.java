package io.twinlog.agent.mirror;

import io.twinlog.agent.broker.Broker;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.NoAnswer;
import io.twinlog.core.call.Store;
import io.twinlog.core.link.Link;
import java.time.Duration;
import java.util.Map;

/** Stores notes with their link, in the metadata log. */
public final class Attachments {
    static final Duration TIMEOUT = Duration.ofSeconds(5);

    private Attachments() {}

    /** Blocks. Empty JSON removes one. */
    public static void store(Broker broker, Link link, Map<String, String> changes) {
        store(broker, link, link, changes);
    }

    /** The same, with a change of the link's state. */
    static void store(Broker broker, Link link, Link next, Map<String, String> changes) {
        if (!changes.isEmpty()
                && !broker.network()
                        .await(Address.CONTROLLER, new Store.CommitLink(link.at(), next, changes), TIMEOUT)
                        .applied()) {
            throw new NoAnswer("link " + link.name() + " has moved on");
        }
    }
}
