package io.twinlog.agent.controller;

import io.twinlog.agent.broker.LinkView;
import io.twinlog.core.call.Done;
import io.twinlog.core.call.Store;
import io.twinlog.core.link.LinkSpec;
import io.twinlog.core.link.Shadow;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.metadata.PartitionChangeRecord;
import org.apache.kafka.controller.TwinlogQuorum;
import org.apache.kafka.metadata.PartitionRegistration;
import org.apache.kafka.metadata.Replicas;
import org.apache.kafka.server.common.ApiMessageAndVersion;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes a link's partitions from a broker that cannot mirror them. Preferred elections give them back. */
final class Leaders {
    private static final Logger LOG = LoggerFactory.getLogger(Leaders.class);

    private final MetadataLog log;
    private final boolean balances;

    /** @param balances whether Kafka's own preferred elections are on */
    Leaders(MetadataLog log, boolean balances) {
        this.balances = balances;
        this.log = log;
    }

    CompletableFuture<Done> move(Store.YieldLeaders call) {
        return log.write("YieldLeaders", batch -> {
                    LinkSpec link = log.linkAt(call.link()).spec();
                    log.quorum().topics().forEach((name, id) -> {
                        if (crosses(link, name)) {
                            move(id, call, batch);
                        }
                    });
                    if (batch.room() < Batch.MAX_RECORDS) {
                        LOG.warn(
                                "A broker cannot reach the other cluster, so others lead its partitions: link={} broker={} partitions={}",
                                link.name(),
                                call.from(),
                                Batch.MAX_RECORDS - batch.room());
                    }
                    return Done.DONE;
                })
                .thenApply(MetadataLog.Written::answer);
    }

    Map<String, String> electPreferred(ControllerCalls.ElectPreferred call, Batch batch) {
        LinkSpec link = log.linkAt(call.link()).spec();
        TwinlogQuorum quorum = log.quorum();
        if (balances) {
            call.partitions().stream()
                    .distinct()
                    .forEach(partition -> quorum.topicName(LinkView.kafkaId(partition.topic()))
                            .filter(name -> crosses(link, name))
                            .ifPresent(name -> batch.offer(quorum.planPreferredElection(name, partition.index()))));
        }
        return Map.of();
    }

    private static boolean crosses(LinkSpec link, String topic) {
        return MetadataLog.isCopy(link, topic)
                || Arrays.stream(Shadow.values())
                        .anyMatch(shadow -> shadow.sourceTopic().equals(topic));
    }

    private void move(Uuid topic, Store.YieldLeaders call, Batch batch) {
        for (int index = log.quorum().partitionCount(topic) - 1; index >= 0; index--) {
            PartitionRegistration partition =
                    log.quorum().partition(topic, index).orElseThrow();
            if (partition.leader == call.from()) {
                PartitionChangeRecord change =
                        new PartitionChangeRecord().setTopicId(topic).setPartitionId(index);
                Arrays.stream(partition.replicas)
                        .filter(replica -> call.to().contains(replica) && Replicas.contains(partition.isr, replica))
                        .findFirst()
                        .ifPresent(leader ->
                                batch.offer(List.of(new ApiMessageAndVersion(change.setLeader(leader), (short) 0))));
            }
        }
    }
}
