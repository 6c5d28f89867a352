package io.twinlog.agent.mirror.writer;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Clients;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.PartitionId;
import java.util.function.ToLongFunction;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.NotLeaderOrFollowerException;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochRequest;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochResponse;
import org.apache.kafka.network.Request;
import org.apache.kafka.server.storage.log.FetchParams;

/** Keeps a writer's log that is in doubt from its readers, who would take its end for the truth and go back. */
public final class ClosedReads {
    private final Broker broker;
    private final DoubtedLogs doubts;
    private final Standings standings;
    private volatile ToLongFunction<TopicPartition> withheldBelow = name -> 0;

    public ClosedReads(Broker broker, DoubtedLogs doubts, Standings standings) {
        this.broker = broker;
        this.doubts = doubts;
        this.standings = standings;
        broker.requests().after(ApiKeys.LIST_OFFSETS, this::listed);
        broker.requests().after(ApiKeys.OFFSET_FOR_LEADER_EPOCH, this::checked);
    }

    /** Also keeps applications from the records below an offset, which a failover may delete. The standby may need them. */
    public void withholdBelow(ToLongFunction<TopicPartition> offsets) {
        withheldBelow = offsets;
    }

    /** Throws an error that the reader retries. Cheap. */
    public void admit(TopicPartition name, FetchParams reader, long offset) {
        if (reader.isFromConsumer()
                && offset >= 0
                && offset < withheldBelow.applyAsLong(name)
                && Clients.isApplication(reader)) {
            throw new NotLeaderOrFollowerException("A deletion of these records of " + name + " awaits the standby.");
        }
        if (doubts.isAnyInDoubt()
                && (reader.isFromFollower()
                        ? wouldLoseDoubt(name) || wouldLoseCut(name)
                        : !reader.isFromFuture() && isClosed(name))) {
            throw new NotLeaderOrFollowerException(name + " may lack records that the standby holds.");
        }
    }

    /** A follower that has caught up could be elected, and nothing else would tell it of the doubt. */
    private boolean wouldLoseDoubt(TopicPartition name) {
        LinkView view = broker.view();
        PartitionId id = WrittenLogs.id(view, name).orElse(null);
        return id != null
                && WrittenLogs.linksOf(view, name.topic()).stream()
                        .anyMatch(link -> standings.closesUnstored(link, id));
    }

    /** Kafka elects the last known leader, though another replica may have all that the cut kept. That one would truncate. */
    private boolean wouldLoseCut(TopicPartition name) {
        return isClosed(name) && doubts.endsBelowCut(name);
    }

    private boolean isClosed(TopicPartition name) {
        LinkView view = broker.view();
        Link link = view.linkOfTopic(name.topic());
        return link != null
                && WrittenLogs.id(view, name)
                        .filter(id -> doubts.isInDoubt(link, id))
                        .isPresent();
    }

    private boolean withholds(short error, String topic, int index) {
        return error == Errors.NONE.code() && doubts.isAnyInDoubt() && isClosed(new TopicPartition(topic, index));
    }

    private boolean isWithheld(Request request, String topic, ListOffsetsPartitionResponse answer) {
        return answer.errorCode() == Errors.NONE.code()
                && answer.offset() >= 0
                && answer.offset() < withheldBelow.applyAsLong(new TopicPartition(topic, answer.partitionIndex()))
                && !Clients.isTwinlog(request.context());
    }

    private AbstractResponse listed(Request request, AbstractResponse response) {
        if (request.body(ListOffsetsRequest.class).replicaId() < 0) {
            for (var topic : ((ListOffsetsResponse) response).data().topics()) {
                topic.partitions().stream()
                        .filter(answer -> withholds(answer.errorCode(), topic.name(), answer.partitionIndex())
                                || isWithheld(request, topic.name(), answer))
                        .forEach(answer -> answer.setErrorCode(Errors.NOT_LEADER_OR_FOLLOWER.code())
                                .setOffset(ListOffsetsResponse.UNKNOWN_OFFSET)
                                .setTimestamp(ListOffsetsResponse.UNKNOWN_TIMESTAMP)
                                .setLeaderEpoch(ListOffsetsResponse.UNKNOWN_EPOCH));
            }
        }
        return response;
    }

    private AbstractResponse checked(Request request, AbstractResponse response) {
        if (doubts.isAnyInDoubt()
                && request.body(OffsetsForLeaderEpochRequest.class).replicaId() < 0) {
            for (var topic : ((OffsetsForLeaderEpochResponse) response).data().topics()) {
                topic.partitions().stream()
                        .filter(answer -> withholds(answer.errorCode(), topic.topic(), answer.partition()))
                        .forEach(answer -> answer.setErrorCode(Errors.NOT_LEADER_OR_FOLLOWER.code())
                                .setLeaderEpoch(-1)
                                .setEndOffset(-1));
            }
        }
        return response;
    }
}
