package io.twinlog.agent.follow;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.call.Caller;
import io.twinlog.agent.fence.Listeners;
import io.twinlog.core.link.Link;
import io.twinlog.core.report.Problem;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.common.network.ListenerName;
import org.apache.kafka.common.requests.RequestContext;
import org.apache.kafka.coordinator.transaction.TransactionLogConfig;

/** Finds the settings that would leave clients behind at a flip. */
final class Stranding {
    private final Broker broker;
    private final Listeners listeners;
    private final Map<String, String> peerListeners = new ConcurrentHashMap<>();

    Stranding(Broker broker, Listeners listeners) {
        this.broker = broker;
        this.listeners = listeners;
    }

    void peerCalled(String link, Caller caller) {
        RequestContext context = caller.context();
        if (context != null && broker.view().link(link) != null) {
            peerListeners.put(link, context.listenerName.value());
        }
    }

    List<Problem> problems(Link link, Watch watch) {
        List<Problem> problems = new ArrayList<>();
        link.spec().followingListeners().stream()
                .map(name -> listenerProblem(link, ListenerName.normalised(name), watch))
                .flatMap(Optional::stream)
                .forEach(problems::add);
        if (link.spec().followingListeners().isEmpty()) {
            problems.add(new Problem(
                    "no-following-listener",
                    false,
                    "No listener follows this link, so clients must be moved by hand after a flip.",
                    "Name the clients' listener with 'link alter'."));
        }
        if (watch.peer().hosts.values().stream()
                .flatMap(List::stream)
                .anyMatch(
                        host -> broker.registeredBrokers().contains(host.node().id()))) {
            boolean shared = broker.view().shared().stream().anyMatch(followed -> followed.includes(link));
            problems.add(new Problem(
                    "equal-node-ids",
                    shared,
                    shared
                            ? "The clusters share node IDs, so clients of a listener of several links cannot reach both."
                            : "The clusters share node IDs, so at a flip a broker seems to change its address. Some clients move slowly.",
                    "Give one cluster's brokers other IDs."));
        }
        int version = LocalLayouts.transactionVersion(broker.view().image());
        if (watch.peerAnswers() && watch.peer().transactionVersion != version) {
            problems.add(new Problem(
                    "transaction-version",
                    true,
                    "The clusters' transaction.version differs, so transactional producers may fail after a flip.",
                    "Raise the lower one with kafka-features.sh."));
        }
        if (!broker.server()
                .config()
                .getBoolean(TransactionLogConfig.TRANSACTION_PARTITION_VERIFICATION_ENABLE_CONFIG)) {
            problems.add(new Problem(
                    "transaction-verification",
                    true,
                    "Broker " + broker.brokerId()
                            + " would let a transaction from before a failover write on, and hang.",
                    "Set transaction.partition.verification.enable=true."));
        }
        return problems;
    }

    private Optional<Problem> listenerProblem(Link link, ListenerName listener, Watch watch) {
        String name = listener.value();
        String remedy = "Give the clients a listener of their own on both clusters, and name it with 'link alter'.";
        String fault = null;
        if (broker.view().image().cluster().broker(broker.brokerId()).node(name).isEmpty()) {
            fault = "does not exist on broker " + broker.brokerId();
        } else if (!listeners.following(link).contains(name)) {
            fault = "already serves the brokers themselves, so it does not follow this link";
        } else if (name.equals(peerListeners.get(link.name()))) {
            fault = "is also where the other cluster's brokers connect";
        } else if (watch.peerAnswers() && watch.peer().brokers(name).isEmpty()) {
            fault = "has no counterpart on the other cluster";
        }
        return Optional.ofNullable(fault)
                .map(text -> new Problem("following-listener", true, "Listener " + name + " " + text + ".", remedy));
    }
}
