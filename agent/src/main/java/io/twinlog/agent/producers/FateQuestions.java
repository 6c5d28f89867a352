package io.twinlog.agent.producers;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Doubts;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.call.Access;
import io.twinlog.core.Call;
import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.call.Address;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Phase;
import io.twinlog.core.link.Shadow;
import io.twinlog.core.producers.Fate;
import io.twinlog.core.producers.Settled;
import io.twinlog.core.producers.TransactionalId.State;
import io.twinlog.core.report.AbortedTransaction;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Asks this cluster's transaction coordinators what became of open transactions, and answers for this broker's. */
final class FateQuestions {
    private static final Logger LOG = LoggerFactory.getLogger(FateQuestions.class);

    /** An answer reads the whole of a coordinator's log. */
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    private final Broker broker;

    /** To each broker that coordinates transactions. */
    record AskFates(List<AbortedTransaction> open) implements Call<Fates> {}

    /** @param coordinators those that this answer speaks for */
    record Fates(Set<Integer> coordinators, List<Known> known) {}

    /** @param fates empty if its coordinator cannot say yet */
    record Known(AbortedTransaction transaction, Set<Fate> fates) {}

    FateQuestions(Broker broker) {
        this.broker = broker;
        broker.calls().serve(AskFates.class, Access.NODE, (call, caller) -> answer(call));
    }

    /** Blocks. Leaves out those that have no answer yet. */
    Map<AbortedTransaction, Set<Fate>> ask(List<AbortedTransaction> open) {
        var logs = Shard.partitions(broker);
        AskFates call = new AskFates(open);
        List<Fates> answers = Futures.await(Futures.all(logs.values().stream()
                .map(log -> log.leader)
                .distinct()
                .filter(broker.liveBrokers()::contains)
                .map(id -> broker.network()
                        .call(new Address.Broker(id), call, TIMEOUT)
                        .exceptionally(silence -> new Fates(Set.of(), List.of())))
                .toList()));
        Map<AbortedTransaction, Set<Fate>> fates = new HashMap<>();
        if (answers.stream()
                        .flatMap(one -> one.coordinators().stream())
                        .distinct()
                        .count()
                == logs.size()) {
            open.forEach(part -> fates.put(part, Set.of(Fate.UNHEARD)));
        }
        answers.forEach(answer -> answer.known().forEach(known -> fates.put(known.transaction(), known.fates())));
        fates.values().removeIf(Set::isEmpty);
        return fates;
    }

    private Fates answer(AskFates call) {
        Map<Long, List<AbortedTransaction>> byProducer =
                call.open().stream().collect(Collectors.groupingBy(AbortedTransaction::producerId));
        Fates answer = new Fates(new HashSet<>(), new ArrayList<>());
        for (int index : Shard.led(broker).keySet()) {
            try {
                answer.known().addAll(answer(Shard.loaded(broker, index), byProducer));
                if (broker.links().stream().allMatch(link -> speaksFor(link, index))) {
                    answer.coordinators().add(index);
                }
            } catch (NoAnswer | ApiException moved) {
                LOG.debug("Transaction coordinator {} cannot answer: {}", index, moved.getMessage());
            }
        }
        return answer;
    }

    private List<Known> answer(Shard shard, Map<Long, List<AbortedTransaction>> byProducer) {
        List<Known> known = new ArrayList<>();
        Map<AbortedTransaction, Entry> toRead = new HashMap<>();
        for (Entry entry : shard.entries()) {
            Stream.of(entry.id().producerId(), entry.id().previousProducerId())
                    .distinct()
                    .flatMap(id -> byProducer.getOrDefault(id, List.of()).stream())
                    .forEach(part -> {
                        if (!canTell(shard, entry, part)) {
                            known.add(new Known(part, Set.of()));
                        } else if (isPlainlyOpen(entry, part)) {
                            known.add(new Known(part, Set.of(Fate.UNDER_WAY)));
                        } else {
                            toRead.put(part, entry);
                        }
                    });
        }
        if (!toRead.isEmpty()) {
            known.addAll(read(shard, toRead));
        }
        return known;
    }

    private List<Known> read(Shard shard, Map<AbortedTransaction, Entry> parts) {
        TopicPartition name = new TopicPartition(Shadow.TRANSACTIONS.sourceTopic(), shard.index);
        UnifiedLog log = broker.server().replicaManager().localLogOrException(name);
        Map<AbortedTransaction, String> names = new HashMap<>();
        parts.forEach((part, entry) -> names.put(part, entry.name()));
        Careers careers = new Careers(log, names);
        if (Shard.loaded(broker, shard.index).epoch() != shard.epoch()) {
            throw new NoAnswer("it was loaded again");
        }
        boolean mayLackLast =
                !Shard.verifiesWrites(broker) || broker.service(Doubts.class).lossEpoch(name) >= 0;
        List<Known> known = new ArrayList<>();
        parts.forEach((part, entry) -> {
            Set<Fate> fates = careers.of(part, mayLackLast);
            // Kafka strikes a partition off once its marker has landed, and will not send that one again.
            boolean struckOff = fates.contains(Fate.UNDER_WAY) && !entry.lists(part);
            known.add(new Known(part, struckOff ? Set.of() : fates));
        });
        return known;
    }

    private static boolean isPlainlyOpen(Entry entry, AbortedTransaction open) {
        return entry.id().epochPerTransaction()
                && entry.id().state() == State.OPEN
                && entry.id().producerEpoch() == open.producerEpoch()
                && entry.lists(open);
    }

    /** Only the transaction's own link can keep it waiting. */
    private boolean canTell(Shard shard, Entry entry, AbortedTransaction open) {
        LinkView view = broker.view();
        Link link = view.linkOfTopic(open.topic());
        if (link == null && entry.unfinished() == null) {
            return shard.isOutside(entry.name()) || view.links().stream().allMatch(any -> speaksFor(any, shard.index));
        }
        Link owner = link != null ? link : Owners.of(view, entry.partitions(), entry.updatedMs());
        return owner == null || speaksFor(owner, shard.index);
    }

    private boolean speaksFor(Link link, int index) {
        return link.phase() != Phase.PROMOTING
                && !Settled.isOwed(broker, link, index)
                && !broker.service(Doubts.class).isInDoubt(link, Shadow.TRANSACTIONS, index);
    }
}
