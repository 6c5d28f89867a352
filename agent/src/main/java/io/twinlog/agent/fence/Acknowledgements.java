package io.twinlog.agent.fence;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Clients;
import io.twinlog.agent.broker.Write;
import io.twinlog.core.link.Link;
import java.util.List;
import java.util.function.Predicate;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.DeleteRecordsResponse;
import org.apache.kafka.network.Request;

/** Checks the fence again before a write is acknowledged, and words its refusals for the client that gets them. */
public final class Acknowledgements {
    private static final String EARLIER_TRIES = " Without idempotence, an earlier try may have been stored.";

    private final Broker broker;
    private final Fence fence;
    private final Listeners listeners;
    private final FinalRefusals finalRefusals;
    private final DirectProducers direct = new DirectProducers();

    Acknowledgements(Broker broker, Fence fence, Listeners listeners) {
        this.broker = broker;
        this.fence = fence;
        this.listeners = listeners;
        finalRefusals = new FinalRefusals(broker, listeners);
    }

    void register() {
        finalRefusals.register();
        broker.provide(Acknowledgements.class, this);
        broker.requests().after(ApiKeys.DELETE_RECORDS, this::deleted);
        broker.health().register(direct::report);
    }

    public void check(Write write, List<Write.Answer> answers) {
        Request request = write.request();
        Predicate<TopicPartition> refusable = finalRefusals.of(write);
        for (Write.Answer topic : answers) {
            String name = topic.topic();
            Link link = topic.link();
            if (link == null) {
                continue;
            }
            Verdict verdict = new Verdict(name, fence.mayAcknowledge(link, request), refusable);
            for (PartitionProduceResponse partition : topic.partitions()) {
                short error = verdict.apply(partition.index(), partition.errorCode());
                if (error == Errors.NONE.code() && escapedHold(link, write, name, partition)) {
                    error = Errors.NOT_ENOUGH_REPLICAS_AFTER_APPEND.code();
                }
                if (error != partition.errorCode()) {
                    partition.setErrorCode(error).setBaseOffset(-1).setLogAppendTimeMs(-1);
                    partition.setErrorMessage(
                            error == Errors.POLICY_VIOLATION.code()
                                    ? Fence.standbyMessage(link) + EARLIER_TRIES
                                    : null);
                }
            }
            if (verdict.acknowledges()
                    && listeners.followed(request) == null
                    && !Clients.writesDeadLetters(request.context())
                    && topic.partitions().stream().anyMatch(partition -> partition.errorCode() == Errors.NONE.code())) {
                direct.saw(link, Clients.id(request.context()));
            }
        }
    }

    /** A write with {@code acks=1} that began before its topic was held may end after the standby has become level. */
    private boolean escapedHold(Link link, Write write, String topic, PartitionProduceResponse answer) {
        if (write.acks() != 1
                || link.state().protection().degraded()
                || link.spec().isJoining(topic)) {
            return false;
        }
        var log = broker.server().replicaManager().localLog(new TopicPartition(topic, answer.index()));
        return log.isEmpty() || log.get().highWatermark() <= answer.baseOffset();
    }

    private AbstractResponse deleted(Request request, AbstractResponse response) {
        Predicate<TopicPartition> refusable = finalRefusals.of(request);
        for (var topic : ((DeleteRecordsResponse) response).data().topics()) {
            Link link = broker.view().linkOfTopic(topic.name());
            if (link != null) {
                Verdict verdict = new Verdict(topic.name(), fence.mayAcknowledge(link, request), refusable);
                topic.partitions()
                        .forEach(partition -> partition.setErrorCode(
                                verdict.apply(partition.partitionIndex(), partition.errorCode())));
            }
        }
        return response;
    }

    private record Verdict(String topic, boolean acknowledges, Predicate<TopicPartition> refusable) {
        short apply(int partition, short error) {
            if (error == Errors.NONE.code() && !acknowledges) {
                return Errors.NOT_LEADER_OR_FOLLOWER.code();
            }
            return error == Errors.NOT_LEADER_OR_FOLLOWER.code() && refusable.test(new TopicPartition(topic, partition))
                    ? Errors.POLICY_VIOLATION.code()
                    : error;
        }
    }
}
