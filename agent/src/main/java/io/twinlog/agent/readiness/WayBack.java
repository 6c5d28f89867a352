package io.twinlog.agent.readiness;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Health;
import io.twinlog.agent.call.Access;
import io.twinlog.agent.call.Caller;
import io.twinlog.core.Call;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.LocalCluster;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Shadow;
import io.twinlog.core.report.Problem;
import io.twinlog.core.sync.Names;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.resource.ResourceType;

/** Asks the standby whether the writer's login could mirror from it after a flip. */
final class WayBack {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private final Broker broker;
    private final Map<UUID, Unreadable> answers = new ConcurrentHashMap<>();

    /** To any broker of the standby. */
    record TryReading(String link) implements Call<Unreadable> {}

    record Unreadable(String principal, List<String> topics) {}

    WayBack(Broker broker) {
        this.broker = broker;
        broker.calls().serve(TryReading.class, Access.NODE, this::answer);
        broker.health().register(this::report);
    }

    private Unreadable answer(TryReading call, Caller caller) {
        var client = Objects.requireNonNull(caller.context());
        var acls = broker.requests().apis().authHelper();
        return new Unreadable(
                caller.principal(),
                Stream.concat(
                                broker.topics(call.link()).stream().map(LocalCluster.Topic::name),
                                Stream.of(Shadow.values()).map(Shadow::sourceTopic))
                        .filter(topic ->
                                !acls.authorize(client, AclOperation.READ, ResourceType.TOPIC, topic, false, false, 1))
                        .toList());
    }

    void refresh(List<Link> links) {
        List<Link> written = links.stream()
                .filter(link -> broker.isDriver() && link.state().inOffice())
                .toList();
        answers.keySet()
                .retainAll(written.stream().map(link -> link.spec().id()).toList());
        for (Link link : written) {
            broker.network()
                    .call(Address.peer(link.spec()), new TryReading(link.name()), TIMEOUT)
                    .thenAccept(answer -> answers.put(link.spec().id(), answer));
        }
    }

    private void report(Link link, Health.Report report) {
        Unreadable answer = answers.get(link.spec().id());
        if (answer != null && !answer.topics().isEmpty()) {
            report.problems()
                    .add(new Problem(
                            "no-way-back",
                            true,
                            answer.principal() + " may not read " + Names.some(answer.topics())
                                    + " on the standby, so nothing could mirror them after a flip.",
                            "Grant it Read on them there."));
        }
    }
}
