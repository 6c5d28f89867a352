package io.twinlog.core.move;

import io.twinlog.core.Call;
import io.twinlog.core.call.Done;
import io.twinlog.core.call.Store;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Positions;
import io.twinlog.core.link.Transfer;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The calls of a {@link Transfer}. Those to the standby's driver carry the writer's links. */
public interface MoveCalls {
    /** To each live broker of the writer. @param links the names of those that take part */
    record SurveyNames(Set<String> links) implements Call<Usage> {}

    /** To a driver of either cluster: fails with a refusal if its settings or notes keep the names where they are. */
    record CheckMovedNotes(Transfer transfer) implements Call<Done> {}

    /**
     * To each registered broker of the writer, which answers once it has seen that stage. If that closes the names, it waits
     * for the writes and commits that it had let in, and gives the groups' notes to the target.
     */
    record BringToRest(UUID transfer, Transfer.Stage stage) implements Call<Rest> {}

    /**
     * @param open the transactions that still have some of the names
     * @param ends once they are closed, of the moving topics and the coordinators' logs that it leads
     * @param logs how many those are in all
     */
    record Rest(List<String> open, Positions ends, int logs) {}

    /** To the standby's driver: could it take these names over in that time? */
    record CheckMove(Link from, @Nullable Link to, Transfer transfer, long timeoutMs) implements Call<Done> {}

    /** To the same: returns once a failover of either link would keep all below the ends. */
    record ReachMovedEnds(Link from, Link to, Positions ends) implements Call<Done> {}

    /** To each of the standby's brokers: which of the ends do the copies that it leads for a link hold and keep? */
    record ListReached(String link, Positions ends) implements Call<Reached> {}

    record Reached(Set<PartitionId> partitions) {}

    /** To the standby's driver: has a link's recovery point pass the coordinators' logs soon. */
    record HurryPoint(String link) implements Call<Done> {}

    /**
     * To the standby's driver, which decides each transfer once.
     *
     * @param ends null asks it to refuse
     */
    record DecideMove(Link from, Link to, @Nullable Positions ends) implements Call<Decided> {}

    /** @param links all of the standby's, by a linearizable read */
    record Decided(List<Link> links, @Nullable String refusal) {}

    /** To the other cluster's driver: all of its links, by a linearizable read. */
    record ReadAllLinks() implements Call<Store.Links> {}
}
