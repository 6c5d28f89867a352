package io.twinlog.groups;

import static io.twinlog.groups.Clients.LIMIT;
import static io.twinlog.groups.Clients.soon;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.KafkaConnection;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.AddOffsetsToTxnRequestData;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.AddOffsetsToTxnRequest;
import org.apache.kafka.common.requests.EndTxnRequest;
import org.apache.kafka.common.requests.FindCoordinatorRequest;
import org.apache.kafka.common.requests.InitProducerIdRequest;
import org.apache.kafka.common.requests.TxnOffsetCommitRequest;

/** Commits as Sarama builds them, against a new writer. The offsets from 150 on lie past the failover's cut. */
record SaramaCommits(Clients west, Supplier<KafkaConnection> connect, TopicPartition orders, Uuid ordersId, long cut) {
    /** Sarama repeats the epoch that it fetched, and sends 0 in a transaction. It may not give its name. */
    void epochsCountAsNone(String software, int epoch) {
        String group = "app-go-" + software;
        try (KafkaConnection consumer = connectAs(software);
                KafkaConnection producer = connectAs(software)) {
            consumer.exchange(about(group).request(ApiKeys.OFFSET_FETCH, (short) 7, Map.of()), LIMIT);
            assertThat(commitInTransaction(producer, group, 160)).isEqualTo(Errors.NONE);
            west.awaitOffset(group, orders, 160);
            assertThat(commit(consumer, group, 170, epoch)).isEqualTo(Errors.NONE);
            assertThat(west.offset(group, orders)).isEqualTo(170);

            String unread = group + "-unread";
            assertThat(commit(consumer, unread, 150, epoch)).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
            assertThat(commitInTransaction(producer, unread, 150)).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
        }
    }

    /** As after a later switchover, or a change of coordinator, nobody has fetched the group's offsets here. */
    void aTransactionIsBelievedIfAMemberHoldsItsPartition() {
        try (KafkaConsumer<String, String> member = west.consumer("group.id", "app-go-held");
                KafkaConnection producer = connectAs("sarama")) {
            assertThat(commitInTransaction(producer, "app-go-held", cut)).isEqualTo(Errors.NONE);
            assertThat(commitInTransaction(producer, "app-go-held", 150)).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
            member.subscribe(List.of(orders.topic()), new ConsumerRebalanceListener() {
                @Override
                public void onPartitionsRevoked(Collection<TopicPartition> partitions) {}

                @Override
                public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
                    partitions.forEach(partition -> member.seek(partition, 0));
                }
            });
            soon().until(() -> !member.poll(Duration.ofMillis(50)).isEmpty());

            assertThat(commitInTransaction(producer, "app-go-held", 160)).isEqualTo(Errors.NONE);
            west.awaitOffset("app-go-held", orders, 160);
        }
    }

    /** One whole transaction, which is aborted if its offset is refused. */
    private Errors commitInTransaction(KafkaConnection client, String group, long offset) {
        var find = new FindCoordinatorRequestData().setKeyType((byte) 1).setKey(group);
        settled(client, new FindCoordinatorRequest.Builder(find).build((short) 2));
        var init = new InitProducerIdRequestData().setTransactionalId(group).setTransactionTimeoutMs(60_000);
        var id = (InitProducerIdResponseData) settled(client, new InitProducerIdRequest.Builder(init).build((short) 2))
                .data();
        var add = new AddOffsetsToTxnRequestData()
                .setTransactionalId(group)
                .setProducerId(id.producerId())
                .setProducerEpoch(id.producerEpoch())
                .setGroupId(group);
        settled(client, new AddOffsetsToTxnRequest(add, (short) 2));
        var place = new TxnOffsetCommitRequestData.TxnOffsetCommitRequestPartition()
                .setCommittedOffset(offset)
                .setCommittedLeaderEpoch(0);
        var commit = new TxnOffsetCommitRequestData()
                .setTransactionalId(group)
                .setProducerId(id.producerId())
                .setProducerEpoch(id.producerEpoch())
                .setGroupId(group)
                .setTopics(List.of(new TxnOffsetCommitRequestData.TxnOffsetCommitRequestTopic()
                        .setName(orders.topic())
                        .setPartitions(List.of(place))));
        Errors error = settled(client, new TxnOffsetCommitRequest(commit, (short) 3))
                .errorCounts()
                .keySet()
                .iterator()
                .next();
        var end = new EndTxnRequestData()
                .setTransactionalId(group)
                .setProducerId(id.producerId())
                .setProducerEpoch(id.producerEpoch())
                .setCommitted(error == Errors.NONE);
        settled(client, new EndTxnRequest.Builder(end, false).build((short) 2));
        return error;
    }

    private static AbstractResponse settled(KafkaConnection client, AbstractRequest request) {
        return soon().until(
                        () -> client.exchange(request, LIMIT),
                        answer -> answer.errorCounts().keySet().stream()
                                .noneMatch(error -> error.exception() instanceof RetriableException));
    }

    private KafkaConnection connectAs(String software) {
        KafkaConnection connection = connect.get();
        return software.isEmpty() ? connection : Clients.as(software, connection);
    }

    private Errors commit(KafkaConnection client, String group, long offset, long epoch) {
        var request = about(group)
                .request(
                        ApiKeys.OFFSET_COMMIT,
                        (short) 7,
                        Map.of("committed_offset", offset, "committed_leader_epoch", epoch));
        return client.exchange(request, LIMIT).errorCounts().keySet().iterator().next();
    }

    private AnyVersion about(String group) {
        return new AnyVersion(group, orders.topic(), ordersId);
    }
}
