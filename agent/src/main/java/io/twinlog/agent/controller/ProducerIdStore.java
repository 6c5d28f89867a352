package io.twinlog.agent.controller;

import io.twinlog.agent.broker.AgentFeature;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.core.link.StateCodec;
import io.twinlog.core.store.Json;
import io.twinlog.core.sync.NewProducers;
import io.twinlog.core.sync.OldProducerIds;
import io.twinlog.core.sync.ProducerIdRanges;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.apache.kafka.common.metadata.ProducerIdsRecord;
import org.apache.kafka.controller.TwinlogQuorum;

/** Moves the cluster into its own range of producer IDs, and remembers whether it had issued any before. */
final class ProducerIdStore {
    private final TwinlogQuorum quorum;
    private final String clusterId;
    private final LongSupplier wallMillis;

    ProducerIdStore(TwinlogQuorum quorum, String clusterId, LongSupplier wallMillis) {
        this.quorum = quorum;
        this.clusterId = clusterId;
        this.wallMillis = wallMillis;
    }

    Map<String, String> claim(ControllerCalls.ClaimProducerIds call, Batch batch) {
        AgentFeature.checkEveryNode(quorum.brokers(), quorum.controllers());
        long before = quorum.nextProducerId();
        long next = ProducerIdRanges.neverIssued(
                ProducerIdRanges.nextWhenLinked(clusterId, before), wallMillis.getAsLong());
        // Replaying a record that does not raise the next ID would kill the controller.
        if (next > before) {
            batch.add(new ProducerIdsRecord().setBrokerId(-1).setBrokerEpoch(-1).setNextProducerId(next));
        }
        Map<String, String> settings = quorum.settings(LinkView.STATE);
        Optional<OldProducerIds> old = OldProducerIds.of(
                StateCodec.attachment(settings, OldProducerIds.OWNER, OldProducerIds.KEY)
                        .map(json -> Json.read(json, OldProducerIds.class)),
                before);
        String peer = call.settledWith();
        old.map(ids -> Map.of(OldProducerIds.KEY, Json.write(peer == null ? ids : ids.settled(peer))))
                .ifPresent(note -> LinkStore.write(StateCodec.changes(settings, OldProducerIds.OWNER, note), batch));
        return Map.of();
    }

    static void noteNewProducers(TwinlogQuorum quorum, Batch batch) {
        Map<String, String> note = Map.of(NewProducers.KEY, Json.write(new NewProducers(quorum.nextProducerId())));
        LinkStore.write(StateCodec.changes(quorum.settings(LinkView.STATE), NewProducers.OWNER, note), batch);
    }
}
