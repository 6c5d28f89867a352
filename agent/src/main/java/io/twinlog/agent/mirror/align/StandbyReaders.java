package io.twinlog.agent.mirror.align;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Clients;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.log.Logs;
import io.twinlog.agent.mirror.copy.Copy;
import io.twinlog.agent.mirror.replicas.Refills;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.PartitionId;
import java.util.Optional;
import java.util.function.BiFunction;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.EpochEndOffset;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochRequest;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochResponse;
import org.apache.kafka.image.TopicImage;
import org.apache.kafka.network.Request;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a consumer of the standby in its place while a copy is truncated or made again. Told that it is out of range, it
 * would follow its reset policy, and skip records or start over.
 */
public final class StandbyReaders {
    private final Broker broker;
    private final ReaderRewinds rewinds;
    private final BiFunction<Link, PartitionId, Optional<Copy>> copies;

    private record Mirrored(Link link, UnifiedLog log) {}

    public StandbyReaders(Broker broker, ReaderRewinds rewinds, BiFunction<Link, PartitionId, Optional<Copy>> copies) {
        this.broker = broker;
        this.rewinds = rewinds;
        this.copies = copies;
        broker.requests().after(ApiKeys.FETCH, this::fetched);
        broker.requests().after(ApiKeys.OFFSET_FOR_LEADER_EPOCH, this::checked);
    }

    private AbstractResponse fetched(Request request, AbstractResponse response) {
        for (var topic : ((FetchResponse) response).data().responses()) {
            for (var answer : topic.partitions()) {
                if (answer.errorCode() == Errors.OFFSET_OUT_OF_RANGE.code() && checksItsPosition(request)) {
                    TopicImage image = image(broker.view(), topic);
                    if (image != null) {
                        postpone(request, ((FetchResponse) response).data(), image, answer);
                    }
                }
            }
        }
        return response;
    }

    static @Nullable TopicImage image(LinkView view, FetchResponseData.FetchableTopicResponse topic) {
        var topics = view.image().topics();
        TopicImage image = topics.getTopic(topic.topicId());
        return image != null || topic.topic() == null ? image : topics.getTopic(topic.topic());
    }

    /** Other consumers notice a truncation only by being out of range. */
    private static boolean checksItsPosition(Request request) {
        return !request.body(FetchRequest.class).isFromFollower()
                && (Clients.isJava(request.context()) || Clients.isLibrdkafka(request.context()));
    }

    /** Has the consumer ask again, unless its offset is deleted or the copy is level. */
    private void postpone(
            Request request, FetchResponseData response, TopicImage topic, FetchResponseData.PartitionData answer) {
        Mirrored led = led(topic.name(), answer.partitionIndex()).orElse(null);
        // It may have caught up just after Kafka looked.
        if (led == null
                || copies.apply(led.link(), LinkView.id(led.log()))
                        .filter(copy -> copy.isLevelSince(request.startTimeNanos()))
                        .isPresent()) {
            return;
        }
        long start = led.log().logStartOffset();
        Optional<Long> offset = request.body(FetchRequest.class).data().topics().stream()
                .filter(asked ->
                        topic.id().equals(asked.topicId()) || topic.name().equals(asked.topic()))
                .flatMap(asked -> asked.partitions().stream())
                .filter(asked -> asked.partition() == answer.partitionIndex())
                .map(asked -> asked.fetchOffset())
                .findAny();
        if (offset.isEmpty() && start > 0) {
            // A session names only the offsets that have changed, and a new one names all.
            response.setErrorCode(Errors.INVALID_FETCH_SESSION_EPOCH.code());
        } else if (offset.orElse(start) >= start) {
            answer.setErrorCode(Errors.OFFSET_NOT_AVAILABLE.code());
        }
    }

    private AbstractResponse checked(Request request, AbstractResponse response) {
        OffsetsForLeaderEpochRequest check = request.body(OffsetsForLeaderEpochRequest.class);
        if (check.replicaId() >= 0) {
            return response;
        }
        for (var topic : ((OffsetsForLeaderEpochResponse) response).data().topics()) {
            for (var answer : topic.partitions()) {
                led(topic.topic(), answer.partition())
                        .filter(led -> answer.errorCode() == Errors.NONE.code())
                        .ifPresent(led -> check.data().topics().find(topic.topic()).partitions().stream()
                                .filter(asked -> asked.partition() == answer.partition())
                                .findAny()
                                .ifPresent(asked -> amend(led, asked.leaderEpoch(), answer)));
            }
        }
        return response;
    }

    private void amend(Mirrored led, int askedEpoch, EpochEndOffset answer) {
        UnifiedLog log = led.log();
        PartitionId id = LinkView.id(log);
        if (Refills.isUnderWay(broker.view(), led.link(), id)) {
            // The end of a part of a copy would pass for a truncation.
            answer.setErrorCode(Errors.NOT_LEADER_OR_FOLLOWER.code())
                    .setLeaderEpoch(-1)
                    .setEndOffset(-1);
        } else if (answer.leaderEpoch() != askedEpoch) {
            long offset = Math.max(log.logStartOffset(), rewinds.offset(led.link(), id, askedEpoch));
            if (offset < answer.endOffset()) {
                // Without an epoch the consumer would reset.
                answer.setEndOffset(offset)
                        .setLeaderEpoch(
                                Math.max(0, Logs.lineage(log).position(offset).leaderEpoch()));
            }
        }
    }

    /** An old writer's consumers are left to {@code UncutPartitions} until it has rejoined. */
    private Optional<Mirrored> led(String topic, int index) {
        Link link = broker.view().linkOfTopic(topic);
        if (link == null || !link.phase().mirrors() || link.state().hasRejoinOrder()) {
            return Optional.empty();
        }
        return Logs.partition(broker, new TopicPartition(topic, index))
                .map(partition -> partition.leaderLogIfLocal())
                .filter(log -> log.isDefined())
                .map(log -> new Mirrored(link, log.get()));
    }
}
