package io.twinlog.lab.drill.table;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A table in Markdown, which is left out if it has no rows. */
final class Table {
    private final List<String> header;
    private final List<List<String>> rows = new ArrayList<>();

    Table(String... header) {
        this.header = List.of(header);
    }

    void add(Object... cells) {
        rows.add(Stream.of(cells)
                .map(cell -> cell instanceof Double number ? figure(number) : cell.toString())
                .toList());
    }

    /** About three digits. */
    static String figure(double number) {
        return String.format(Locale.ROOT, number >= 100 ? "%,.0f" : number >= 10 ? "%.1f" : "%.2f", number);
    }

    /** The item that this share of a sorted list does not exceed. */
    static <T> T quantile(List<T> sorted, double share) {
        return sorted.get(Math.max(0, (int) Math.ceil(share * sorted.size()) - 1));
    }

    @Override
    public String toString() {
        return rows.isEmpty()
                ? ""
                : line(header) + "|---".repeat(header.size()) + "|\n"
                        + rows.stream().map(Table::line).collect(Collectors.joining()) + "\n";
    }

    private static String line(List<String> cells) {
        return "| " + String.join(" | ", cells) + " |\n";
    }
}
