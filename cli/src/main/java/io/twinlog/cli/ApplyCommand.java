package io.twinlog.cli;

import io.twinlog.core.ErrorCode;
import io.twinlog.core.Refusal;
import io.twinlog.core.call.Operator;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "apply",
        description = "Create and change links to match a file. It flips none and deletes none.",
        footer = "  twinlog link apply --bootstrap-server east-1:9092 -f links.yaml --dry-run")
final class ApplyCommand extends ClusterCommand {
    @Option(
            names = {"-f", "--file"},
            required = true,
            paramLabel = "FILE",
            description = "YAML, as 'link export' prints it.")
    Path file;

    @Option(names = "--dry-run", description = "Run every check, print the plan, and change nothing.")
    boolean dryRun;

    @Option(names = "--drop-in-use", description = "As for 'link create' and 'link alter'.")
    boolean dropInUse;

    @Option(names = "--discard-differences", description = "As for 'link create' and 'link alter'.")
    boolean discardDifferences;

    record Line(String link, String text) {}

    record Result(boolean dryRun, List<Line> changes, List<Line> notes) {}

    @Override
    protected void run(Remote cluster) {
        List<LinkEntry> wanted =
                new LinkFile(file).read().stream().filter(this::isChosen).toList();
        if (wanted.isEmpty() && options.link() != null) {
            throw new Refusal(
                    ErrorCode.NO_SUCH_LINK, file + " has no link named '" + options.link() + "'; check --link.");
        }
        Map<String, LinkEntry> unmatched = new TreeMap<>();
        ExportCommand.entries(cluster, cluster.ask(new Operator.ListLinks()).links()).stream()
                .filter(this::isChosen)
                .forEach(entry -> unmatched.put(entry.link(), entry));
        Result result = new Result(dryRun, new ArrayList<>(), new ArrayList<>());
        Map<String, LinkPlan> plans = new LinkedHashMap<>();
        List<LinkPlan> unchanged = new ArrayList<>();
        for (LinkEntry entry : wanted) {
            LinkPlan plan = new LinkPlan(cluster, entry, commonFlags());
            plan.check(unmatched.remove(entry.link()));
            plan.changes.forEach(change -> result.changes().add(new Line(entry.link(), change)));
            plan.notes.forEach(note -> result.notes().add(new Line(entry.link(), note)));
            if (plan.changes.isEmpty()) {
                unchanged.add(plan);
            } else {
                plans.values().forEach(plan::checkApart);
                plans.put(entry.link(), plan);
            }
        }
        unmatched
                .keySet()
                .forEach(link ->
                        result.notes().add(new Line(link, "it is not in the file, and stays until 'link delete'")));
        if (!dryRun) {
            plans.forEach((link, plan) -> {
                plan.carryOut();
                output.progress("Applied link '" + link + "'.");
            });
            unchanged.forEach(LinkPlan::confirm);
        }
        output.result(result, () -> lines(result.changes()) + lines(result.notes()) + ending(result));
    }

    private boolean isChosen(LinkEntry entry) {
        return options.link() == null || entry.link().equals(options.link());
    }

    private List<String> commonFlags() {
        return List.of(
                "--bootstrap-server=" + String.join(",", options.bootstrap.list()),
                "--drop-in-use=" + dropInUse,
                "--discard-differences=" + discardDifferences);
    }

    private static String lines(List<Line> lines) {
        return lines.stream()
                .map(line -> "Link '%s': %s.\n".formatted(line.link(), line.text()))
                .collect(Collectors.joining());
    }

    private static String ending(Result result) {
        if (result.changes().isEmpty()) {
            return "Nothing to change.";
        }
        return result.dryRun() ? "Dry run: nothing was changed." : "Done.";
    }
}
