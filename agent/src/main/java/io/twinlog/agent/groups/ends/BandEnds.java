package io.twinlog.agent.groups.ends;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.call.Access;
import io.twinlog.core.Call;
import io.twinlog.core.call.Address;
import io.twinlog.core.link.EpochBands;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Position;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import kafka.cluster.Partition;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.CoordinatorLoadInProgressException;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.EpochEndOffset;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.image.TopicImage;
import org.jspecify.annotations.Nullable;

/** Where earlier generations end in each log, as the leaders' epoch histories tell. The cuts cover only the last flip. */
public final class BandEnds {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);
    private static final int MAX_KNOWN = 200_000;

    private final Broker broker;
    private final Map<Question, Position> known = new ConcurrentHashMap<>();
    private final Set<Question> asked = ConcurrentHashMap.newKeySet();

    /** @param generation the asker's; the answer holds until the next flip */
    public record Question(PartitionId partition, int band, int generation) {}

    /** To the leader of each partition. */
    record FindBandEnds(List<Question> questions) implements Call<Found> {}

    record Found(List<Answer> answers) {}

    record Answer(Question question, Position end) {}

    public BandEnds(Broker broker) {
        this.broker = broker;
        broker.calls().serve(FindBandEnds.class, Access.NODE, (call, caller) -> find(call));
    }

    public @Nullable Position get(Question question) {
        return known.get(question);
    }

    /** Unless none is unknown, asks the leaders in the background, and throws what makes a group's client try again. */
    public void require(List<Question> unknown) {
        if (!unknown.isEmpty()) {
            ask(unknown);
            throw new CoordinatorLoadInProgressException("Looking up where an earlier generation ends.");
        }
    }

    private void ask(List<Question> questions) {
        if (known.size() > MAX_KNOWN) {
            known.clear();
        }
        var topics = broker.view().image().topics();
        Map<Integer, List<Question>> byLeader = new HashMap<>();
        for (Question question : questions) {
            var partition = topics.getPartition(
                    LinkView.kafkaId(question.partition().topic()),
                    question.partition().index());
            if (partition != null && partition.leader >= 0 && asked.add(question)) {
                byLeader.computeIfAbsent(partition.leader, leader -> new ArrayList<>())
                        .add(question);
            }
        }
        byLeader.forEach((leader, its) -> broker.network()
                .call(new Address.Broker(leader), new FindBandEnds(its), TIMEOUT)
                .whenComplete((found, failure) -> {
                    if (failure == null) {
                        found.answers().forEach(answer -> known.put(answer.question(), answer.end()));
                    }
                    its.forEach(asked::remove);
                }));
    }

    private Found find(FindBandEnds call) {
        List<Answer> answers = new ArrayList<>();
        LinkView view = broker.view();
        for (Question question : call.questions()) {
            TopicImage topic = view.image()
                    .topics()
                    .getTopic(LinkView.kafkaId(question.partition().topic()));
            Link link = topic == null ? null : view.linkOfTopic(topic.name());
            if (topic == null || link == null || link.generation() != question.generation()) {
                continue;
            }
            var partition = broker.server()
                    .replicaManager()
                    .onlinePartition(new TopicPartition(
                            topic.name(), question.partition().index()));
            if (partition.isEmpty()) {
                continue;
            }
            Position end = of(partition.get(), question.band());
            if (end != null) {
                // A copy has no later epoch until the new writer's first record arrives.
                boolean open = link.phase().mirrors() && end.offset() == Long.MAX_VALUE;
                answers.add(new Answer(
                        question,
                        open
                                ? new Position(
                                        partition.get().localLogOrException().logEndOffset(), -1)
                                : end));
            }
        }
        return new Found(answers);
    }

    /** Null unless this broker leads the partition. */
    public static @Nullable Position of(Partition partition, int band) {
        EpochEndOffset end =
                partition.lastOffsetForLeaderEpoch(Optional.empty(), EpochBands.firstEpoch(band + 1) - 1, true);
        // A log with no epoch history sets no limit.
        return end.errorCode() == Errors.NONE.code()
                ? new Position(end.endOffset() < 0 ? Long.MAX_VALUE : end.endOffset(), end.leaderEpoch())
                : null;
    }
}
