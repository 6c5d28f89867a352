package io.twinlog.agent.point;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.call.Access;
import io.twinlog.core.call.Done;
import io.twinlog.core.call.NoAnswer;
import io.twinlog.core.call.Steps;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.point.CompletedCommits;
import io.twinlog.core.point.Mark;
import io.twinlog.core.point.MarkerGate.Ending;
import io.twinlog.core.point.Marks;
import io.twinlog.core.point.PointCalls.Commits;
import io.twinlog.core.point.PointCalls.HoldCommits;
import io.twinlog.core.point.PointCalls.Led;
import io.twinlog.core.point.PointCalls.ReleaseCommits;
import io.twinlog.core.point.PointCalls.Released;
import io.twinlog.core.point.PointCalls.SurveyCommits;
import io.twinlog.core.point.Round;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.coordinator.transaction.TransactionLog;
import org.apache.kafka.coordinator.transaction.TransactionMetadata;
import org.apache.kafka.coordinator.transaction.TransactionState;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/** A transaction coordinator's part in rounds and switchovers. */
final class CoordinatorCalls {
    /** A commit that takes longer is stuck, and rounds are dropped until it lands. */
    private static final Duration LANDING_LIMIT = Duration.ofMillis(750);

    private static final Duration FINAL_LANDING_LIMIT = Duration.ofSeconds(2);

    private final Broker broker;
    private final Coordinator coordinator;
    private final Markers markers;

    CoordinatorCalls(Broker broker, Coordinator coordinator, Markers markers) {
        this.broker = broker;
        this.coordinator = coordinator;
        this.markers = markers;
    }

    void serve() {
        broker.calls().serve(SurveyCommits.class, Access.NODE, (call, caller) -> survey(call));
        broker.calls().serve(HoldCommits.class, Access.NODE, (call, caller) -> hold(call));
        broker.calls().serve(ReleaseCommits.class, Access.NODE, (call, caller) -> release(call));
        broker.calls().serve(Steps.DrainTransactions.class, Access.NODE, (call, caller) -> drain(call));
    }

    private Commits survey(SurveyCommits call) throws InterruptedException, ExecutionException {
        Link link = broker.awaitLink(call.link());
        requireLoaded(call.logs(), Duration.ZERO);
        awaitLanding(link, false, LANDING_LIMIT);
        return commits(link, call.logs());
    }

    private Commits hold(HoldCommits call) throws InterruptedException, ExecutionException {
        Link link = broker.awaitLink(call.link());
        requireLoaded(call.logs(), call.last() ? FINAL_LANDING_LIMIT : Duration.ZERO);
        if (call.last()) {
            finishDecided(link);
        }
        markers.gate().hold(call.round(), link.spec().id(), call.last() ? Round.FINAL_HOLD_LIMIT : Round.HOLD_LIMIT);
        awaitLanding(link, call.last(), call.last() ? FINAL_LANDING_LIMIT : LANDING_LIMIT);
        return commits(link, call.logs());
    }

    private Released release(ReleaseCommits call) {
        boolean unbroken = markers.gate().release(call.round());
        markers.sendWaiting();
        return new Released(unbroken);
    }

    private Done drain(Steps.DrainTransactions call) throws InterruptedException {
        Link link = broker.awaitLink(call.link());
        Poll.until(Duration.ofMillis(call.graceMs()), () -> !anyIn(link, TransactionState.ONGOING));
        return Done.DONE;
    }

    private void finishDecided(Link link) throws InterruptedException {
        markers.reopen(link.at());
        markers.sendWaiting();
        if (!Poll.until(FINAL_LANDING_LIMIT, () -> !anyIn(link, TransactionState.PREPARE_COMMIT))) {
            throw stuck(link);
        }
        markers.close(link.at());
    }

    private boolean anyIn(Link link, TransactionState state) {
        LinkView view = broker.view();
        return coordinator.any(transaction -> transaction.state() == state
                ? transaction.topicPartitions().isEmpty()
                        || Coordinator.linksOf(view, transaction.topicPartitions())
                                .contains(link.spec().id())
                : transaction.pendingState().equals(Optional.of(state)));
    }

    /** Until a log is loaded, nobody knows which of its commits are half written. */
    private void requireLoaded(List<Led> logs, Duration wait) throws InterruptedException {
        if (!Poll.until(
                wait,
                () -> logs.stream()
                        .allMatch(log -> coordinator.hasLoaded(log.partition().index(), log.leaderEpoch())))) {
            throw new NoAnswer("the transaction coordinator on broker " + broker.brokerId() + " is changing");
        }
    }

    private void awaitLanding(Link link, boolean abortsToo, Duration limit)
            throws InterruptedException, ExecutionException {
        try {
            markers.gate().landing(link.spec().id(), abortsToo).get(limit.toNanos(), TimeUnit.NANOSECONDS);
        } catch (TimeoutException e) {
            throw stuck(link);
        }
    }

    private NoAnswer stuck(Link link) {
        return markers.gate().endings().stream()
                .filter(ending -> ending.links().contains(link.spec().id()))
                .map(Ending::markers)
                .map(Markers.Decided::transaction)
                .min(Comparator.comparingLong(TransactionMetadata::txnLastUpdateTimestamp))
                .map(transaction -> new NoAnswer("transaction " + transaction.transactionalId() + " cannot finish"
                        + transaction.inLock(() -> transaction.topicPartitions().stream()
                                .findAny()
                                .map(partition -> " on " + partition)
                                .orElse(""))))
                .orElseGet(() -> new NoAnswer("commits are slow on broker " + broker.brokerId()));
    }

    private Commits commits(Link link, List<Led> logs) {
        ImageLayout layout = new ImageLayout(broker.view(), link);
        Map<PartitionId, Mark> marks = new HashMap<>();
        Map<String, Set<Integer>> written = new HashMap<>();
        boolean known = true;
        for (Led led : logs) {
            LedLog log = LedLog.require(broker, layout, led);
            Mark mark = log.mark();
            if (mark == null) {
                throw new NoAnswer(layout.describe(led.partition()) + " is short of replicas");
            }
            marks.put(led.partition(), mark);
            Mark since = led.since();
            if (known && since != null) {
                known = CompletedCommits.collect(
                        new CommitRecords(log.log()), Logs.uncoveredFrom(log.log(), since), mark.offset(), written);
            }
        }
        return new Commits(new Marks(marks), known ? written : null);
    }

    private record CommitRecords(UnifiedLog log) implements CompletedCommits.Log {
        @Override
        public long startOffset() {
            return log.logStartOffset();
        }

        @Override
        public boolean read(long from, long to, CompletedCommits reader) {
            return Logs.readShort(log, from, to, batch -> batch.forEach(record -> tell(reader, record)));
        }

        private static void tell(CompletedCommits reader, Record record) {
            if (!record.hasKey()
                    || !(TransactionLog.read(record.key(), record.value()) instanceof TransactionLog.TxnRecord entry)) {
                return;
            }
            if (entry.metadata().state() == TransactionState.PREPARE_COMMIT) {
                reader.prepared(
                        entry.transactionId(),
                        entry.metadata().topicPartitions().stream()
                                .collect(Collectors.groupingBy(
                                        TopicPartition::topic,
                                        Collectors.mapping(TopicPartition::partition, Collectors.toList()))));
            } else if (entry.metadata().state() == TransactionState.COMPLETE_COMMIT) {
                reader.completed(record.offset(), entry.transactionId());
            }
        }
    }
}
