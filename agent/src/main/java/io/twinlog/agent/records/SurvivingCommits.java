package io.twinlog.agent.records;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.call.Access;
import io.twinlog.agent.log.Batches;
import io.twinlog.agent.log.Logs;
import io.twinlog.core.Call;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.call.Address;
import io.twinlog.core.link.EpochBands;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Position;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.UUID;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.image.TopicImage;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/**
 * After an unclean election that never crossed, an old writer's suffix begins below the cut. The new writer may have a
 * marker in between that the old one lost, so only its log says which transactions were still open at the cut.
 */
final class SurvivingCommits {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private final Broker broker;
    private final Verdicts verdicts;

    /**
     * To any broker of the new writer, which asks the leader unless it was itself asked as that.
     *
     * @param withCuts whether the markers count that the cut wrote from {@code below} on
     */
    record AskMarkers(UUID topic, int partition, long from, long below, boolean toLeader, boolean withCuts)
            implements Call<Marked> {}

    record Marked(Set<Long> producers) {}

    SurvivingCommits(Broker broker, Verdicts verdicts) {
        this.broker = broker;
        this.verdicts = verdicts;
        broker.calls().serve(AskMarkers.class, Access.NODE, (call, caller) -> answer(call));
    }

    /** Blocks. The producers whose transactions were open where a suffix begins, and had ended on the new writer by the cut. */
    Set<Long> ended(Link link, int generation, UnifiedLog log, long suffixStart) {
        var id = LinkView.id(log);
        Verdicts.Opened opened = verdicts.openedWith(link, generation, id);
        Position cut = opened.cuts().get(id);
        boolean committing = opened.committing().contains(id);
        if (cut == null || (cut.offset() <= suffixStart && !committing)) {
            return Set.of();
        }
        return broker.network()
                .await(
                        Address.peer(link.spec()),
                        new AskMarkers(
                                id.topic(),
                                id.index(),
                                Math.min(suffixStart, cut.offset()),
                                cut.offset(),
                                false,
                                committing),
                        TIMEOUT)
                .producers();
    }

    /** This writer's own abort lies below the cut only if it has lost the marker that crossed. Its commit at the cut restores one. */
    private Marked marked(UnifiedLog log, AskMarkers call) {
        Link link = broker.view().linkOfTopic(log.topicPartition().topic());
        Set<Long> seen = new HashSet<>();
        Set<Long> producers = new HashSet<>();
        long end = call.withCuts()
                ? Batches.find(log, call.below(), log.logEndOffset(), batch -> !batch.isControlBatch())
                : call.below();
        Batches.scan(log, call.from(), end, batch -> {
            boolean own = link != null && EpochBands.bandOf(batch.partitionLeaderEpoch()) >= link.generation();
            if (batch.isControlBatch() && seen.add(batch.producerId()) && (!own || Batches.isCommit(batch))) {
                producers.add(batch.producerId());
            }
        });
        return new Marked(producers);
    }

    private Marked answer(AskMarkers call) {
        TopicImage topic = broker.view().image().topics().getTopic(LinkView.kafkaId(call.topic()));
        if (topic == null) {
            return new Marked(Set.of());
        }
        TopicPartition name = new TopicPartition(topic.name(), call.partition());
        var led = Logs.partition(broker, name)
                .map(partition -> partition.leaderLogIfLocal())
                .filter(log -> log.isDefined());
        if (led.isPresent()) {
            return marked(led.get().get(), call);
        }
        var partition = Logs.registration(broker, name);
        if (call.toLeader() || partition == null || partition.leader < 0) {
            throw new NoAnswer("the new writer has no leader for " + name);
        }
        return broker.network()
                .await(
                        new Address.Broker(partition.leader),
                        new AskMarkers(
                                call.topic(), call.partition(), call.from(), call.below(), true, call.withCuts()),
                        TIMEOUT);
    }
}
