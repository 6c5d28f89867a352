package io.twinlog.agent.mirror;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.call.Access;
import io.twinlog.agent.call.Caller;
import io.twinlog.core.call.Call;
import io.twinlog.core.call.NoAnswer;
import io.twinlog.core.link.Cuts;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkState;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Position;
import io.twinlog.core.mirror.Alignment;
import io.twinlog.core.mirror.Lineage;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ToLongFunction;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.requests.RequestContext;
import org.apache.kafka.image.TopicImage;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.jspecify.annotations.Nullable;

/** The writer's side of an alignment: describes the logs that a broker leads. */
final class SourceLogs {
    private final Broker broker;
    private final Set<String> peerListeners = ConcurrentHashMap.newKeySet();

    /** To a broker of the writer. */
    record DescribeSources(String link, UUID linkId, List<Wanted> partitions) implements Call<Described> {}

    /**
     * @param eras those of the asker's log
     * @param end of the asker's log; 0 if it is empty
     * @param leaderOnly whether a replica that the asker's cluster may elect could still hold other records
     */
    record Wanted(PartitionId id, int sourceEpoch, List<Lineage.Era> eras, long end, boolean leaderOnly) {}

    /** @param logs in the order asked; null where the broker does not lead in that epoch, or has not cut the log yet */
    record Described(LinkState state, List<@Nullable SourceLog> logs) {}

    /**
     * @param cut where this generation began; -1 if it did not begin with a cut
     * @param inDoubt whether the leader has yet to hear that all of the asker's replicas hold a prefix of its log
     */
    record SourceLog(Alignment.Log log, long highWatermark, long cut, boolean inDoubt) {
        /** A partition that the new writer added has no cut, and shares nothing with one that the old writer added. */
        SourceLog forOldWriter(int generation) {
            boolean added = cut < 0 && log.lineage().belowBand(generation).isEmpty();
            return added ? new SourceLog(log, highWatermark, 0, inDoubt) : this;
        }
    }

    SourceLogs(Broker broker) {
        this.broker = broker;
        broker.calls().serve(DescribeSources.class, Access.NODE, this::describe);
    }

    /** Whether the other cluster mirrors through this listener. It aligns before it connects to fetch. */
    boolean servesPeer(String listener) {
        return peerListeners.contains(listener);
    }

    private Described describe(DescribeSources call, Caller caller) {
        LinkView view = broker.view();
        Link link = view.link(call.link());
        if (link == null || !link.spec().id().equals(call.linkId())) {
            throw new NoAnswer("the other cluster does not have link " + call.link());
        }
        RequestContext context = caller.context();
        if (context != null) {
            peerListeners.add(context.listenerName.value());
            PeerQuotas.exempt(context.principal());
        }
        ToLongFunction<UnifiedLog> cleanedBelow =
                broker.service(Mirror.class).reach.now(broker);
        Optional<Cuts> cuts = view.cuts(link);
        List<@Nullable SourceLog> logs = new ArrayList<>();
        for (Wanted wanted : call.partitions()) {
            int index = logs.size();
            logs.add(null);
            TopicImage topic =
                    view.image().topics().getTopic(LinkView.kafkaId(wanted.id().topic()));
            if (topic == null || view.awaitsCut(link, wanted.id())) {
                continue;
            }
            long cut = cuts.map(made -> made.positions().get(wanted.id()))
                    .map(Position::offset)
                    .orElse(-1L);
            Logs.partition(broker, new TopicPartition(topic.name(), wanted.id().index()))
                    .map(partition -> new Leader(broker, partition, wanted.id(), wanted.sourceEpoch()))
                    .ifPresent(leader -> leader.shared(() -> true, () -> {
                        boolean inDoubt = broker.service(LostTails.class).described(leader, wanted);
                        Alignment.Log log = Logs.describe(leader.log(), cleanedBelow, wanted.eras());
                        logs.set(index, new SourceLog(log, leader.log().highWatermark(), cut, inDoubt));
                    }));
        }
        return new Described(link.state(), logs);
    }
}
