package io.twinlog.agent.controller;

import io.twinlog.agent.broker.LinkView;
import io.twinlog.core.Refusal;
import io.twinlog.core.call.Done;
import io.twinlog.core.call.Store;
import io.twinlog.core.link.EpochBands;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Shadow;
import io.twinlog.core.sync.Names;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.metadata.PartitionRecord;
import org.apache.kafka.controller.TwinlogQuorum;
import org.apache.kafka.server.common.ApiMessageAndVersion;

/** Keeps leader epochs in their bands. */
final class Epochs {
    /** Its leader epochs are the coordinator epochs in markers, which must also rise from one generation to the next. */
    private static final String TRANSACTION_LOG = Shadow.TRANSACTIONS.sourceTopic();

    private final MetadataLog log;

    Epochs(MetadataLog log) {
        this.log = log;
    }

    /** The lowest leader epoch that a partition of the topic may have here. */
    static int floor(List<Link> links, String topic) {
        int band = 0;
        for (Link link : links) {
            if (MetadataLog.isShadow(link.spec(), topic)) {
                band = EpochBands.SHADOW_BAND;
            } else if (link.spec().coversTopic(topic) || topic.equals(TRANSACTION_LOG)) {
                band = Math.max(band, link.state().localBand());
            }
        }
        return EpochBands.firstEpoch(band);
    }

    /** Each batch looks afresh at what is left, so a controller change in between loses nothing. */
    CompletableFuture<Done> raise(Store.RaiseEpochs call) {
        return log.write("RaiseEpochs", batch -> raise(log.linkAt(call.link()), Integer.MAX_VALUE, batch))
                .thenCompose(written -> written.answer() ? CompletableFuture.completedFuture(Done.DONE) : raise(call));
    }

    CompletableFuture<Done> raiseSome(Store.RaiseSomeEpochs call) {
        return log.write("RaiseSomeEpochs", batch -> raise(log.linkAt(call.link()), call.most(), batch))
                .thenApply(written -> Done.DONE);
    }

    /** Returns whether none is left. */
    private boolean raise(Link link, int most, Batch batch) {
        int raised = 0;
        TwinlogQuorum quorum = log.quorum();
        log.hurry();
        List<Link> only = List.of(link);
        for (Map.Entry<String, Uuid> topic : quorum.topics().entrySet()) {
            int floor = floor(only, topic.getKey());
            Uuid id = topic.getValue();
            for (int index = quorum.partitionCount(id) - 1; index >= 0; index--) {
                if (quorum.partition(id, index).orElseThrow().leaderEpoch < floor
                        && (raised++ == most || !set(id, index, floor, batch))) {
                    return false;
                }
            }
        }
        return true;
    }

    CompletableFuture<Done> bump(Store.BumpEpochs call) {
        return log.write("BumpEpochs", batch -> bump(call.partitions(), batch))
                .thenCompose(written -> written.answer() ? CompletableFuture.completedFuture(Done.DONE) : bump(call));
    }

    private boolean bump(List<Store.Bump> bumps, Batch batch) {
        log.hurry();
        for (Store.Bump bump : new LinkedHashSet<>(bumps)) {
            Uuid topic = LinkView.kafkaId(bump.partition().topic());
            int index = bump.partition().index();
            int from = bump.fromLeaderEpoch();
            if (log.quorum()
                    .partition(topic, index)
                    .filter(partition -> partition.leaderEpoch == from)
                    .isEmpty()) {
                continue;
            }
            if (EpochBands.bandOf(from + 1) != EpochBands.bandOf(from)) {
                throw new Refusal(
                        "A partition has used every leader epoch of its generation; switch over to start a new one.");
            }
            if (!set(topic, index, Math.max(from + 1, bump.atLeast()), batch)) {
                return false;
            }
        }
        return true;
    }

    private boolean set(Uuid topic, int index, int leaderEpoch, Batch batch) {
        ApiMessageAndVersion record = log.quorum().partitionRecord(topic, index);
        PartitionRecord partition = (PartitionRecord) record.message();
        // Brokers ignore a change that leaves the partition epoch as it is.
        partition.setLeaderEpoch(leaderEpoch).setPartitionEpoch(partition.partitionEpoch() + 1);
        return batch.offer(List.of(record));
    }

    /** Epochs cannot go down, so a topic cannot join a link whose band it has already passed. */
    static void checkNoneAbove(TwinlogQuorum quorum, Link link) {
        List<String> ahead = new ArrayList<>();
        quorum.topics().forEach((name, id) -> {
            if (link.spec().coversTopic(name)
                    && IntStream.range(0, quorum.partitionCount(id))
                            .anyMatch(index -> EpochBands.bandOf(
                                            quorum.partition(id, index).orElseThrow().leaderEpoch)
                                    > link.state().localBand())) {
                ahead.add(name);
            }
        });
        if (!ahead.isEmpty()) {
            throw new Refusal("The leader epochs of " + Names.some(ahead) + " are beyond generation "
                    + link.generation() + " of link " + link.name() + "; create a new link for those topics.");
        }
    }
}
