package io.twinlog.agent.groups.lossy;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.call.Access;
import io.twinlog.agent.groups.lossy.Resets.Debt;
import io.twinlog.agent.groups.lossy.Resets.ExpectResets;
import io.twinlog.core.Call;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Done;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Phase;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.image.TopicImage;
import org.apache.kafka.metadata.PartitionRegistration;

/** Tells the partitions' replicas of the resets that a member is owed. Those of another link may be in the other cluster. */
final class Announcements {
    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    /** To any broker of the other cluster, which tells its replicas. */
    record RelayResets(ExpectResets resets) implements Call<Done> {}

    private final Broker broker;

    Announcements(Broker broker) {
        this.broker = broker;
        broker.calls()
                .serveAsync(
                        RelayResets.class,
                        Access.NODE,
                        (call, caller) -> sendHere(call.resets()).thenApply(heard -> Done.DONE));
    }

    /** Fails unless each leader has heard. */
    CompletableFuture<?> send(ExpectResets resets) {
        LinkView view = broker.view();
        Map<Address, List<Debt>> elsewhere = new HashMap<>();
        for (Debt debt : resets.debts()) {
            TopicImage topic = view.image()
                    .topics()
                    .getTopic(LinkView.kafkaId(debt.partition().topic()));
            Link link = topic == null ? null : view.linkOfTopic(topic.name());
            if (link != null && !link.state().inOffice() && link.phase() != Phase.PROMOTING) {
                elsewhere
                        .computeIfAbsent(Address.peer(link.spec()), same -> new ArrayList<>())
                        .add(debt);
            }
        }
        List<CompletableFuture<?>> heard = new ArrayList<>(List.of(sendHere(resets)));
        elsewhere.forEach((peer, debts) ->
                heard.add(broker.network().call(peer, new RelayResets(resets.of(debts)), TIMEOUT.multipliedBy(2))));
        return CompletableFuture.allOf(heard.toArray(CompletableFuture<?>[]::new));
    }

    private CompletableFuture<?> sendHere(ExpectResets resets) {
        var topics = broker.view().image().topics();
        Map<Integer, List<Debt>> byReplica = new HashMap<>();
        Set<Integer> leaders = new HashSet<>();
        for (Debt debt : resets.debts()) {
            PartitionRegistration partition = topics.getPartition(
                    LinkView.kafkaId(debt.partition().topic()), debt.partition().index());
            if (partition == null) {
                throw new NoAnswer("this broker does not know partition " + debt.partition());
            }
            leaders.add(partition.leader);
            for (int replica : partition.replicas) {
                byReplica.computeIfAbsent(replica, same -> new ArrayList<>()).add(debt);
            }
        }
        List<CompletableFuture<?>> heard = new ArrayList<>();
        byReplica.forEach((replica, debts) -> {
            CompletableFuture<Done> answer =
                    broker.network().call(new Address.Broker(replica), resets.of(debts), TIMEOUT);
            if (leaders.contains(replica)) {
                heard.add(answer);
            }
        });
        return CompletableFuture.allOf(heard.toArray(CompletableFuture<?>[]::new));
    }
}
