package io.twinlog.cli;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.twinlog.core.report.RehearsalReport;
import io.twinlog.core.report.RehearsalReport.Activity;
import io.twinlog.core.report.RehearsalReport.Ending;
import io.twinlog.core.report.RehearsalReport.Failover;
import io.twinlog.core.report.RehearsalReport.Start;
import io.twinlog.core.store.Json;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** A rehearsal's report, for people and for scripts. */
final class RehearsalText {
    private static final int ROWS = 30;

    private RehearsalText() {}

    static ObjectNode json(RehearsalReport report) {
        ObjectNode json = Json.TEXT.createObjectNode().put("state", report.state());
        Stream.of(report.start(), report.activity(), report.ending())
                .filter(Objects::nonNull)
                .forEach(part -> json.setAll(Json.TEXT.<ObjectNode>valueToTree(part)));
        return json.putPOJO("meanwhile", report.meanwhile());
    }

    static String started(Start start) {
        return "Rehearsal %s has a clone of %s, until %s.\nRun 'twinlog rehearsal serve' as Kafka's user on each of these machines, in this order or all at once:\n%sApplications then use %s."
                .formatted(
                        start.id(),
                        Text.count(start.partitions(), "partition"),
                        start.expiresAt(),
                        Text.table(
                                start.nodes(),
                                Integer.MAX_VALUE,
                                node -> List.of(node.broker(), node.host(), node.folder()),
                                "BROKER",
                                "HOST",
                                "FOLDER"),
                        start.bootstrapServers());
    }

    static String report(RehearsalReport report, Remote cluster) {
        Start start = report.start();
        Ending ending = report.ending();
        return String.join(
                "\n",
                "Rehearsal %s of link '%s', in generation %d%s: %s."
                        .formatted(
                                start.id(),
                                start.link(),
                                start.generation(),
                                start.neighbours().isEmpty() ? "" : ", with " + String.join(", ", start.neighbours()),
                                report.state()),
                "Started at %s by %s, on a clone of cluster %s with %s and %s."
                        .formatted(
                                start.startedAt(),
                                start.orderedBy(),
                                cluster.nameOf(start.standbyClusterId()),
                                Text.count(start.topics(), "topic"),
                                Text.count(start.partitions(), "partition")),
                ending == null
                        ? "It expires at %s. Applications use %s."
                                .formatted(start.expiresAt(), start.bootstrapServers())
                        : "Ended at %s: %s.".formatted(ending.endedAt(), ending.reason()),
                loss(start.failover()),
                activity(report.activity(), start.nodes().size()),
                list(
                        "The real link meanwhile:",
                        report.meanwhile().isEmpty() ? List.of("Nothing in its history.") : report.meanwhile()),
                list("Not rehearsed:", start.leftOut()));
    }

    private static String loss(Failover failover) {
        String lost = failover.lossless()
                ? "nothing"
                : "acknowledged writes, if any had not crossed (span: %s; records: %s), since the link was %s%s"
                        .formatted(
                                Text.time(failover.lossMs()),
                                Text.number(failover.lostRecords()),
                                failover.protection(),
                                failover.doubt() == null ? "" : " (" + failover.doubt() + ")");
        return "A failover at the start would have lost %s. The clone aborted %s."
                .formatted(lost, Text.count(failover.abortedTransactions(), "open transaction"));
    }

    private static String activity(Activity activity, int nodes) {
        return "%d of %s served.%s\n"
                        .formatted(
                                activity.served().size(),
                                Text.count(nodes, "node"),
                                activity.silent().isEmpty()
                                        ? ""
                                        : " The figures lack brokers " + activity.silent() + ", which did not answer.")
                + Text.table(
                        List.copyOf(activity.written().entrySet()),
                        ROWS,
                        topic -> List.of(topic.getKey(), Text.number(topic.getValue())),
                        "TOPIC",
                        "OFFSETS WRITTEN")
                + Text.table(
                        activity.groups(),
                        ROWS,
                        run -> List.of(run.group(), run.topic(), run.partitions(), run.firstOffset(), run.lastOffset()),
                        "GROUP",
                        "TOPIC",
                        "PARTITIONS",
                        "FIRST OFFSET",
                        "LAST OFFSET")
                + (activity.deleted().isEmpty()
                        ? ""
                        : "Deleted on the clone, and so not counted: " + Text.some(activity.deleted(), ROWS) + ".\n");
    }

    private static String list(String heading, List<String> lines) {
        return heading + "\n  " + String.join("\n  ", lines);
    }
}
