package io.twinlog.agent.mirror.replicas;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Levels;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.log.Logs;
import io.twinlog.core.Futures;
import io.twinlog.core.link.Link;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.common.TopicPartition;

/** On the standby of a synchronous link: ends its claim to be level whenever a copy may lack what it had receipted. */
public final class IntactCopies {
    private final Broker broker;
    private final Levels levels;
    private final Set<TopicPartition> dropping = ConcurrentHashMap.newKeySet();
    /** Led by a replica that may have lost records, until it is stored that the standby is not level. */
    private final Set<TopicPartition> shrunk = ConcurrentHashMap.newKeySet();

    public IntactCopies(Broker broker, Levels levels) {
        this.broker = broker;
        this.levels = levels;
    }

    /** Blocks. A failover between two truncations would otherwise pass for lossless, with parts of two histories. */
    public void drop(Link link, List<TopicPartition> copies, Runnable truncation) {
        dropping.addAll(copies);
        try {
            if (!copies.isEmpty()) {
                Futures.await(levels.endLevel(link, "it drops records of " + copies.get(0) + " to follow the writer"));
            }
            truncation.run();
        } finally {
            copies.forEach(dropping::remove);
        }
    }

    /** As this broker begins to lead a log that may be shorter than the last leader's. */
    public void mayHaveShrunk(TopicPartition name) {
        if (Logs.isCopy(broker.view(), name.topic())) {
            shrunk.add(name);
        }
    }

    /** Blocks. The standby becomes level again only by the writer's present ends, so the doubt need not last longer. */
    public void store(Link link) {
        LinkView view = broker.view();
        shrunk.removeIf(name -> Logs.linkOf(view, name.topic()) == null);
        List<TopicPartition> own = of(link, shrunk);
        if (!own.isEmpty()) {
            Futures.await(levels.endLevel(link, mayLack(own.get(0))));
            own.forEach(shrunk::remove);
        }
    }

    public boolean isAllStored() {
        return shrunk.isEmpty();
    }

    /** @param lacking the copies that are short of the recovery point, or only part of a new copy */
    public Optional<String> doubt(Link link, Collection<TopicPartition> lacking) {
        return List.of(dropping, shrunk, lacking).stream()
                .flatMap(names -> of(link, names).stream())
                .findFirst()
                .map(IntactCopies::mayLack);
    }

    private static String mayLack(TopicPartition name) {
        return "its copy of " + name + " may lack records that it had";
    }

    private List<TopicPartition> of(Link link, Collection<TopicPartition> names) {
        LinkView view = broker.view();
        return names.stream()
                .filter(name -> {
                    Link owner = Logs.linkOf(view, name.topic());
                    return owner != null && owner.name().equals(link.name());
                })
                .toList();
    }
}
