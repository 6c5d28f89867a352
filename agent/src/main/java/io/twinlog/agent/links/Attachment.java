package io.twinlog.agent.links;

import io.twinlog.agent.broker.Broker;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.NoAnswer;
import io.twinlog.core.call.Store;
import io.twinlog.core.link.Link;
import io.twinlog.core.store.Json;
import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Stores one value with a link, in the metadata log. */
public final class Attachment {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private Attachment() {}

    /** Blocks, and fails if the link has changed. Null removes the value. */
    public static void store(Broker broker, Link link, String name, @Nullable Object value) {
        var commit = new Store.CommitLink(link.at(), link, Map.of(name, value == null ? "" : Json.write(value)));
        if (!broker.network().await(Address.CONTROLLER, commit, TIMEOUT).applied()) {
            throw new NoAnswer("link " + link.name() + " has moved on");
        }
    }
}
