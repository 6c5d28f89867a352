package io.twinlog.agent.producers;

import io.twinlog.agent.broker.Broker;
import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.call.Address;
import io.twinlog.core.link.Ending;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Shadow;
import io.twinlog.core.mirror.StaleShadows;
import io.twinlog.core.producers.Fate;
import io.twinlog.core.producers.Outcomes;
import io.twinlog.core.producers.Outcomes.Epoch;
import io.twinlog.core.report.AbortedTransaction;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.common.errors.ApiException;

/**
 * How a lossless failover ends the open offsets that it brought. The stored {@link Outcomes} name none of them, but the
 * transaction log's shadow was synced before the opening, and stays as it is until the next flip.
 */
public final class CarriedOffsets {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    /** What only the group coordinator knows. */
    public interface Origins {
        /** Blocks. Whether the link's last promotion brought these open offsets. */
        boolean brought(Link link, AbortedTransaction offsets);
    }

    /** @param complete whether every coordinator has answered */
    record Answers(List<Outcomes.Judged> all, boolean complete) {
        boolean commits(AbortedTransaction offsets) {
            return all.stream()
                    .anyMatch(one -> one.committed().contains(Epoch.of(offsets))
                            || one.committing().contains(offsets));
        }

        boolean aborts(AbortedTransaction offsets) {
            return all.stream().anyMatch(one -> one.relisted().contains(offsets));
        }
    }

    private CarriedOffsets() {}

    /** Blocks. Leaves out those that no failover has ended. One whose fate cannot be told yet has none. */
    static Map<AbortedTransaction, Set<Fate>> fates(Broker broker, List<AbortedTransaction> open) {
        Map<AbortedTransaction, Set<Fate>> fates = new HashMap<>();
        for (Link link : broker.links()) {
            if (link.state().inOffice()
                    && broker.view().ends(link, Ending::coordinatorsAbort)
                    && !hasStaleShadow(broker, link)) {
                judge(broker, link, open, fates);
            }
        }
        return fates;
    }

    /** Its coordinator would answer from its present entries, which may be of later transactions. */
    private static boolean hasStaleShadow(Broker broker, Link link) {
        return Shard.partitions(broker).keySet().stream()
                .anyMatch(index -> StaleShadows.include(broker, link, Shadow.TRANSACTIONS, index));
    }

    private static void judge(
            Broker broker, Link link, List<AbortedTransaction> open, Map<AbortedTransaction, Set<Fate>> fates) {
        List<AbortedTransaction> brought = new ArrayList<>();
        for (AbortedTransaction one : open) {
            try {
                if (one.topic().equals(Shadow.OFFSETS.sourceTopic())
                        && broker.service(Origins.class).brought(link, one)) {
                    brought.add(one);
                }
            } catch (NoAnswer | ApiException loading) {
                fates.put(one, Set.of());
            }
        }
        if (brought.isEmpty()) {
            return;
        }
        Answers answers = ask(broker, link, brought);
        for (AbortedTransaction one : brought) {
            if (answers.commits(one)) {
                fates.put(one, Set.of(Fate.COMMITTED));
            } else if (answers.aborts(one)) {
                fates.put(one, Set.of(Fate.ABORTED));
            } else if (!answers.complete()) {
                fates.put(one, Set.of());
            }
        }
    }

    /** Blocks. */
    static Answers ask(Broker broker, Link link, List<AbortedTransaction> offsets) {
        Set<AbortedTransaction> parts = Set.copyOf(offsets);
        var question = new Outcomes.AskOutcomes(
                link.at(), parts.stream().map(Epoch::of).collect(Collectors.toSet()), parts, parts);
        List<Outcomes.Judged> all = Futures.await(Futures.all(broker.liveBrokers().stream()
                        .map(id -> broker.network()
                                .call(new Address.Broker(id), question, TIMEOUT)
                                .thenApply(List::of)
                                .exceptionally(silence -> List.of()))
                        .toList()))
                .stream()
                .flatMap(List::stream)
                .toList();
        long heard = all.stream()
                .flatMap(one -> one.coordinators().done().stream())
                .distinct()
                .count();
        return new Answers(all, heard >= Shard.partitions(broker).size());
    }
}
