package io.twinlog.agent.controller;

import io.twinlog.agent.broker.LinkView;
import io.twinlog.core.call.Done;
import io.twinlog.core.gray.BypassRule;
import io.twinlog.core.gray.Bypasses;
import io.twinlog.core.gray.ReportPaces;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.StateCodec;
import io.twinlog.core.store.Json;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.apache.kafka.controller.TwinlogSessions;
import org.apache.kafka.metadata.BrokerRegistration;
import org.apache.kafka.metadata.Replicas;
import org.apache.kafka.server.common.ApiMessageAndVersion;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores whom a link goes round, and takes those brokers out of its copies' ISRs by Kafka's own step. So no receipt passes a
 * replica until it can no longer be elected.
 */
final class SlowBrokers {
    private static final Logger LOG = LoggerFactory.getLogger(SlowBrokers.class);

    /** Each decision writes a record, and every broker reports. */
    private static final long DECIDE_NANOS = ReportPaces.EVERY.toNanos() / 2;

    private final MetadataLog log;
    private final TwinlogSessions sessions;
    private final LongSupplier clock;
    private final LongSupplier wallClock;
    private final Map<UUID, Judge> judges = new ConcurrentHashMap<>();

    private record Judge(BypassRule rule, AtomicLong dueNanos) {}

    SlowBrokers(MetadataLog log, TwinlogSessions sessions, LongSupplier clock, LongSupplier wallClock) {
        this.log = log;
        this.sessions = sessions;
        this.clock = clock;
        this.wallClock = wallClock;
    }

    CompletableFuture<Done> hear(ReportPaces call) {
        long now = clock.getAsLong();
        Judge judge = judges.computeIfAbsent(call.link().id(), id -> new Judge(new BypassRule(), new AtomicLong(now)));
        judge.rule().hear(call, now);
        long due = judge.dueNanos().get();
        if (!call.isNews() || now - due < 0 || !judge.dueNanos().compareAndSet(due, now + DECIDE_NANOS)) {
            return CompletableFuture.completedFuture(Done.DONE);
        }
        return log.write("ReportPaces", batch -> decide(log.linkAt(call.link()), judge.rule(), batch))
                .thenApply(MetadataLog.Written::answer);
    }

    static Bypasses stored(MetadataLog log, Link link) {
        return StateCodec.attachment(log.quorum().settings(LinkView.STATE), link.name(), Bypasses.KEY)
                .map(json -> Json.read(json, Bypasses.class))
                .orElse(Bypasses.NONE);
    }

    private Done decide(Link link, BypassRule rule, Batch batch) {
        Set<Integer> live = log.quorum().brokers().stream()
                .map(BrokerRegistration::id)
                .filter(log.quorum()::isActive)
                .collect(Collectors.toCollection(TreeSet::new));
        Bypasses before = stored(log, link);
        Bypasses after = rule.decide(
                link,
                before,
                live,
                broker -> !planLeaving(link, broker).isEmpty(),
                clock.getAsLong(),
                wallClock.getAsLong());
        if (!after.equals(before)) {
            Map<String, String> note = Map.of(Bypasses.KEY, after.brokers().isEmpty() ? "" : Json.write(after));
            LinkStore.write(StateCodec.changes(log.quorum().settings(LinkView.STATE), link.name(), note), batch);
            tell(link, before, after);
        }
        // One broker a batch, since each plan counts on the others' seats. Also one that has come to sit in an ISR
        // again.
        after.brokers().stream()
                .filter(bypass -> Bypasses.mayMove(link))
                .map(bypass -> planLeaving(link, bypass.broker()))
                .filter(changes -> !changes.isEmpty())
                .findFirst()
                .ifPresent(changes -> changes.forEach(change -> batch.offer(List.of(change))));
        return Done.DONE;
    }

    /** A move waits for its new replicas to be in sync, so those stay. */
    private List<ApiMessageAndVersion> planLeaving(Link link, int broker) {
        return sessions.planLeaving(
                broker,
                seat -> MetadataLog.isCopy(link.spec(), seat.topic())
                        && Bypasses.isEnough(seat.partition().isr.length - 1, seat.minInSync())
                        && !Replicas.contains(seat.partition().addingReplicas, broker));
    }

    private static void tell(Link link, Bypasses before, Bypasses after) {
        after.brokers().stream()
                .filter(bypass -> !before.has(bypass.broker()))
                .forEach(bypass -> LOG.warn(
                        "A broker of the standby is slow, so its copies go on without it: link={} broker={} as={} calm_ms={}",
                        link.name(),
                        bypass.broker(),
                        bypass.cause(),
                        bypass.calmMs()));
        before.brokers().stream()
                .filter(bypass -> !after.has(bypass.broker()))
                .forEach(bypass -> LOG.info(
                        "A broker that was slow may be in sync again: link={} broker={}",
                        link.name(),
                        bypass.broker()));
    }
}
