package io.twinlog.agent.records;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.broker.ProducerNames;
import io.twinlog.agent.log.Internals;
import io.twinlog.agent.log.Logs;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.Refusal;
import io.twinlog.core.link.Cuts;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Position;
import io.twinlog.core.report.Suffix;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import kafka.cluster.Partition;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Puts the records of the transactions that a flip has aborted in the new writer's own quarantine, since the old
 * writer may never return. Each leader does so once they have ended in its log. After a lossless flip, that log is not compacted
 * and does not expire until then.
 */
public final class AbortedParts {
    static final Duration EVERY = Duration.ofSeconds(1);
    private static final Logger LOG = LoggerFactory.getLogger(AbortedParts.class);
    private static final String KEY = "aborted/";

    private final Broker broker;
    private final Journal journal;
    private final QuarantineStore store;

    /** By partition, the last failover whose transactions were saved. It outlasts their purge. */
    private final JournalSection<Failover> saved;

    /** The same for this broker's replicas, also where there was nothing to save. */
    private final Map<PartitionId, Failover> settled = new ConcurrentHashMap<>();

    record Failover(UUID link, int generation) {
        static Failover of(Link link) {
            return new Failover(link.spec().id(), link.generation());
        }
    }

    AbortedParts(Broker broker, Journal journal, QuarantineStore store) {
        this.broker = broker;
        this.journal = journal;
        this.store = store;
        saved = journal.section(KEY, Failover.class);
    }

    /** Whether a local replica may have aborted records that are not in quarantine yet. */
    public static boolean areUnsaved(Broker broker, Link link, UnifiedLog log) {
        LinkView view = broker.view();
        return cuts(view, link).filter(cuts -> !cuts.lossy()).isPresent()
                && broker.service(AbortedParts.class).unsettledCut(view, link, LinkView.id(log)) > 0;
    }

    /** 0 if there is none. */
    private long unsettledCut(LinkView view, Link link, PartitionId id) {
        return cuts(view, link)
                .filter(cuts -> !Failover.of(link).equals(settled.get(id)))
                .map(cuts -> cuts.positions().get(id))
                .map(Position::offset)
                .orElse(0L);
    }

    private static Optional<Cuts> cuts(LinkView view, Link link) {
        return link.state().inOffice()
                ? view.cuts(link).filter(cuts -> !cuts.ending().carriesOpen())
                : Optional.empty();
    }

    /** Blocks. */
    void tend() {
        LinkView view = broker.view();
        for (Link link : view.links()) {
            if (broker.isCurrent(view) && cuts(view, link).isPresent()) {
                view.topics(link)
                        .forEach(topic -> topic.partitions()
                                .keySet()
                                .forEach(index -> Logs.partition(broker, new TopicPartition(topic.name(), index))
                                        .ifPresent(replica -> tend(view, link, replica))));
            }
        }
    }

    private void tend(LinkView view, Link link, Partition replica) {
        try {
            UnifiedLog log = replica.localLogOrException();
            PartitionId id = LinkView.id(log);
            long cut = unsettledCut(view, link, id);
            if (cut > 0 && log.lastStableOffset() >= cut && save(view, link, replica, log, cut)) {
                settled.put(id, Failover.of(link));
            }
        } catch (NoAnswer | Refusal | KafkaException e) {
            LOG.debug("Could not save the aborted records of {} yet: {}", replica.topicPartition(), e.getMessage());
        }
    }

    /** False on a follower whose leader has yet to do it. */
    private boolean save(LinkView view, Link link, Partition replica, UnifiedLog log, long cut) {
        PartitionId id = LinkView.id(log);
        String key = KEY + id.topic() + "/" + id.index();
        Map<Long, Long> aborted = Internals.abortedAcross(log, cut);
        if (aborted.isEmpty() || saved.get(key.substring(KEY.length())).equals(Optional.of(Failover.of(link)))) {
            return true;
        }
        if (!replica.isLeader()) {
            return false;
        }
        var parts = new TransactionParts(
                log, cut, aborted, broker.service(ProducerNames.class).find(aborted.keySet()));
        boolean partial = cuts(view, link).filter(Cuts::lossy).isPresent();
        store.saveAborted(link, id.topic(), new Suffix(replica.topic(), id.index(), cut, cut), parts, partial);
        journal.put(key, Failover.of(link));
        return true;
    }
}
