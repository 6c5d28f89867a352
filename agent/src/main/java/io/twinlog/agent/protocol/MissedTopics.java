package io.twinlog.agent.protocol;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Health;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.fence.Acknowledgements;
import io.twinlog.core.call.Address;
import io.twinlog.core.lease.LinkedTopics;
import io.twinlog.core.link.Internal;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.NameFilter;
import io.twinlog.core.report.Problem;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.network.Request;

/**
 * A backup from before a link gained topics, or from before a second link, takes those for its own. So a broker asks the witness at its start which topics the
 * other cluster has linked, and takes no write to them until it has caught up.
 */
final class MissedTopics {
    private static final Duration PAUSE = Duration.ofSeconds(1);
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private final Broker broker;
    /** The links whose first call has yet to end. A silent witness holds unlinked writes up no longer than that. */
    private final Set<UUID> asking = ConcurrentHashMap.newKeySet();
    /** Those that this broker started with, until the other cluster's word is no later than its own. */
    private final Set<UUID> unproven = ConcurrentHashMap.newKeySet();

    private final Map<UUID, LinkedTopics> later = new ConcurrentHashMap<>();
    private boolean started;

    MissedTopics(Broker broker) {
        this.broker = broker;
        broker.health().register(this::report);
    }

    void start() {
        broker.threads()
                .repeat(
                        "linked-topics",
                        PAUSE,
                        () -> broker.links().stream()
                                .filter(link -> broker.isDriver()
                                        || unproven.contains(link.spec().id()))
                                .forEach(this::trade));
    }

    /** Before Kafka opens its listeners. */
    void see(LinkView view) {
        if (!started && broker.isCurrent(view)) {
            started = true;
            view.links().stream().filter(link -> !link.spec().coversAll()).forEach(link -> {
                asking.add(link.spec().id());
                unproven.add(link.spec().id());
            });
        }
    }

    private void trade(Link link) {
        UUID id = link.spec().id();
        broker.network()
                .call(
                        new Address.Witness(link.spec().witness()),
                        LinkedTopics.of(link, broker.clusterId(), broker.links()),
                        TIMEOUT)
                .whenComplete((word, failure) -> {
                    if (failure == null
                            && unproven.contains(id)
                            && !word.clusterId().equals(broker.clusterId())) {
                        later.put(id, word);
                        if (missed(link).isEmpty()) {
                            unproven.remove(id);
                            later.remove(id);
                        }
                    }
                    asking.remove(id);
                });
    }

    boolean forbid(Request request) {
        if ((asking.isEmpty() && later.isEmpty()) || request.header().apiKey() != ApiKeys.PRODUCE) {
            return false;
        }
        LinkView view = broker.view();
        return request.body(ProduceRequest.class).data().topicData().stream()
                .map(topic -> Acknowledgements.topicName(view, topic.name(), topic.topicId()))
                .filter(topic -> view.linkOfTopic(topic) == null && !Internal.isInternal(topic))
                .anyMatch(topic -> view.links().stream().anyMatch(link -> mayHaveGained(link, topic)));
    }

    private boolean mayHaveGained(Link link, String topic) {
        return asking.contains(link.spec().id()) || missed(link).stream().anyMatch(topics -> topics.matches(topic));
    }

    private List<NameFilter> missed(Link link) {
        LinkedTopics word = later.get(link.spec().id());
        LinkView view = broker.view();
        return word == null
                ? List.of()
                : word.missedBy(link, view.links(), view.serving().ignored());
    }

    private void report(Link link, Health.Report report) {
        if (!missed(link).isEmpty()) {
            report.problems()
                    .add(
                            new Problem(
                                    "topics-missed",
                                    true,
                                    "Cluster " + broker.clusterId()
                                            + " started from before some topics were linked, and takes no writes to those.",
                                    "That ends once it reaches the other cluster. If that one is lost, fail over here or replace it."));
        }
    }
}
