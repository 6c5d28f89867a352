package io.twinlog.agent.mirror.writer;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Doubts;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.broker.Unconfirmed;
import io.twinlog.agent.call.Access;
import io.twinlog.agent.log.InheritedGaps;
import io.twinlog.agent.log.Leader;
import io.twinlog.agent.log.LocalMarks;
import io.twinlog.agent.log.Logs;
import io.twinlog.core.Call;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.call.Done;
import io.twinlog.core.link.EpochBands;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Position;
import io.twinlog.core.link.Shadow;
import io.twinlog.core.mirror.Lineage;
import io.twinlog.core.mirror.Standing;
import io.twinlog.core.mirror.Standing.Kind;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.metadata.LeaderRecoveryState;
import org.apache.kafka.metadata.PartitionRegistration;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The writer's half of the rule that the standby is the last replica; {@code LastReplica} is the other. It moves a log
 * that this broker leads from one {@link Standing} to the next.
 *
 * <pre>
 * any              DOUBTED  a replica is elected that may have lost its tail
 * DOUBTED, SHORT   WHOLE    the standby has found its copy in the log
 * any              SHORT    the log lacks records that the standby has or its cut kept, and that nobody chose to give up
 * any but SHORT    CHOSEN   an unclean election was ordered, or enabled before the log closed
 * DOUBTED, SHORT   CHOSEN   the operator's word, see {@link Choices}
 * </pre>
 */
public final class DoubtedLogs implements Doubts {
    private static final Logger LOG = LoggerFactory.getLogger(DoubtedLogs.class);

    private final Broker broker;
    private final Standings standings;
    private final Restores restores;
    private final Unconfirmed unconfirmed;

    /** The epoch in which this broker last began to lead a log that may be short. Not each such election leaves a standing. */
    private final Map<PartitionId, Integer> uncleanEpochs = new ConcurrentHashMap<>();

    public DoubtedLogs(Broker broker, Standings standings, Restores restores, Unconfirmed unconfirmed) {
        this.broker = broker;
        this.standings = standings;
        this.restores = restores;
        this.unconfirmed = unconfirmed;
        broker.calls().serve(ReportComparisons.class, Access.NODE, (call, caller) -> compared(call));
    }

    @Override
    public boolean isInDoubt(Link link, PartitionId id) {
        // The lease that confirms a link may name a stamp that it lacks, so this comes first.
        return unconfirmed.includes(link) || standings.closes(link, id) || restores.writer.isClosed(link, id);
    }

    @Override
    public int lossEpoch(TopicPartition log) {
        if (uncleanEpochs.isEmpty() && standings.isEmpty()) {
            return -1;
        }
        LinkView view = broker.view();
        return WrittenLogs.id(view, log)
                .map(id -> WrittenLogs.linksOf(view, log.topic()).stream()
                        .flatMap(link -> Stream.ofNullable(standings.of(link, id)))
                        .mapToInt(Standing::leaderEpoch)
                        .reduce(uncleanEpochs.getOrDefault(id, -1), Math::max))
                .orElse(-1);
    }

    boolean isAnyInDoubt() {
        return unconfirmed.includesAny() || standings.isAnyClosed() || restores.writer.isAnyClosed();
    }

    /** Before Kafka makes this broker the leader, or tells it of a new ISR. */
    public void electing(TopicPartition name, boolean suspect) {
        LinkView view = broker.view();
        PartitionRegistration state = Logs.registration(broker, name);
        if (state == null || !(suspect || state.leaderRecoveryState == LeaderRecoveryState.RECOVERING)) {
            return;
        }
        PartitionId id = WrittenLogs.id(view, name).orElseThrow();
        // Kafka's flag and this broker's file can mislead. The controller notes what its own files allow.
        boolean allowed = suspect
                && UncleanSettings.isAllowedInMetadata(view, name.topic()).orElse(false);
        for (Link link : WrittenLogs.linksOf(view, name.topic())) {
            if (suspect) {
                uncleanEpochs.put(id, state.leaderEpoch);
            }
            if (allowed && !standings.closes(link, id)) {
                standings.add(link, Standing.atElection(id, state.leaderEpoch, Kind.CHOSEN));
            } else if (suspect && mayHaveBeenCopied(view, link)) {
                standings.add(link, Standing.atElection(id, state.leaderEpoch, Kind.DOUBTED));
            }
        }
    }

    /**
     * Whether a writer's log lacks records that its promotion kept, and has yet to issue their offsets again. That takes no
     * standby to tell.
     */
    public boolean endsBelowCut(UnifiedLog log) {
        LinkView view = broker.view();
        Link link = view.linkOfTopic(log.topicPartition().topic());
        if (link == null || !link.state().inOffice()) {
            return false;
        }
        Position cut = view.cutsOf(link, LinkView.id(log))
                .map(cuts -> cuts.positions().get(LinkView.id(log)))
                .orElse(null);
        long end = log.logEndOffset();
        return cut != null && end < cut.offset() && Logs.lineage(log).startOfBand(link.generation()) >= end;
    }

    boolean endsBelowCut(TopicPartition name) {
        return Logs.partition(broker, name)
                .filter(local -> endsBelowCut(local.localLogOrException()))
                .isPresent();
    }

    /** Closes such a log, unless someone has chosen it since it last may have lost records. */
    public void electedBelowCut(UnifiedLog log, int localEpoch, boolean suspect) {
        PartitionId id = LinkView.id(log);
        for (Link link : WrittenLogs.linksOf(broker.view(), log.topicPartition().topic())) {
            Standing last = standings.of(link, id);
            boolean chosen = last != null && (!suspect || last.leaderEpoch() >= localEpoch);
            if (!chosen || standings.closes(link, id)) {
                LOG.warn("{} ends below the cut of link {}, and serves it nothing", log.topicPartition(), link.name());
                standings.add(link, Standing.after(last, id, localEpoch, Kind.SHORT, localEpoch));
            }
        }
    }

    /** A writer that has been alone since its failover, or since the link was made, has nobody to wait for. */
    private static boolean mayHaveBeenCopied(LinkView view, Link link) {
        return Restores.stamp(view, link) > 0 || link.state().arming().bindsWriter();
    }

    /** What the standby is told with a log's description. */
    synchronized Claim claim(Link link, Leader leader) {
        LinkView view = broker.view();
        PartitionId id = sharedId(leader);

        Standing last = standings.of(link, id);
        if (last != null && last.kind() == Kind.CHOSEN) {
            standings.add(link, sinceChoice(last, leader));
            last = standings.of(link, id);
        }
        int chosen = last == null ? Integer.MIN_VALUE : last.droppableBelow();
        return new Claim(
                last != null && last.closes(),
                Math.max(chosen, outdatedBelow(view, link, id)),
                broker.service(InheritedGaps.class).below(leader.log()));
    }

    /** A word is for one loss. In an idle log, epochs would not tell a later one from it. */
    private static Standing sinceChoice(Standing chosen, Leader leader) {
        Lineage lineage = Logs.lineage(leader.log());
        Position place = chosen.chosenWith();
        if (place == null) {
            return chosen.with(
                    lineage.position(Math.min(LocalMarks.of(leader.log()), lineage.endOf(chosen.lostBelow() - 1))));
        }
        return hasLostAgain(lineage, place)
                ? Standing.after(chosen, chosen.partition(), leader.localEpoch(), Kind.DOUBTED, 0)
                : chosen;
    }

    private static boolean hasLostAgain(Lineage lineage, Position place) {
        return lineage.end() < place.offset()
                || (place.leaderEpoch() >= 0 && lineage.endOf(place.leaderEpoch()) < place.offset());
    }

    /** A promotion writes the link's transactional IDs anew, so their log's earlier bands hold nothing of them. */
    private static int outdatedBelow(LinkView view, Link link, PartitionId id) {
        return id.topic().equals(Shadow.TRANSACTIONS.pointId())
                        && view.cuts(link).isPresent()
                ? EpochBands.firstEpoch(link.generation())
                : Integer.MIN_VALUE;
    }

    private static PartitionId sharedId(Leader leader) {
        return Shadow.sharedId(
                leader.name().topic(), leader.id().topic(), leader.id().index());
    }

    private synchronized Done compared(ReportComparisons call) {
        LinkView view = broker.view();
        Link link = Restores.written(view, call.link(), call.generation());
        for (Comparison found : call.logs()) {
            TopicPartition name =
                    WrittenLogs.name(view, link, found.partition()).orElse(null);
            PartitionRegistration state = name == null ? null : Logs.registration(broker, name);
            if (name == null
                    || state == null
                    || state.leader != broker.brokerId()
                    || state.leaderEpoch != found.sourceEpoch()) {
                throw new NoAnswer("a leader on the writer has changed");
            }
            settle(link, name, found);
        }
        return Done.DONE;
    }

    private void settle(Link link, TopicPartition name, Comparison found) {
        Standing last = standings.of(link, found.partition());
        Integer lacked = found.lackedEpoch();
        // A standby that is new, or short itself, cannot vouch for what the cut kept.

        if (lacked == null && last != null && last.closes() && !endsBelowCut(name)) {
            standings.add(link, Standing.after(last, found.partition(), found.sourceEpoch(), Kind.WHOLE, 0));
        } else if (lacked != null && (last == null || (last.kind() != Kind.SHORT && lacked >= last.droppableBelow()))) {
            LOG.warn("{} lacks records that the standby of link {} holds, and serves it nothing", name, link.name());
            standings.add(link, Standing.after(last, found.partition(), found.sourceEpoch(), Kind.SHORT, lacked + 1));
        }
    }

    /**
     * What the writer says of a log.
     *
     * @param closed whether it waits for the standby's comparison, or for the operator
     * @param droppableBelow someone chose this log over the records of earlier leader epochs than this one
     * @param gapsBelow see {@link InheritedGaps#below}; 0 before 0.5.1
     */
    public record Claim(boolean closed, int droppableBelow, long gapsBelow) {}

    /** To the broker of the writer that leads these logs. */
    public record ReportComparisons(UUID link, int generation, List<Comparison> logs) implements Call<Done> {}

    /** @param lackedEpoch of the copy's last record if the log lacks that; null if the log has all that the standby keeps */
    public record Comparison(
            PartitionId partition,
            int sourceEpoch,
            @Nullable Integer lackedEpoch) {}
}
