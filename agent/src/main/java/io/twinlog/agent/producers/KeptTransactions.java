package io.twinlog.agent.producers;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.broker.OffsetSource;
import io.twinlog.core.Futures;
import io.twinlog.core.call.Address;
import io.twinlog.core.link.Internal;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.NameFilter;
import io.twinlog.core.link.Shadow;
import io.twinlog.core.mirror.StaleShadows;
import io.twinlog.core.producers.KeptIds;
import io.twinlog.core.producers.TransactionalId.State;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;

/** Says which open transactions go on after a link's lossless failover. See journal/kept-transactions.md. */
record KeptTransactions(Broker broker, LinkView view, Link link, NameFilter ids) {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    static KeptTransactions of(Broker broker, Link link) {
        return new KeptTransactions(broker, broker.view(), link, KeptIds.of(broker, link));
    }

    /**
     * Whether leaders must leave its end to its coordinator. They may ask after the link was altered, and must never abort
     * a part of one that {@link #goingOn went on}. So this asks less.
     */
    boolean spares(Entry entry) {
        return entry.id().state() == State.OPEN && ids.matches(entry.name()) && entry.belongsTo(link, view);
    }

    /**
     * Blocks, and throws if a shadow of the offsets is silent. One with records or offsets outside the link's promise could
     * commit without them.
     */
    Predicate<Entry> goingOn(Stream<Entry> entries) {
        Map<String, CompletableFuture<Boolean>> asked = new HashMap<>();
        entries.filter(this::keepsRecords).forEach(entry -> asked.put(entry.name(), keepsOffsets(entry)));
        Map<String, Boolean> whole = new HashMap<>();
        asked.forEach((name, answer) -> whole.put(name, Futures.await(answer)));
        return entry -> keepsRecords(entry) && whole.getOrDefault(entry.name(), false);
    }

    private boolean keepsRecords(Entry entry) {
        return spares(entry)
                && entry.partitions().stream()
                        .map(TopicPartition::topic)
                        .allMatch(topic -> Internal.isInternal(topic) || isPromised(topic));
    }

    /** A coordinator lists only the logs that hold them. Their topic or group may have left the link since they crossed. */
    private CompletableFuture<Boolean> keepsOffsets(Entry entry) {
        if (link.spec().coversAll() && !link.spec().hasJoining()) {
            return CompletableFuture.completedFuture(true);
        }
        List<CompletableFuture<OffsetSource.Shadowed>> asked = entry.partitions().stream()
                .filter(log -> log.topic().equals(Shadow.OFFSETS.sourceTopic()))
                .map(log -> listOffsets(log.partition(), entry.id().producerId()))
                .toList();
        return Futures.all(asked)
                .thenApply(answers -> answers.stream()
                        .flatMap(answer -> answer.sources().stream())
                        .allMatch(source -> isPromised(source.topic()) && view.hasGroup(link.spec(), source.group())));
    }

    /** While a shadow is stale, or has yet to be made, this cluster's own log has the last word. */
    private CompletableFuture<OffsetSource.Shadowed> listOffsets(int log, long producerId) {
        String topic = StaleShadows.include(broker, link, Shadow.OFFSETS, log)
                ? Shadow.OFFSETS.sourceTopic()
                : Shadow.OFFSETS.topic(link.spec());
        return broker.network()
                .call(
                        new Address.Broker(broker.view().leaderOf(topic, log)),
                        new OffsetSource.ListShadowed(topic, log, producerId),
                        TIMEOUT);
    }

    private boolean isPromised(String topic) {
        return link.spec().coversTopic(topic) && !link.spec().isJoining(topic);
    }

    /** Blocks, as {@link #goingOn} does. */
    Stream<Entry> aborted(List<Entry> entries) {
        return entries.stream()
                .filter(Entry::isToAbort)
                .filter(goingOn(entries.stream()).negate());
    }
}
