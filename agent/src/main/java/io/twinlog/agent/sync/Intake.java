package io.twinlog.agent.sync;

import io.twinlog.agent.controller.ControllerCalls;
import io.twinlog.core.Call;
import io.twinlog.core.Refusal;
import io.twinlog.core.sync.Catalog;
import io.twinlog.core.sync.Names;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What a cluster does to take in another's topics, for a migration as for a link. Its methods block. */
public final class Intake {
    private final LocalMetadata metadata;
    private final SharedProducers producers;
    private final LinkSetup setup;

    Intake(LocalMetadata metadata, SharedProducers producers, LinkSetup setup) {
        this.metadata = metadata;
        this.producers = producers;
        this.setup = setup;
    }

    /** Gives the cluster producer IDs of its own, and its coordinators' logs. */
    public void prepare() {
        producers.moveToOwnRange();
        setup.createCoordinatorLogs();
    }

    /** Refuses while a producer runs here with an ID that the source may have issued too. */
    public void retireSharedProducers(String sourceClusterId) {
        if (!producers.isUnsettledWith(sourceClusterId)) {
            return;
        }
        List<String> sharing = producers.moveToOwnRange();
        if (!sharing.isEmpty()) {
            throw new Refusal("These producers on this cluster use producer IDs that the source may have issued too: "
                    + Names.some(sharing) + "; restart them, which now gives them new IDs.");
        }
    }

    /** Fences the idle transactional producers that have one of these IDs of the source's, or with null any that it may have issued. */
    public void fenceClashing(@Nullable Set<Long> ids) {
        producers.fenceIdle(ids);
    }

    /** Returns once this broker has applied the change, with Kafka's reason for each part that it declined. */
    public Map<String, String> change(Call<ControllerCalls.Applied> call) {
        return metadata.change(call).refused();
    }

    /** Whether {@link #retireSharedProducers} has anything to do. */
    public boolean maySharedProducersMeet(String sourceClusterId) {
        return producers.isUnsettledWith(sourceClusterId);
    }

    public void reach(long metadataOffset) {
        metadata.reach(metadataOffset);
    }

    public Catalog catalog(Predicate<String> topics) {
        return metadata.catalog(metadata.seen().image(), topics);
    }
}
