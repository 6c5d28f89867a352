package io.twinlog.agent.receipts;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.call.Access;
import io.twinlog.agent.fence.Acknowledgements;
import io.twinlog.agent.log.LocalMarks;
import io.twinlog.core.call.Done;
import io.twinlog.core.call.Loop;
import io.twinlog.core.link.Arming;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Phase;
import io.twinlog.core.receipts.Brake;
import io.twinlog.core.receipts.CatchUp;
import io.twinlog.core.receipts.Overload;
import io.twinlog.core.receipts.Overload.Verdict;
import io.twinlog.core.receipts.SlowProducers;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.ProduceResponse;
import org.apache.kafka.network.Request;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Slows a link's producers as Kafka's quotas do, for a switchover or for an {@link Overload}. No answer is held. */
final class Brakes {
    private static final Logger LOG = LoggerFactory.getLogger(Brakes.class);

    private final Broker broker;
    private final Ledgers ledgers;
    private final Loop loop;
    private final Map<UUID, OfLink> links = new ConcurrentHashMap<>();

    /** All but the brake and its mutes belongs to the loop. */
    private final class OfLink {
        final Brake brake = new Brake(loop.nanos());
        final Overload<Ledger> overload = new Overload<>(loop.nanos());
        final Set<Request> muted = ConcurrentHashMap.newKeySet();
        long orderEndNanos = loop.nanos();
        Verdict verdict = Verdict.KEEPS_UP;

        void apply() {
            long now = loop.nanos();
            long ownNanos = verdict == Verdict.SLOWS ? 2 * Overload.PERIOD.toNanos() : 0;
            brake.applyFor(Duration.ofNanos(Math.max(ownNanos, orderEndNanos - now)), now);
            if (!brake.isOn(now)) {
                muted.forEach(this::unmute);
            }
        }

        void mute(Request request, Duration rest) {
            broker.requests().apis().requestChannel().startThrottling(request);
            muted.add(request);
            loop.schedule(rest, () -> unmute(request));
        }

        void unmute(Request request) {
            if (muted.remove(request)) {
                broker.requests().apis().requestChannel().endThrottling(request);
            }
        }
    }

    Brakes(Broker broker, Ledgers ledgers, Loop loop) {
        this.broker = broker;
        this.ledgers = ledgers;
        this.loop = loop;
        broker.requests().after(ApiKeys.PRODUCE, this::produced);
        broker.calls()
                .serveAsync(
                        SlowProducers.class,
                        Access.NODE,
                        (call, caller) -> CompletableFuture.supplyAsync(() -> order(call), loop));
    }

    void start() {
        loop.schedule(Overload.PERIOD, () -> {
            start();
            links.keySet()
                    .retainAll(broker.links().stream()
                            .map(link -> link.spec().id())
                            .toList());
            broker.links().forEach(this::look);
        });
    }

    /** Lets go at once of a link that no longer takes writes, so that its producers hear of that. */
    void linksChanged(LinkView view) {
        for (Link link : view.links()) {
            OfLink known = links.get(link.spec().id());
            if (known != null && link.phase() != Phase.WRITING) {
                known.muted.forEach(known::unmute);
            }
        }
    }

    private OfLink of(UUID link) {
        return links.computeIfAbsent(link, first -> new OfLink());
    }

    private Done order(SlowProducers call) {
        OfLink known = of(call.linkId());
        known.orderEndNanos = loop.nanos()
                + Duration.ofMillis(Math.min(call.forMs(), CatchUp.LONGEST.toMillis()))
                        .toNanos();
        known.apply();
        return Done.DONE;
    }

    private void look(Link link) {
        OfLink known = of(link.spec().id());
        Verdict before = known.verdict;
        if (mayReturn(link)) {
            Overload.Decision decision = known.overload.look(positions(link), loop.nanos());
            known.verdict = decision.verdict();
            if (known.verdict != before) {
                log(link, decision);
            }
        } else {
            known.overload.reset();
            known.verdict = Verdict.KEEPS_UP;
        }
        if (before == Verdict.SLOWS && known.verdict != Verdict.SLOWS) {
            LOG.info("Link {} no longer slows its producers on this broker", link.name());
        }
        known.apply();
    }

    private static void log(Link link, Overload.Decision decision) {
        String what =
                switch (decision.verdict()) {
                    case KEEPS_UP -> "is degraded, but the standby keeps up with this broker";
                    case STANDS_STILL -> "stays degraded, since the copy of a log of this broker stands still";
                    case CATCHES_UP -> "is degraded, and the standby is catching up with this broker";
                    case TOO_FAR_BEHIND -> "stays degraded, since slowing this broker's producers would take too long";
                    case RESTS -> "stays degraded, although this broker's producers were slowed";
                    case SLOWS -> "slows its producers on this broker, since the standby cannot catch up otherwise";
                };
        CatchUp pace = decision.pace();
        String line = "Link %s %s: lackedRecords=%.0f writtenPerS=%.0f copiedPerS=%.0f"
                .formatted(link.name(), what, pace.backlog(), pace.writtenPerS(), pace.copiedPerS());
        if (decision.verdict() == Verdict.SLOWS) {
            LOG.warn(line);
        } else {
            LOG.info(line);
        }
    }

    /** A standby is armed only after its first copy. */
    private static boolean mayReturn(Link link) {
        return link.phase() == Phase.WRITING
                && link.spec().synchronous()
                && link.state().protection().degraded()
                && link.state().arming() == Arming.ARMED
                && !link.spec().paused()
                && link.spec().throttleBytesPerSecond() == 0;
    }

    private Map<Ledger, Overload.Position> positions(Link link) {
        Map<Ledger, Overload.Position> positions = new HashMap<>();
        for (Ledger ledger : ledgers.all()) {
            var log = ledger.partition.log();
            if (log.isDefined() && ledger.serves(link)) {
                long receipt = ledger.receipt();
                positions.put(ledger, new Overload.Position(LocalMarks.of(log.get()), receipt, ledger.lagsBehind()));
            }
        }
        return positions;
    }

    private AbstractResponse produced(Request request, AbstractResponse response) {
        LinkView view = broker.view();
        Set<UUID> counted = new HashSet<>();
        for (var topic : ((ProduceResponse) response).data().responses()) {
            Link link = view.linkOfTopic(Acknowledgements.topicName(view, topic));
            if (link != null
                    && link.phase() == Phase.WRITING
                    && counted.add(link.spec().id())) {
                OfLink known = of(link.spec().id());
                Duration rest = known.brake.wrote(request.sizeInBytes(), loop.nanos());
                // A connection can have one throttle at a time, and a quota's has begun by now.
                if (rest.toMillis() > 0 && response.throttleTimeMs() == 0) {
                    response.maybeSetThrottleTimeMs((int) rest.toMillis());
                    known.mute(request, rest);
                }
            }
        }
        return response;
    }
}
