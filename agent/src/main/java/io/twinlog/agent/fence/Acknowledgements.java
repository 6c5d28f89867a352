package io.twinlog.agent.fence;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Clients;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.core.link.Link;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.message.ProduceResponseData.TopicProduceResponse;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.DeleteRecordsResponse;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.ProduceResponse;
import org.apache.kafka.image.TopicImage;
import org.apache.kafka.network.Request;
import org.jspecify.annotations.Nullable;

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
        broker.requests().after(ApiKeys.PRODUCE, this::produced);
        broker.requests().after(ApiKeys.DELETE_RECORDS, this::deleted);
        broker.health().register(direct::report);
    }

    public static String topicName(LinkView view, TopicProduceResponse topic) {
        return topicName(view, topic.name(), topic.topicId());
    }

    /** Newer clients produce to a topic by its ID alone. Empty if that is unknown. */
    public static String topicName(LinkView view, @Nullable String name, Uuid id) {
        if (name != null && !name.isEmpty()) {
            return name;
        }
        TopicImage known = view.image().topics().getTopic(id);
        return known == null ? "" : known.name();
    }

    private AbstractResponse produced(Request request, AbstractResponse response) {
        LinkView view = broker.view();
        Set<TopicPartition> refusable = finalRefusals.of(request);
        for (TopicProduceResponse topic : ((ProduceResponse) response).data().responses()) {
            String name = topicName(view, topic);
            Link link = view.linkOfTopic(name);
            if (link == null) {
                continue;
            }
            Verdict verdict = new Verdict(name, fence.mayAcknowledge(link, request), refusable);
            for (PartitionProduceResponse partition : topic.partitionResponses()) {
                short error = verdict.apply(partition.index(), partition.errorCode());
                if (error == Errors.NONE.code() && escapedHold(link, request, name, partition)) {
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
                    && topic.partitionResponses().stream()
                            .anyMatch(partition -> partition.errorCode() == Errors.NONE.code())) {
                direct.saw(link, Clients.id(request.context()));
            }
        }
        return response;
    }

    /** A write with {@code acks=1} that began before its topic was held may end after the standby has become level. */
    private boolean escapedHold(Link link, Request request, String topic, PartitionProduceResponse answer) {
        if (request.body(ProduceRequest.class).acks() != 1
                || link.state().protection().degraded()
                || link.spec().isJoining(topic)) {
            return false;
        }
        var log = broker.server().replicaManager().localLog(new TopicPartition(topic, answer.index()));
        return log.isEmpty() || log.get().highWatermark() <= answer.baseOffset();
    }

    private AbstractResponse deleted(Request request, AbstractResponse response) {
        Set<TopicPartition> refusable = finalRefusals.of(request);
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

    private record Verdict(String topic, boolean acknowledges, Set<TopicPartition> refusable) {
        short apply(int partition, short error) {
            if (error == Errors.NONE.code() && !acknowledges) {
                return Errors.NOT_LEADER_OR_FOLLOWER.code();
            }
            return error == Errors.NOT_LEADER_OR_FOLLOWER.code()
                            && refusable.contains(new TopicPartition(topic, partition))
                    ? Errors.POLICY_VIOLATION.code()
                    : error;
        }
    }
}
