package io.twinlog.agent.fence;

import io.twinlog.core.link.Link;
import io.twinlog.core.link.Shadow;
import java.util.List;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * What an answer says of one group or transaction, by the log that it rests on.
 *
 * @param links those that it belongs to
 * @param possibleLinks those that a transactional ID may yet turn out to belong to
 * @param withdraw replaces it with an error; null if it is the whole answer
 * @param transactionalId null unless it rests on that ID's entry alone
 * @param held false if it goes to a broker that holds the client's answer itself; see {@link AddedWrites}
 * @param oneOf unless it is empty, the standby of at least one of these must have it
 */
record Statement(
        Shadow log,
        int partition,
        List<Link> links,
        List<Link> possibleLinks,
        @Nullable Consumer<Errors> withdraw,
        @Nullable String transactionalId,
        boolean held,
        List<Link> oneOf) {
    Statement(
            Shadow log,
            int partition,
            List<Link> links,
            List<Link> possibleLinks,
            @Nullable Consumer<Errors> withdraw) {
        this(log, partition, links, possibleLinks, withdraw, null, true, List.of());
    }

    Statement awaitedElsewhere() {
        return new Statement(log, partition, links, possibleLinks, withdraw, transactionalId, false, oneOf);
    }

    Statement awaitingOneOf(List<Link> any) {
        return new Statement(log, partition, links, possibleLinks, withdraw, transactionalId, held, any);
    }
}
