package io.twinlog.agent.follow;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.follow.DescribeForClients.Host;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Store;
import io.twinlog.core.link.Link;
import io.twinlog.core.store.Json;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * The standby's brokers, as the writer last heard of them in a generation. They are stored with the link, so that a broker
 * that starts while the line is cut does not make its clients forget them.
 *
 * @param brokers those of each following listener
 */
record Spares(int generation, Map<String, List<Host>> brokers) {
    private static final String KEY = "spares";
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    static Optional<Spares> stored(Broker broker, Link link) {
        return broker.attachment(link.name(), KEY, Spares.class);
    }

    CompletableFuture<?> store(Broker broker, Link link) {
        return broker.network()
                .call(
                        Address.CONTROLLER,
                        new Store.CommitLink(link.at(), link, Map.of(KEY, Json.write(this))),
                        TIMEOUT);
    }
}
