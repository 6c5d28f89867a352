package io.twinlog.agent.sync;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.log.Leader;
import io.twinlog.agent.mirror.writer.ClosedReads;
import io.twinlog.agent.sync.Confirmations.Outcome;
import io.twinlog.agent.sync.WithheldStarts.Withheld;
import io.twinlog.core.call.Done;
import io.twinlog.core.call.ProtocolVersion;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.PartitionId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.OffsetOutOfRangeException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.network.Request;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The deletions of records that timed out while they waited for the standby. It may have stored one, and a failover would
 * then apply it. So no broker serves a client below such a start, and the leader applies it once the standby has it or the link has
 * degraded. In Kafka too a deletion that timed out has taken effect.
 *
 * <p>A leader may die before a timeout. So it stores the note before the standby is asked, and itself goes by it only then.
 */
final class TimedOutStarts {
    private static final Logger LOG = LoggerFactory.getLogger(TimedOutStarts.class);
    private static final Duration PAUSE = Duration.ofSeconds(1);

    private final Broker broker;
    private final Confirmations confirmations;
    private final Map<TopicPartition, Start> starts = new ConcurrentHashMap<>();

    private final WithheldStarts withheld;

    /** The notes that Kafka has refused for good, until they are removed. */
    private final Set<Withheld> refused = ConcurrentHashMap.newKeySet();

    /** The starts of each request that this broker still decides. */
    private final Map<Request, List<Start>> underWay = new ConcurrentHashMap<>();

    /** The logs whose note was stored for such a request. */
    private final Map<TopicPartition, Start> announced = new ConcurrentHashMap<>();

    private final AtomicReference<CompletableFuture<Done>> nextRound = new AtomicReference<>(new CompletableFuture<>());

    /** It lasts as long as its leader. The next one finds its note. */
    record Start(Link link, Leader leader, long offset) {}

    TimedOutStarts(Broker broker, Confirmations confirmations) {
        this.broker = broker;
        this.confirmations = confirmations;
        withheld = new WithheldStarts(broker);
    }

    void register() {
        broker.service(ClosedReads.class).withholdBelow(this::of);
    }

    void add(Link link, Leader leader, long offset) {
        Start added = new Start(link, leader, offset);
        if (offset > own(leader.name()) && counts(added)) {
            starts.merge(leader.name(), added, (old, same) -> counts(old) && old.offset() > offset ? old : added);
            settle(added);
        }
    }

    /** Ends once these are stored, or could not be: Kafka deletes records without a controller too. */
    CompletableFuture<Done> announce(Request request, List<Start> asked) {
        if (asked.isEmpty() || broker.view().protocol() < ProtocolVersion.SEVENTH) {
            return CompletableFuture.completedFuture(Done.DONE);
        }
        underWay.put(request, asked);
        return Objects.requireNonNull(nextRound.get());
    }

    void ended(Request request) {
        underWay.remove(request);
    }

    private boolean isAnnounced(TopicPartition name) {
        Start start = announced.get(name);
        return start != null && counts(start);
    }

    /** 0 if the log has none. Cheap. */
    private long of(TopicPartition name) {
        Withheld note = withheld.all().get(name);
        return Math.max(
                own(name), note == null || isAnnounced(name) ? 0 : note.start().offset());
    }

    private long own(TopicPartition name) {
        Start start = starts.isEmpty() ? null : starts.get(name);
        return start != null && counts(start) ? start.offset() : 0;
    }

    long of(PartitionId log) {
        var topic = broker.view().image().topics().getTopic(LinkView.kafkaId(log.topic()));
        return topic == null ? 0 : of(new TopicPartition(topic.name(), log.index()));
    }

    void see(LinkView view) {
        withheld.see(view);
    }

    /** Blocks. Stores this broker's starts, takes up those of earlier leaders, and removes what is done. */
    void tend() {
        CompletableFuture<Done> round = nextRound.getAndSet(new CompletableFuture<>());
        try {
            refused.retainAll(withheld.all().values());
            announced.values().removeIf(start -> !counts(start));
            Map<TopicPartition, Long> asked = underWay.values().stream()
                    .flatMap(List::stream)
                    .filter(this::counts)
                    .collect(Collectors.toMap(start -> start.leader().name(), Start::offset, Math::max));
            broker.view().links().forEach(link -> tend(link, asked));
        } finally {
            round.complete(Done.DONE);
        }
    }

    private void tend(Link link, Map<TopicPartition, Long> asked) {
        List<Withheld> added = new ArrayList<>();
        List<Withheld> removed = new ArrayList<>();
        boolean any = broker.view().protocol() >= ProtocolVersion.SEVENTH
                && !(starts.isEmpty() && withheld.all().isEmpty() && asked.isEmpty() && announced.isEmpty());
        for (Leader leader : any ? Leader.of(broker, link) : List.<Leader>of()) {
            TopicPartition name = leader.name();
            Withheld note = withheld.all().get(name);
            boolean isInherited = note != null && !isAnnounced(name);
            if (note != null && isInherited && note.isOwedBy(link, leader) && !refused.contains(note)) {
                add(link, leader, note.start().offset());
            } else if (note != null && (isInherited || (own(name) == 0 && !asked.containsKey(name)))) {
                removed.add(note);
                note = null;
            } else if (note == null && !asked.containsKey(name)) {
                announced.remove(name);
            }
            long offset = Math.max(own(name), asked.getOrDefault(name, 0L));
            if (offset > (note == null ? 0 : note.start().offset())) {
                added.add(Withheld.of(link, leader, offset));
                if (offset > own(name)) {
                    announced.put(name, new Start(link, leader, offset));
                }
            }
        }
        withheld.change(link, added, removed);
    }

    private boolean counts(Start start) {
        Link now = broker.view().linkOfTopic(start.leader().name().topic());
        return start.leader().leads()
                && now != null
                && now.spec().id().equals(start.link().spec().id())
                && now.phase().writerSide()
                && now.generation() == start.link().generation();
    }

    private void settle(Start start) {
        Leader leader = start.leader();
        if (!counts(start) || !start.equals(starts.get(leader.name()))) {
            starts.remove(leader.name(), start);
            return;
        }
        Executor workers = broker.threads().workers();
        confirmations
                .storedStarts(start.link(), Map.of(leader.id(), start.offset()))
                .thenAcceptAsync(
                        outcome -> {
                            if (outcome == Outcome.STANDS) {
                                apply(start);
                            } else {
                                CompletableFuture.delayedExecutor(PAUSE.toMillis(), TimeUnit.MILLISECONDS, workers)
                                        .execute(() -> settle(start));
                            }
                        },
                        workers);
    }

    private void apply(Start start) {
        Leader leader = start.leader();
        try {
            leader.shared(() -> counts(start), () -> leader.partition().deleteRecordsOnLeader(start.offset()));
        } catch (ApiException e) {
            // A new leader's watermark may have yet to reach the start.
            if (!(e instanceof RetriableException || e instanceof OffsetOutOfRangeException)) {
                refused.add(Withheld.of(start.link(), leader, start.offset()));
            }
            LOG.warn("Kafka refused a deletion of records in {} that had timed out: {}", leader.name(), e.toString());
        } finally {
            starts.remove(leader.name(), start);
        }
    }
}
