package io.twinlog.agent.receipts;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.broker.Write;
import io.twinlog.agent.call.Access;
import io.twinlog.core.call.Done;
import io.twinlog.core.call.Loop;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Phase;
import io.twinlog.core.receipts.Brake;
import io.twinlog.core.receipts.SlowProducers;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.network.Request;

/** Slows a link's producers as Kafka's quotas do, for a switchover. No answer is held. */
public final class Brakes {
    private final Broker broker;
    private final Loop loop;
    private final Map<UUID, OfLink> links = new ConcurrentHashMap<>();

    private final class OfLink {
        final Brake brake = new Brake(loop.nanos());
        final Set<Request> muted = ConcurrentHashMap.newKeySet();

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

    Brakes(Broker broker, Loop loop) {
        this.broker = broker;
        this.loop = loop;
        broker.provide(Brakes.class, this);
        broker.calls()
                .serveAsync(
                        SlowProducers.class,
                        Access.NODE,
                        (call, caller) -> CompletableFuture.supplyAsync(() -> order(call), loop));
    }

    /** Lets go at once of a link that no longer takes writes, so that its producers hear of that. */
    void linksChanged(LinkView view) {
        links.keySet()
                .retainAll(view.links().stream().map(link -> link.spec().id()).toList());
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
        known.brake.applyFor(Duration.ofMillis(Math.min(call.forMs(), Brake.LONGEST.toMillis())), loop.nanos());
        if (!known.brake.isOn(loop.nanos())) {
            known.muted.forEach(known::unmute);
        }
        return Done.DONE;
    }

    public void slow(Write write, List<Write.Answer> answers, AbstractResponse response) {
        Request request = write.request();
        Set<UUID> counted = new HashSet<>();
        for (Write.Answer answer : answers) {
            Link link = answer.link();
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
    }
}
