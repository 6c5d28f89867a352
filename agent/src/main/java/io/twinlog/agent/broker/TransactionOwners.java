package io.twinlog.agent.broker;

import io.twinlog.core.link.Link;
import io.twinlog.core.link.NameFilter;
import java.util.Optional;

/** Whose a transaction is. Kafka knows neither whose offsets it holds, nor what it wrote once it has ended. */
public interface TransactionOwners {
    /** Whether an ID's latest transaction is the link's. Empty if that is not stored, as for one from before the link. */
    Optional<Boolean> belongs(String transactionalId, Link link);

    /** Under a link of everything, all are that link's. */
    static boolean areStored(LinkView view) {
        return view.links().stream().anyMatch(link -> !link.spec().coversAll());
    }

    static boolean hasAllTopics(Link link) {
        return link.spec().topics().equals(NameFilter.ALL);
    }
}
