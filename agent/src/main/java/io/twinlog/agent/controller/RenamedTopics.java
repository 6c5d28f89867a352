package io.twinlog.agent.controller;

import io.twinlog.agent.broker.LinkView;
import io.twinlog.core.Futures;
import io.twinlog.core.Refusal;
import io.twinlog.core.call.DeletedTopics;
import io.twinlog.core.link.EpochBands;
import io.twinlog.core.link.Internal;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Phase;
import io.twinlog.core.link.StateCodec;
import io.twinlog.core.sync.Successors;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.metadata.PartitionRecord;
import org.apache.kafka.common.metadata.RemoveTopicRecord;
import org.apache.kafka.common.metadata.TopicRecord;
import org.apache.kafka.controller.TwinlogQuorum;
import org.apache.kafka.server.common.ApiMessageAndVersion;

/** Sets copies aside, restores them and ends them. A successor has the old topic's replicas, leaders and ISRs. */
final class RenamedTopics {
    private final MetadataLog log;
    private final TwinlogQuorum quorum;
    private final MirrorTopics topics;
    private final PassedLeases leases;
    private final boolean deletes;

    /** @param deletes whether this controller lets clients delete topics */
    RenamedTopics(MetadataLog log, MirrorTopics topics, PassedLeases leases, boolean deletes) {
        this.leases = leases;
        this.deletes = deletes;
        this.log = log;
        this.quorum = log.quorum();
        this.topics = topics;
    }

    Map<String, String> setAside(ControllerCalls.SetTopicsAside call, Batch batch) {
        Link link = log.linkAt(call.link());
        if (!link.phase().mirrors() && !(deletes && leases.mayFinishDeletions(link))) {
            throw new Refusal(deletes ? "it has no lease for link " + link.name() : "topic deletion is disabled");
        }
        Map<String, String> refused = new TreeMap<>();
        for (ControllerCalls.Rename rename : call.topics().stream().distinct().toList()) {
            var name = quorum.topicName(LinkView.kafkaId(rename.from())).filter(link.spec()::coversTopic);
            try {
                if (name.isPresent() && rename.name().startsWith(DeletedTopics.PREFIX) && !batch.offer(plan(rename))) {
                    break;
                }
            } catch (ApiException | Refusal e) {
                refused.put(name.orElseThrow(), Futures.message(e));
            }
        }
        return refused;
    }

    Map<String, String> restore(ControllerCalls.RestoreKept call, Batch batch) {
        ControllerCalls.Rename rename = call.topic();
        if (!isKept(LinkView.kafkaId(rename.from()))) {
            throw new Refusal("That copy is no longer kept; list them again.");
        }
        if (Internal.isInternal(rename.name())) {
            throw new Refusal(rename.name() + " is a name of Kafka's or Twinlog's own; give another with --as.");
        }
        if (call.link() != null) {
            log.linkAt(call.link());
        }
        try {
            List<ApiMessageAndVersion> records = plan(rename);
            checkLinks(rename.name(), records);
            if (!call.dryRun()) {
                batch.addAll(records);
                LinkStore.write(
                        StateCodec.changes(
                                Map.of(), StateCodec.CLUSTER, Map.of(Successors.noteOfRestore(rename.to()), "{}")),
                        batch);
            }
        } catch (ApiException e) {
            throw new Refusal("It cannot be restored as " + rename.name() + " (" + e.getMessage()
                    + "); give another name with --as.");
        }
        return Map.of();
    }

    private void checkLinks(String name, List<ApiMessageAndVersion> records) {
        for (Link link : log.links()) {
            if (!link.spec().coversTopic(name)) {
                continue;
            }
            if (link.phase() != Phase.WRITING) {
                throw new Refusal("Link " + link.name() + " covers " + name + " and this cluster is not its writer; "
                        + "run 'twinlog switchover' here first, or give a name outside the link with --as.");
            }
            if (records.stream()
                    .anyMatch(record -> record.message() instanceof PartitionRecord partition
                            && EpochBands.bandOf(partition.leaderEpoch()) > link.generation())) {
                throw new Refusal("The copy has been through more flips than link " + link.name()
                        + "; give a name outside that link with --as.");
            }
        }
    }

    Map<String, String> drop(ControllerCalls.DropKept call, Batch batch) {
        call.topics().stream()
                .distinct()
                .map(LinkView::kafkaId)
                .filter(this::isKept)
                .limit(batch.room())
                .forEach(id -> batch.add(new RemoveTopicRecord().setTopicId(id)));
        return Map.of();
    }

    private boolean isKept(Uuid id) {
        return quorum.topicName(id)
                .filter(name -> name.startsWith(DeletedTopics.PREFIX))
                .isPresent();
    }

    /** Kafka checks the name and the settings as for any new topic. */
    private List<ApiMessageAndVersion> plan(ControllerCalls.Rename rename) {
        Uuid from = LinkView.kafkaId(rename.from());
        Uuid to = LinkView.kafkaId(rename.to());
        if (!Successors.of(rename.from()).contains(rename.to())
                || quorum.topicName(to).isPresent()) {
            throw new Refusal("Its next topic ID is in use; try again.");
        }
        List<ApiMessageAndVersion> records = new ArrayList<>();
        records.add(new ApiMessageAndVersion(new RemoveTopicRecord().setTopicId(from), (short) 0));
        for (ApiMessageAndVersion record : topics.planTopic(rename.name(), 1, (short) 1, rename.settings())) {
            if (record.message() instanceof TopicRecord created) {
                created.setTopicId(to);
            }
            if (!(record.message() instanceof PartitionRecord)) {
                records.add(record);
            }
        }
        int floor = Epochs.floor(log.links(), rename.name());
        for (int index = 0; index < quorum.partitionCount(from); index++) {
            ApiMessageAndVersion record = quorum.partitionRecord(from, index);
            PartitionRecord partition = (PartitionRecord) record.message();
            partition.setTopicId(to).setLeaderEpoch(Math.max(floor, partition.leaderEpoch() + 1));
            records.add(record);
        }
        if (records.size() >= Batch.MAX_RECORDS) {
            throw new Refusal("It has too many partitions for one change of the metadata.");
        }
        return records;
    }
}
