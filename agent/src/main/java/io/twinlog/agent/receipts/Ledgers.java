package io.twinlog.agent.receipts;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.log.Leader;
import io.twinlog.agent.log.Logs;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Shadow;
import io.twinlog.core.receipts.Progress;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import kafka.cluster.Partition;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.image.TopicImage;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.jspecify.annotations.Nullable;

/** The {@link Ledger} of each link and log that this broker leads. */
final class Ledgers {
    private record Key(String link, TopicPartition partition) {}

    private final Broker broker;
    private final LongSupplier clock;
    private final Map<Key, Ledger> latest = new ConcurrentHashMap<>();

    private final Map<String, Progress> progress = new ConcurrentHashMap<>();
    /** Also those that have been replaced, until their waiters have been told. */
    private final Set<Ledger> all = ConcurrentHashMap.newKeySet();

    Ledgers(Broker broker, LongSupplier clock) {
        this.broker = broker;
        this.clock = clock;
    }

    Progress progress(Link link) {
        return progress.computeIfAbsent(link.name(), first -> new Progress(clock.getAsLong()));
    }

    /** Takes no lock. */
    @Nullable
    Ledger find(Link link, Partition partition) {
        Ledger known = latest.get(new Key(link.name(), partition.topicPartition()));
        return known != null && known.partition == partition && known.serves(link) ? known : null;
    }

    /** See {@link Ledger#retainedFrom}. */
    long retainedFrom(UnifiedLog log) {
        Link link = broker.view().linkOfTopic(log.topicPartition().topic());
        return Logs.partition(broker, log.topicPartition())
                .map(partition -> link == null ? null : find(link, partition))
                .map(Ledger::retainedFrom)
                .orElse(Long.MAX_VALUE);
    }

    /** Null unless this broker leads the partition as the writer of that generation. */
    @Nullable
    Ledger open(Link link, Partition partition) {
        Ledger known = find(link, partition);
        return known != null ? known : make(link, partition);
    }

    private synchronized @Nullable Ledger make(Link link, Partition partition) {
        Ledger known = find(link, partition);
        if (known != null) {
            return known;
        }
        Ledger made = new Ledger(link, partition, partition.getLeaderEpoch(), progress(link), clock.getAsLong());
        if (!made.serves(broker.view().link(link.name()))) {
            return null;
        }
        latest.put(new Key(link.name(), partition.topicPartition()), made);
        all.add(made);
        return made;
    }

    /** For the idle logs too, since one that the standby lacks must keep a degraded link from returning. */
    void openAll(Link link) {
        Leader.of(broker, view -> mirrored(view, link)).forEach(leader -> open(link, leader.partition()));
    }

    static List<TopicImage> mirrored(LinkView view, Link link) {
        List<TopicImage> topics = new ArrayList<>(view.topics(link));
        for (Shadow shadow : Shadow.values()) {
            Optional.ofNullable(view.image().topics().getTopic(shadow.sourceTopic()))
                    .ifPresent(topics::add);
        }
        return topics;
    }

    Collection<Ledger> all() {
        return all;
    }

    /** Call it under no lock. */
    void close(Ledger ledger) {
        latest.remove(new Key(ledger.linkName(), ledger.partition.topicPartition()), ledger);
        all.remove(ledger);
        ledger.abandon();
    }
}
