package io.twinlog.cli;

import io.twinlog.core.migration.Migration;
import io.twinlog.core.migration.MigrationCalls.Preview;
import io.twinlog.core.migration.MigrationCalls.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** A migration in words. */
final class MigrationText {
    private static final int ROWS = 20;

    private MigrationText() {}

    static String preview(Preview preview, boolean dryRun) {
        return "%s %s (%s), with %s, %s, the offsets of %s, and %s.\n%s%s"
                .formatted(
                        dryRun ? "Would copy" : "Copying",
                        Text.count(preview.topics().size(), "topic"),
                        Text.some(preview.topics(), 5),
                        Text.count(preview.partitions(), "partition"),
                        Text.count(preview.records(), "record"),
                        Text.count(preview.groups(), "group"),
                        Text.count(preview.acls(), "ACL"),
                        list(preview.notices()),
                        dryRun ? "" : "Follow it with 'twinlog migrate status'.");
    }

    static String list(List<String> sentences) {
        return sentences.stream().map(sentence -> "  - " + sentence + "\n").collect(Collectors.joining());
    }

    static String step(Status status) {
        String wayOn = status.state() == Migration.Step.ABORTING ? "; if the source is lost, add --source-gone" : "";
        return status.state() + (status.waitingFor() == null ? "" : ": " + status.waitingFor() + wayOn);
    }

    static String status(Status status) {
        String source = String.join(",", status.source());
        String topics = Text.count(status.topics().size(), "topic");
        String head =
                switch (status.state()) {
                    case ABORTED ->
                        "The migration from %s was aborted, and its copies are deleted.\n".formatted(source);
                    case OPEN ->
                        "Moved %s with %s from %s. Writes paused for %s.\n"
                                .formatted(
                                        topics,
                                        Text.count(status.partitions().size(), "partition"),
                                        source,
                                        Text.time(status.writePauseMs()));
                    default ->
                        "Migrating %s from %s (%s).\nRecords behind: %s. Time left: %s.\n"
                                .formatted(
                                        topics,
                                        source,
                                        step(status),
                                        Text.number(status.lagRecords()),
                                        Text.time(status.timeLeftMs()));
                };
        List<String> more = new ArrayList<>(status.problems());
        if (status.failure() != null) {
            more.add("The last cut-over was given up. " + status.failure());
        }
        if (!status.abortedTransactions().isEmpty()) {
            more.add("These transactions outlasted the wait, and were aborted: "
                    + Text.some(status.abortedTransactions().stream().sorted().toList(), ROWS) + ".");
        }
        return head + list(more) + growth(status);
    }

    private static String growth(Status status) {
        return status.grown().isEmpty()
                ? ""
                : "The source has taken records since the cut-over, and this cluster lacks them; stop their producers:\n"
                        + Text.table(
                                status.grown(),
                                ROWS,
                                grown ->
                                        List.of(grown.topic(), grown.partition(), grown.cutOffset(), grown.sourceEnd()),
                                "TOPIC",
                                "PARTITION",
                                "CUT",
                                "END ON THE SOURCE");
    }
}
