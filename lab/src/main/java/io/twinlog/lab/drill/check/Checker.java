package io.twinlog.lab.drill.check;

import io.twinlog.lab.drill.plan.Layout;
import io.twinlog.lab.drill.plan.Step;
import io.twinlog.lab.drill.record.Clock;
import io.twinlog.lab.drill.record.Event.Failed;
import io.twinlog.lab.drill.record.Recording;
import io.twinlog.lab.drill.record.Timeline;
import io.twinlog.lab.drill.record.Timeline.Rejoin;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;

/**
 * Checks a recording against the promises. It knows nothing of how Twinlog works: only what clients
 * sent and got back, and what the command line reported.
 */
public final class Checker {
    private Checker() {}

    public static Verdict check(Layout layout, Timeline timeline, Recording recording, List<Path> nodeLogs)
            throws IOException {
        Findings findings = new Findings();

        Evidence evidence = Evidence.of(layout, timeline, recording.general(), findings);
        FlipTimes flipTimes = new FlipTimes(evidence);
        RecoveryFigures recovery = new RecoveryFigures(evidence, nodeLogs);
        SteadyFigures steady = new SteadyFigures(evidence);
        TransactionCheck transactions = new TransactionCheck(evidence);
        CrossingCheck crossing = new CrossingCheck(evidence);
        CompactionCheck compaction = new CompactionCheck(evidence, transactions);
        BooksCheck books = new BooksCheck(evidence);
        LosslessCheck lossless = new LosslessCheck(evidence, transactions);
        BookmarkCheck bookmarks = new BookmarkCheck(evidence);
        Periods periods = new Periods(evidence);
        List<Check> checks = List.of(
                new WriteCheck(evidence),
                new CopyCheck(evidence),
                new CutCheck(evidence),
                new OneWriterCheck(evidence),
                new GroupCheck(evidence),
                transactions,
                new AbortCheck(evidence),
                crossing,
                compaction,
                new PipelineCheck(evidence),
                new ExpiryCheck(evidence),
                new HeadCheck(evidence),
                books,
                lossless,
                bookmarks,
                flipTimes,
                recovery,
                periods,
                steady);
        LongAdder unread = new LongAdder();
        recording.forEachPartition(layout.profile().partitions(), (number, events) -> {
            PartitionHistory partition = new PartitionHistory(evidence, number, events);
            if (partition.fullyRecorded()) {
                checks.forEach(check -> check.examine(partition));
            } else {
                unread.increment();
            }
        });
        if (unread.sum() == 0) {
            checks.forEach(Check::conclude);
        } else {
            findings.add(
                    Rule.STEPS_DONE,
                    unread + " partitions were not read at the end, so nothing is known of them or of transactions");
        }
        timeline.problems().forEach(problem -> findings.add(Rule.STEPS_DONE, problem));
        Map<String, Number> excused =
                judgeFailures(evidence, crossing, new ElectionTimeouts(evidence, transactions, nodeLogs));
        NodeLogs logs = new NodeLogs(timeline.faults(), nodeLogs);
        for (Path log : nodeLogs) {
            logs.unexplainedErrors(log).forEach(error -> findings.add(Rule.NO_UNEXPLAINED_ERROR, error));
        }
        List<FlipFigures> flips = flipTimes.figures();
        Map<String, Number> figures = flipFigures(timeline, flips);
        recovery.addTo(figures);
        steady.addTo(figures);
        compaction.addTo(figures);
        books.addTo(figures);
        lossless.addTo(figures);
        bookmarks.addTo(figures);
        figures.putAll(excused);
        return new Verdict(findings.violations(), figures, flips, periods.all());
    }

    /** Only times the clients, and so also serves for stock Kafka and for a load that never ended. */
    public static Verdict time(Layout layout, Timeline timeline, Recording recording) {
        Evidence evidence = Evidence.of(layout, timeline, recording.general(), new Findings());
        FlipTimes flipTimes = new FlipTimes(evidence);
        Periods periods = new Periods(evidence);
        recording.forEachPartition(layout.profile().partitions(), (number, events) -> {
            PartitionHistory partition = new PartitionHistory(evidence, number, events);
            flipTimes.examine(partition);
            periods.examine(partition);
        });
        periods.conclude();
        return new Verdict(List.of(), Map.of(), flipTimes.figures(), periods.all());
    }

    /** Reports the fatal errors that nothing explains, and returns figures that count the others. */
    private static Map<String, Number> judgeFailures(
            Evidence evidence, CrossingCheck crossing, ElectionTimeouts timeouts) {
        PollRace pollRace = new PollRace(evidence.timeline());
        evidence.general(Failed.class)
                .filter(failure -> !evidence.excuses().isStaleCommit(failure))
                .filter(failure ->
                        !timeouts.explain(failure) && !crossing.explain(failure) && !pollRace.explain(failure))
                .forEach(failure -> evidence.findings()
                        .add(
                                crossing.brokenBy(failure),
                                failure.client() + " " + Clock.format(failure.atUs()) + ": " + failure.error()));
        Map<String, Number> figures = new LinkedHashMap<>();
        if (crossing.inDoubt() > 0) {
            figures.put("commits_in_doubt", crossing.inDoubt());
        }
        if (timeouts.count() > 0) {
            figures.put("producers_timed_out", timeouts.count());
        }
        if (pollRace.wasExcused()) {
            figures.put("polls_that_raced", 1);
        }
        return figures;
    }

    private static Map<String, Number> flipFigures(Timeline timeline, List<FlipFigures> flips) {
        Map<String, Number> figures = new LinkedHashMap<>();
        for (FlipFigures flip : flips) {
            keepWorst(figures, flip.step().replace('-', '_') + "_s", flip.flipS());
            if (flip.step().equals(Step.SWITCHOVER.toString())) {
                keepWorst(figures, "switchover_write_gap_s", flip.writeGapS());
            }
            keepWorst(figures, "command_start_s", flip.commandStartS());
            keepWorst(figures, "records_lost", flip.recordsLost());
            keepWorst(figures, "transactions_resume_s", flip.lastCommit().seconds());
            keepWorst(figures, "commit_wait_s", flip.commitWaitS());
            keepWorst(figures, "metadata_requests_per_client", flip.metadataRequests());
        }
        for (Rejoin rejoin : timeline.rejoins()) {
            keepWorst(figures, "rejoin_s", Clock.seconds(rejoin.endUs() - rejoin.startUs()));
        }
        return figures;
    }

    private static void keepWorst(Map<String, Number> figures, String name, Number value) {
        figures.merge(name, value, (a, b) -> a.doubleValue() >= b.doubleValue() ? a : b);
    }
}
