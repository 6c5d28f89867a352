package io.twinlog.lab.drill;

import io.twinlog.lab.drill.check.FlipFigures;
import io.twinlog.lab.drill.check.Verdict;
import io.twinlog.lab.drill.check.Violation;
import io.twinlog.lab.drill.plan.Profile;
import io.twinlog.lab.drill.record.Timeline;
import io.twinlog.lab.drill.record.Timeline.Fault;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of a drill.
 *
 * @param clients how many of each kind ran
 * @param timeTable where the time went, in Markdown
 * @param evidence where the recording and the logs were kept, if they were
 */
public record Report(
        long seed,
        List<Violation> violations,
        Map<String, Number> figures,
        List<FlipFigures> flips,
        Map<String, Integer> clients,
        List<String> faults,
        String timeTable,
        @Nullable String evidence) {

    static Report of(
            Profile profile, long seed, Timeline timeline, Verdict verdict, String timeTable, @Nullable Path evidence) {
        Map<String, Integer> clients = new LinkedHashMap<>();
        clients.put("stock_producers", profile.stockProducers());
        clients.put("light_producers", profile.producers() - profile.stockProducers());
        clients.put("stock_transactional_producers", profile.openTransactions());
        clients.put("stock_groups", profile.stockGroups());
        clients.put("light_groups", profile.groups() - profile.stockGroups());
        return new Report(
                seed,
                verdict.violations(),
                verdict.figures(),
                verdict.flips(),
                clients,
                timeline.faults().stream().map(Fault::what).toList(),
                timeTable,
                evidence == null ? null : evidence.toString());
    }

    public boolean passed() {
        return violations.isEmpty();
    }

    /** The report for a person. */
    public String text() {
        List<String> lines = new ArrayList<>();
        for (FlipFigures flip : flips) {
            lines.add("%s to %s: %.2f s (the command took %.2f, of which %.2f to start), %d acknowledged records lost"
                    .formatted(
                            flip.step(),
                            flip.to(),
                            flip.flipS(),
                            flip.commandS(),
                            flip.commandStartS(),
                            flip.recordsLost()));
            lines.add("    last write  " + flip.lastWrite());
            lines.add("    last read   " + flip.lastRead());
            lines.add("    last transaction " + flip.lastTransaction());
            lines.add("    last commit %s; longest wait %.2f s".formatted(flip.lastCommit(), flip.commitWaitS()));
            lines.add("    most metadata requests: %d, %s".formatted(flip.metadataRequests(), flip.busiestClient()));
        }
        figures.forEach((name, value) -> lines.add("%-32s %s".formatted(name, value)));
        clients.forEach((name, count) -> lines.add("%-32s %d".formatted(name, count)));
        for (Violation violation : violations) {
            lines.add("BROKEN %s, %s (%d times):".formatted(violation.promise(), violation.rule(), violation.count()));
            violation.examples().forEach(example -> lines.add("  " + example));
        }
        if (passed()) {
            lines.add("Every promise held.");
        }
        if (evidence != null) {
            lines.add("The evidence is in " + evidence + ".");
        }
        return String.join("\n", lines);
    }
}
