package io.twinlog.agent.producers;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.call.Access;
import io.twinlog.agent.log.Batches;
import io.twinlog.agent.log.Logs;
import io.twinlog.core.Call;
import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Outlasting;
import io.twinlog.core.call.Outlasting.Transaction;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Shadow;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.coordinator.transaction.TransactionLog;
import org.apache.kafka.coordinator.transaction.TransactionMetadata;
import org.apache.kafka.coordinator.transaction.TransactionState;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/** Asks the coordinators which transactions are {@link Outlasting}, and their logs which of those have committed. */
public final class OutlastingCommits {
    private static final Duration TIMEOUT = Duration.ofSeconds(3);

    /** A transaction's records may be written by brokers whose clocks differ. */
    private static final long SLACK_MS = TimeUnit.MINUTES.toMillis(1);

    private final Broker broker;

    /** To the leader of one partition of the transactions' log. */
    record ListUnfinished(int coordinator, Set<String> topics) implements Call<ByTopic> {}

    record ByTopic(Map<String, List<Transaction>> open) {}

    /** To the leader of one partition of that log, or of its shadow. */
    record FindOutlastingCommits(String log, int coordinator, List<Transaction> open) implements Call<Committed> {}

    record Committed(Set<Long> producers) {}

    public OutlastingCommits(Broker broker) {
        this.broker = broker;
        broker.calls().serve(ListUnfinished.class, Access.NODE, (call, caller) -> list(call));
        broker.calls().serve(FindOutlastingCommits.class, Access.NODE, (call, caller) -> find(call));
    }

    /** Blocks. A silent coordinator's are left out, and a restore then names them as partial. */
    public Map<String, List<Transaction>> unfinished(Set<String> topics) {
        String log = Shadow.TRANSACTIONS.sourceTopic();
        Map<String, List<Transaction>> all = new HashMap<>();
        ask(log, broker.view().partitions(log).keySet(), index -> new ListUnfinished(index, topics))
                .forEach(answer -> answer.open()
                        .forEach((topic, open) -> all.computeIfAbsent(topic, first -> new ArrayList<>())
                                .addAll(open)));
        return all;
    }

    /** Whether a coordinator may yet decide one of them. */
    public static boolean mayStillEnd(Outlasting known, long nowMs) {
        return known.undecided().stream().anyMatch(each -> nowMs < each.startMs() + each.timeoutMs() + SLACK_MS);
    }

    /** Blocks. A switchover takes a transaction to the other cluster, so both clusters' logs count. */
    public Outlasting withCommits(Link link, Outlasting known) {
        Map<Integer, List<Transaction>> open =
                known.undecided().stream().collect(Collectors.groupingBy(Transaction::coordinator));
        return known.withCommits(Stream.of(Shadow.TRANSACTIONS.sourceTopic(), Shadow.TRANSACTIONS.topic(link.spec()))
                .flatMap(log -> ask(
                        log,
                        open.keySet(),
                        index -> new FindOutlastingCommits(log, index, open.getOrDefault(index, List.of()))))
                .flatMap(answer -> answer.producers().stream())
                .toList());
    }

    private <R> Stream<R> ask(String log, Set<Integer> partitions, IntFunction<Call<R>> call) {
        LinkView view = broker.view();
        return Futures.await(Futures.all(partitions.stream()
                        .filter(index -> view.leaderOf(log, index) >= 0)
                        .map(index -> broker.network()
                                .call(new Address.Broker(view.leaderOf(log, index)), call.apply(index), TIMEOUT)
                                .handle((answer, silence) -> Optional.ofNullable(answer)))
                        .toList()))
                .stream()
                .flatMap(Optional::stream);
    }

    private ByTopic list(ListUnfinished call) {
        Map<String, List<Transaction>> open = new HashMap<>();
        for (Entry entry : Shard.loaded(broker, call.coordinator()).entries()) {
            Unfinished unfinished = entry.unfinished();
            if (unfinished != null && !entry.isAborting()) {
                var found = new Transaction(
                        entry.name(),
                        call.coordinator(),
                        entry.id().producerId(),
                        unfinished.startMs(),
                        entry.timeoutMs());
                entry.partitions().stream()
                        .map(TopicPartition::topic)
                        .distinct()
                        .filter(call.topics()::contains)
                        .forEach(topic -> open.computeIfAbsent(topic, first -> new ArrayList<>())
                                .add(found));
            }
        }
        return new ByTopic(open);
    }

    private Committed find(FindOutlastingCommits call) {
        UnifiedLog log = Logs.partition(broker, new TopicPartition(call.log(), call.coordinator()))
                .orElseThrow(() -> new NoAnswer("this broker has no such log"))
                .localLogOrException();
        long sinceMs =
                call.open().stream().mapToLong(Transaction::startMs).min().orElse(0) - SLACK_MS;
        Set<Long> producers = new HashSet<>();
        Set<Transaction> decided = new HashSet<>();
        Batches.scan(
                log,
                Logs.offsetBefore(log, sinceMs),
                log.highWatermark(),
                batch -> batch.forEach(record -> {
                    if (TransactionLog.read(record.key(), record.value()) instanceof TransactionLog.TxnRecord found) {
                        call.open().stream()
                                .filter(each -> completes(found.metadata(), each, decided))
                                .forEach(each -> producers.add(each.producerId()));
                    }
                }));
        return new Committed(producers);
    }

    /** A decision alone may never cross. Its completion follows it, and may have an {@linkplain Owners owner} for its start. */
    private static boolean completes(TransactionMetadata logged, Transaction open, Set<Transaction> decided) {
        if (!logged.transactionalId().equals(open.id())) {
            return false;
        }
        boolean same = logged.txnStartTimestamp() == open.startMs();
        boolean follows = decided.remove(open);
        if (same && logged.state() == TransactionState.PREPARE_COMMIT) {
            decided.add(open);
        }
        return (same || follows) && logged.state() == TransactionState.COMPLETE_COMMIT;
    }
}
