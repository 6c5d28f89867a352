package io.twinlog.agent.protocol;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Health;
import io.twinlog.agent.broker.LastRun;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.broker.Unconfirmed;
import io.twinlog.agent.broker.Write;
import io.twinlog.agent.call.Access;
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
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.network.Request;

/**
 * A backup from before a link gained topics, or from before a second link, takes those for its own. So a broker asks the witness at its start which topics the
 * other cluster has linked, and takes no write to them until it has caught up. One whose files are copies also asks that
 * cluster, and takes silence for an answer only once its link is confirmed.
 */
final class MissedTopics {
    private static final Duration PAUSE = Duration.ofSeconds(1);
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private final Broker broker;
    /** The links that hold up every unlinked write. After a mere restart, that ends with the first call. */
    private final Set<UUID> asking = ConcurrentHashMap.newKeySet();
    /** Those that this broker started with, until the other cluster's word is no later than its own. */
    private final Set<UUID> unproven = ConcurrentHashMap.newKeySet();

    private final Set<UUID> unanswered = ConcurrentHashMap.newKeySet();
    private final Map<UUID, LinkedTopics> later = new ConcurrentHashMap<>();
    private volatile boolean started;

    MissedTopics(Broker broker) {
        this.broker = broker;
        broker.health().register(this::report);
        broker.calls().serve(LinkedTopics.class, Access.NODE, (told, caller) -> answer(told));
    }

    void start() {
        broker.threads().repeat("linked-topics", PAUSE, this::tend);
    }

    private void tend() {
        // The end of a call from before would pass for that of the first.
        if (!started) {
            return;
        }
        List<Link> links = broker.links();
        links.stream()
                .filter(link ->
                        broker.isDriver() || unproven.contains(link.spec().id()))
                .forEach(this::trade);
        if (links.stream()
                .noneMatch(link ->
                        asking.contains(link.spec().id()) || !missed(link).isEmpty())) {
            broker.service(LastRun.class).linksConfirmed();
        }
    }

    /** Before Kafka opens its listeners. */
    void see(LinkView view) {
        if (!started && broker.isCurrent(view)) {
            view.links().stream().filter(link -> !link.spec().coversAll()).forEach(link -> {
                asking.add(link.spec().id());
                unproven.add(link.spec().id());
            });
            started = true;
        }
    }

    private void trade(Link link) {
        UUID id = link.spec().id();
        boolean copied = asking.contains(id) && broker.service(LastRun.class).mayBeBackup();
        // Before the calls, since whoever confirms the link may know of more topics.
        boolean needsWord = copied && broker.service(Unconfirmed.class).includes(link);
        Address witness = new Address.Witness(link.spec().witness());
        Stream<Address> asked = copied ? Stream.of(witness, Address.peer(link.spec())) : Stream.of(witness);
        CompletableFuture.allOf(asked.map(to -> ask(to, link)).toArray(CompletableFuture<?>[]::new))
                .whenComplete((ended, failure) -> {
                    if (needsWord) {
                        unanswered.add(id);
                    } else {
                        asking.remove(id);
                    }
                });
    }

    private CompletableFuture<Void> ask(Address to, Link link) {
        return broker.network().call(to, word(link), TIMEOUT).thenAccept(word -> heard(link, word));
    }

    private synchronized void heard(Link link, LinkedTopics word) {
        UUID id = link.spec().id();
        if (unproven.contains(id) && !word.clusterId().equals(broker.clusterId())) {
            later.put(id, word);
            if (missed(link).isEmpty()) {
                unproven.remove(id);
                later.remove(id);
            }
            asking.remove(id);
        }
    }

    private LinkedTopics answer(LinkedTopics told) {
        return broker.links().stream()
                .filter(link -> link.spec().id().equals(told.seat().link()))
                .map(this::word)
                .findAny()
                .orElse(told);
    }

    private LinkedTopics word(Link link) {
        return LinkedTopics.of(link, broker.clusterId(), broker.links());
    }

    boolean forbid(Request request) {
        if ((asking.isEmpty() && later.isEmpty()) || request.header().apiKey() != ApiKeys.PRODUCE) {
            return false;
        }
        LinkView view = broker.view();
        return broker.writes().of(request).read(view).topics().stream()
                .map(Write.Topic::name)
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
        UUID id = link.spec().id();
        if (asking.contains(id) && unanswered.contains(id)) {
            report.problems()
                    .add(new Problem(
                            "topics-missed",
                            true,
                            "Cluster " + broker.clusterId()
                                    + " started on copied files, and takes no writes to unlinked topics, which may have been linked since.",
                            "That ends once it reaches the other cluster. If that one is lost, run 'twinlog "
                                    + (link.state().inOffice() ? "continue-alone" : "failover")
                                    + " --vouch-peer-dead' here."));
        } else if (!missed(link).isEmpty()) {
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
