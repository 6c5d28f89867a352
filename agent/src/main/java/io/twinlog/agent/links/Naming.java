package io.twinlog.agent.links;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Component;
import io.twinlog.agent.call.Access;
import io.twinlog.agent.call.CallServer;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.Refusal;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.ClusterNames;
import io.twinlog.core.call.Done;
import io.twinlog.core.call.Store;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Links;
import io.twinlog.core.link.Serving;
import io.twinlog.core.store.Json;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** Keeps the clusters' names. They are in the metadata log, so a cluster can name the other one when that is dead. */
public final class Naming implements Component {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    private static final int ATTEMPTS = 5;

    private final Broker broker;

    public Naming(Broker broker) {
        this.broker = broker;
        CallServer calls = broker.calls();
        calls.serve(
                ClusterNames.ReadNames.class,
                Access.READ,
                (call, caller) -> new ClusterNames.Named(broker.clusterId(), all()));
        calls.serve(ClusterNames.NameClusters.class, Access.OPERATE, (call, caller) -> name(call));
        calls.serve(
                ClusterNames.StoreNames.class,
                Access.NODE,
                (call, caller) -> store(call.names().byId()));
    }

    /** Its ID, if it has no name. */
    public String ownName() {
        return all().getOrDefault(broker.clusterId(), broker.clusterId());
    }

    private Map<String, String> all() {
        Map<String, String> names = new TreeMap<>();
        broker.links()
                .forEach(link -> broker.attachment(link.name(), ClusterNames.KEY, ClusterNames.class)
                        .ifPresent(stored -> names.putAll(stored.byId())));
        return names;
    }

    private ClusterNames.Named name(ClusterNames.NameClusters call) {
        Link link = Links.choose(links(), call.link(), Serving.OPEN);
        Map<String, String> names = all();
        Optional.ofNullable(call.name()).ifPresent(name -> names.put(broker.clusterId(), name));
        Optional.ofNullable(call.peerName())
                .ifPresent(name -> names.put(link.spec().peerClusterId(), name));
        if (Set.copyOf(names.values()).size() < names.size()) {
            throw new Refusal("Two clusters would have the same name; give each its own.");
        }
        broker.network()
                .await(Address.peer(link.spec()), new ClusterNames.StoreNames(new ClusterNames(names)), TIMEOUT);
        store(names);
        return new ClusterNames.Named(broker.clusterId(), names);
    }

    private Done store(Map<String, String> names) {
        for (int attempt = 1; attempt <= ATTEMPTS; attempt++) {
            if (links().stream().allMatch(link -> store(link, names))) {
                return Done.DONE;
            }
        }
        throw new NoAnswer("the links kept changing");
    }

    private boolean store(Link link, Map<String, String> names) {
        Map<String, String> pair = new TreeMap<>(names);
        pair.keySet().retainAll(List.of(broker.clusterId(), link.spec().peerClusterId()));
        var commit =
                new Store.CommitLink(link.at(), link, Map.of(ClusterNames.KEY, Json.write(new ClusterNames(pair))));
        return broker.network().await(Address.CONTROLLER, commit, TIMEOUT).applied();
    }

    /** From the controller, since a link that was just created may not have reached this broker. */
    private List<Link> links() {
        return broker.network()
                .await(Address.CONTROLLER, new Store.ReadLinks(), TIMEOUT)
                .links();
    }
}
