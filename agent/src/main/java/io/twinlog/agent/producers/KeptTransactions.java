package io.twinlog.agent.producers;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.core.link.Internal;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.NameFilter;
import io.twinlog.core.producers.KeptIds;
import io.twinlog.core.producers.TransactionalId.State;
import org.apache.kafka.common.TopicPartition;

/** Says which open transactions go on after a link's lossless failover. See journal/kept-transactions.md. */
record KeptTransactions(LinkView view, Link link, NameFilter ids) {
    static KeptTransactions of(Broker broker, Link link) {
        return new KeptTransactions(broker.view(), link, KeptIds.of(broker, link));
    }

    /**
     * Whether leaders must leave its end to its coordinator. They may ask after the link was altered, and must never abort
     * a part of one that {@link #goesOn went on}. So this asks less.
     */
    boolean spares(Entry entry) {
        return entry.id().state() == State.OPEN && ids.matches(entry.name()) && entry.belongsTo(link, view);
    }

    /** One with records outside the link's promise could commit without them. */
    boolean goesOn(Entry entry) {
        return spares(entry)
                && entry.partitions().stream()
                        .map(TopicPartition::topic)
                        .allMatch(topic -> Internal.isInternal(topic)
                                || (link.spec().coversTopic(topic)
                                        && !link.spec().isJoining(topic)));
    }

    boolean aborts(Entry entry) {
        return entry.isToAbort() && !goesOn(entry);
    }
}
