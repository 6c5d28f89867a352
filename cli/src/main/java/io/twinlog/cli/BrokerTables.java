package io.twinlog.cli;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.twinlog.core.link.LinkStatus;
import io.twinlog.core.report.Problem;
import io.twinlog.core.store.Json;
import io.twinlog.core.waits.ByBroker.Row;
import io.twinlog.core.waits.Stage;
import io.twinlog.core.waits.Wait;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Presents {@code status --by broker}. */
final class BrokerTables {
    private static final String NONE = "-";

    private record Column(String heading, Stage stage) {}

    private static final List<Column> WRITER = List.of(
            new Column("WAIT", Stage.WRITE),
            new Column("QUEUE", Stage.QUEUE),
            new Column("APPEND", Stage.APPEND),
            new Column("REPLICATION", Stage.REPLICATION),
            new Column("RECEIPT", Stage.RECEIPT),
            new Column("PAUSE", Stage.PAUSE));
    private static final List<Column> STANDBY = List.of(
            new Column("ROUND TRIP", Stage.ROUND_TRIP),
            new Column("LINE QUEUE", Stage.LINE_QUEUE),
            new Column("APPEND", Stage.APPEND),
            new Column("REPLICATION", Stage.REPLICATION),
            new Column("PAUSE", Stage.PAUSE));

    private BrokerTables() {}

    static ObjectNode json(LinkStatus status) {
        ObjectNode json = Json.TEXT.createObjectNode().put("link", status.link());
        ArrayNode writers = json.putArray("brokers");
        for (Row row : status.byBroker().writers()) {
            Wait wait = row.of(Stage.WRITE);
            writers.add(details(row, "writer", "standby")
                    .put("wait_p50_ms", wait == null ? null : wait.p50Ms())
                    .put("wait_p99_ms", wait == null ? null : wait.p99Ms()));
        }
        ArrayNode standbys = json.putArray("standby_brokers");
        status.byBroker().standbys().forEach(row -> standbys.add(details(row, "standby", "writer")));
        return json.set("problems", Json.TEXT.valueToTree(status.problems()));
    }

    private static ObjectNode details(Row row, String side, String otherSide) {
        ObjectNode rest = Json.TEXT.valueToTree(row);
        return Json.TEXT
                .createObjectNode()
                .put(side, row.broker())
                .put(otherSide, row.partner())
                .setAll(rest.remove(List.of("broker", "partner")));
    }

    static String text(LinkStatus status) {
        List<Problem> problems = status.problems();
        return StatusText.alarm(status)
                + "Link '%s': waits of the last 30 s in ms, as median/slowest 1%%. A dash means that none was timed.\n\n"
                        .formatted(status.link())
                + table(status.byBroker().writers(), "WRITER", "STANDBY", WRITER, Stage.WRITE)
                + "\n"
                + table(status.byBroker().standbys(), "STANDBY", "WRITER", STANDBY, Stage.REPLICATION)
                + StatusText.section(StatusText.problems(problems, Integer.MAX_VALUE, ""));
    }

    /** Those that stand out come first, and then the longest waits. */
    private static String table(List<Row> rows, String side, String otherSide, List<Column> columns, Stage order) {
        if (rows.isEmpty()) {
            return "  " + side + ": no figures, since that cluster does not answer or runs an earlier release.\n";
        }
        List<Row> worstFirst = rows.stream()
                .sorted(Comparator.comparing((Row row) -> !row.standsOut())
                        .thenComparingDouble(row -> -Stream.ofNullable(row.of(order))
                                .mapToDouble(Wait::meanMs)
                                .sum()))
                .toList();
        List<String> headings = new ArrayList<>(List.of(side, otherSide));
        columns.forEach(column -> headings.add(column.heading()));
        headings.add("AS FOLLOWER");
        return Text.table(worstFirst, rows.size(), row -> cells(row, columns), headings.toArray(String[]::new));
    }

    private static List<String> cells(Row row, List<Column> columns) {
        List<String> cells = new ArrayList<>();
        cells.add(row.broker() + mark(row));
        cells.add(Objects.toString(row.partner(), NONE));
        columns.forEach(column -> cells.add(cell(row.of(column.stage()))));
        cells.add(row.asFollowerMs() == null ? NONE : String.valueOf(Math.round(row.asFollowerMs())));
        return cells;
    }

    private static String mark(Row row) {
        if (row.bypassed() != null) {
            return " BYPASSED " + Text.time(row.bypassed().forMs());
        }
        return row.slow() == null ? "" : " SLOW";
    }

    private static String cell(@Nullable Wait wait) {
        return wait == null ? NONE : Math.round(wait.p50Ms()) + "/" + Math.round(wait.p99Ms());
    }
}
