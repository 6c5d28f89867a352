package io.twinlog.lab.drill.check;

import static io.twinlog.lab.drill.record.Clock.SECOND_US;

import io.twinlog.lab.drill.check.Excuses.Span;
import io.twinlog.lab.drill.plan.Client;
import io.twinlog.lab.drill.record.Event.Ended;
import io.twinlog.lab.drill.record.Event.Failed;
import io.twinlog.lab.drill.record.Event.Outcome;
import io.twinlog.lab.drill.record.Timeline;
import io.twinlog.lab.drill.record.Timeline.Fault;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Explains a producer that Kafka fences because the drill's two unclean elections, back to back, kept its transaction open past
 * its timeout. Between those the cluster is whole for no time at all.
 */
final class ElectionTimeouts {
    /** Kafka's default, which the drill's producers keep. */
    private static final long TIMEOUT_US = 60 * SECOND_US;

    /** The agent makes a broker's start up to this much longer, which must not tip the scale. */
    private static final long AGENT_START_US = 3 * SECOND_US;

    private static final Pattern FENCED = Pattern.compile("\\.(ProducerFenced|InvalidTxnState)Exception");

    private final Evidence evidence;
    private final TransactionCheck transactions;
    private final List<Path> logs;
    private final Set<Long> explained = new HashSet<>();

    ElectionTimeouts(Evidence evidence, TransactionCheck transactions, List<Path> logs) {
        this.evidence = evidence;
        this.transactions = transactions;
        this.logs = logs;
    }

    /** Each transaction explains one error, and only if it really stayed aborted. */
    boolean explain(Failed failure) {
        return FENCED.matcher(failure.error()).find()
                && lastTransaction(failure)
                        .filter(end -> end.outcome() == Outcome.UNKNOWN || end.outcome() == Outcome.ABORTED)
                        .filter(end ->
                                !transactions.committed(end.transaction()).orElse(false))
                        .filter(this::ranOutInElections)
                        .filter(end -> explained.add(end.transaction()))
                        .isPresent();
    }

    int count() {
        return explained.size();
    }

    private Optional<Ended> lastTransaction(Failed failure) {
        return evidence.ended().values().stream()
                .filter(end ->
                        Client.ownerOf(end.transaction()).equals(failure.client()) && end.doneUs() <= failure.atUs())
                .max(Comparator.comparingLong(Ended::doneUs));
    }

    private boolean ranOutInElections(Ended end) {
        Timeline timeline = evidence.timeline();
        Span open = new Span(end.beganUs(), end.doneUs());
        List<Fault> faults = timeline.faults().stream()
                .filter(fault -> open.overlaps(fault.startUs(), fault.endUs()))
                .sorted(Comparator.comparingLong(Fault::startUs))
                .toList();
        if (faults.size() != 2
                || !faults.stream().allMatch(ElectionTimeouts::isOrdinaryElection)
                || timeline.flips().stream().anyMatch(flip -> open.overlaps(flip.startUs(), flip.endUs()))
                || timeline.rejoins().stream().anyMatch(rejoin -> open.overlaps(rejoin.startUs(), rejoin.endUs()))) {
            return false;
        }
        Fault first = faults.get(0);
        Fault second = faults.get(1);
        long dueUs = end.beganUs() + TIMEOUT_US;
        return second.startUs() - first.endUs() < SECOND_US
                && end.beganUs() >= first.startUs()
                && end.beganUs() <= first.electedUs()
                && dueUs >= second.electedUs()
                && logs.stream()
                        .anyMatch(log ->
                                rolledBackAfterStart(log, end, new Span(dueUs + AGENT_START_US, second.endUs())));
    }

    /** One that the drill made itself. If it outlasts the timeout alone, the product may have held up its restarts. */
    private static boolean isOrdinaryElection(Fault fault) {
        return fault.tears() != null && fault.endUs() - fault.startUs() < TIMEOUT_US;
    }

    /** Whether this broker started in that time, and then timed the transaction out. */
    private boolean rolledBackAfterStart(Path log, Ended end, Span start) {
        String id = evidence.layout().kafkaName(Client.ownerOf(end.transaction()));
        String rollback = "Completed rollback of ongoing transaction for transactionalId " + id + " due to timeout";
        return firstLogged(log, "] Kafka Server started", start)
                .flatMap(startedUs -> firstLogged(log, rollback, new Span(startedUs, end.doneUs())))
                .isPresent();
    }

    private static Optional<Long> firstLogged(Path log, String text, Span span) {
        try (Stream<String> lines = LogLines.of(log)) {
            return lines.filter(line -> line.contains(text))
                    .flatMap(line -> LogLines.timeUs(line).stream())
                    .filter(atUs -> span.overlaps(atUs, atUs))
                    .findFirst();
        }
    }
}
