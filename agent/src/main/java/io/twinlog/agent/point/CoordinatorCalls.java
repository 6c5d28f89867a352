package io.twinlog.agent.point;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.call.Access;
import io.twinlog.agent.producers.Handover;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Mark;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.point.CompletedCommits;
import io.twinlog.core.point.MarkerGate;
import io.twinlog.core.point.MarkerGate.Ending;
import io.twinlog.core.point.Marks;
import io.twinlog.core.point.Patience;
import io.twinlog.core.point.PointCalls.Commit;
import io.twinlog.core.point.PointCalls.Commits;
import io.twinlog.core.point.PointCalls.HoldCommits;
import io.twinlog.core.point.PointCalls.Led;
import io.twinlog.core.point.PointCalls.ReleaseCommits;
import io.twinlog.core.point.PointCalls.Released;
import io.twinlog.core.point.PointCalls.SurveyCommits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.coordinator.transaction.TransactionMetadata;
import org.apache.kafka.coordinator.transaction.TransactionState;

/** A transaction coordinator's part in rounds and switchovers. */
final class CoordinatorCalls {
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
    }

    private Commits survey(SurveyCommits call) throws InterruptedException {
        Link link = broker.awaitLink(call.link());
        requireLoaded(call.logs(), Duration.ZERO);
        MarkerGate.Landing<Markers.Decided> landing =
                markers.gate().landing(link.spec().id(), false, markers.gate().patience());
        return commits(
                link, call.logs(), landing.stillInFlight(), !landing.expected().isDone());
    }

    private Commits hold(HoldCommits call) throws InterruptedException, ExecutionException {
        Link link = broker.awaitLink(call.link());
        requireLoaded(call.logs(), call.last() ? FINAL_LANDING_LIMIT : Duration.ZERO);
        if (call.last()) {
            finishDecided(link);
        } else {
            broker.service(Handover.class)
                    .requireSettled(link, call.logs().stream().anyMatch(log -> log.since() == null));
        }
        Duration patience = Duration.ofMillis(Math.min(call.patienceMs(), Patience.MOST.toMillis()));
        markers.gate().hold(call.round(), link.spec().id(), Patience.holdLimit(patience));
        List<Markers.Decided> stuck = awaitLanding(link, call.last(), patience);
        if (call.last() && !stuck.isEmpty()) {
            throw stuck(link);
        }
        return commits(link, call.logs(), stuck, false);
    }

    private Released release(ReleaseCommits call) {
        boolean unbroken = markers.gate().release(call.round());
        markers.sendWaiting();
        return new Released(unbroken);
    }

    private void finishDecided(Link link) throws InterruptedException {
        broker.service(Handover.class).requireTakenOver(link);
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
                        || Coordinator.linksOf(
                                        view, transaction.topicPartitions(), transaction.txnLastUpdateTimestamp())
                                .contains(link.spec().id())
                : transaction.pendingState().equals(Optional.of(state)));
    }

    /** Until a log is loaded, nobody knows which of its commits are half written. */
    private void requireLoaded(List<Led> logs, Duration wait) throws InterruptedException {
        if (!Poll.until(
                wait,
                () -> logs.stream()
                        .allMatch(log -> coordinator
                                .logs
                                .of(log.partition().index(), log.leaderEpoch())
                                .isPresent()))) {
            throw new NoAnswer("the transaction coordinator on broker " + broker.brokerId() + " is changing");
        }
    }

    /** Returns those that are stuck. */
    private List<Markers.Decided> awaitLanding(Link link, boolean last, Duration patience)
            throws InterruptedException, ExecutionException {
        MarkerGate.Landing<Markers.Decided> landing =
                markers.gate().landing(link.spec().id(), last, patience);
        landing.expected()
                .completeOnTimeout(null, patience.toNanos(), TimeUnit.NANOSECONDS)
                .get();
        return landing.stillInFlight();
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

    private Commits commits(Link link, List<Led> logs, List<Markers.Decided> stuck, boolean busy) {
        ImageLayout layout = new ImageLayout(broker.view(), link);
        Map<PartitionId, Mark> marks = new HashMap<>();
        List<Commit> completed = new ArrayList<>();
        boolean known = true;
        // Before the marks, so that a commit that lands in between is in one or the other.
        long inFlightMs = markers.gate().inFlightMs(link.spec().id());
        for (Led led : logs) {
            LedLog log = LedLog.require(broker, layout, led);
            Mark mark = log.mark();
            if (mark == null) {
                throw new NoAnswer(layout.describe(led.partition()) + " is short of replicas");
            }
            marks.put(led.partition(), mark);
            Mark since = led.since();
            if (known && since != null) {
                List<CompletedCommits.Completed> found = CompletedCommits.between(
                        new CommitRecords(log.log()), Logs.uncoveredFrom(log.log(), since), mark.offset());
                known = found != null;
                if (found != null) {
                    found.forEach(each -> completed.add(each.commit()));
                }
            }
        }
        return new Commits(
                new Marks(marks),
                known ? completed : null,
                stuck.stream().map(this::describe).toList(),
                markers.gate().patience().toMillis(),
                busy,
                inFlightMs);
    }

    private Commit describe(Markers.Decided decided) {
        int log = coordinator.logOf(decided.transaction());
        return new Commit(
                log,
                decided.producerId(),
                decided.completion().producerId(),
                CommitRecords.byTopic(decided.partitions()));
    }
}
