package io.twinlog.lab.drill.table;

import io.twinlog.lab.drill.check.LogLines;
import io.twinlog.lab.drill.sample.Machine;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** What the nodes' logs say of when each passed a phase, and of the link's changes of state. */
final class Milestones {
    private static final Pattern CHANGE =
            Pattern.compile("Link changed: .* phase=(\\w+) .* protection=(\\w+) .*reason=\"(.*)\"");
    private static final Pattern STEP = Pattern.compile("Flip step: .* step=(\\w+)");
    private static final Pattern COPIES = Pattern.compile("Mirror times: .* reachedMs=\\{(.*)}");
    private static final Pattern TIME = Pattern.compile("(\\w+)=(\\d+)");
    private static final Pattern SYNCED = Pattern.compile("Synced (the logs of link|\\d+ logs ahead)");

    /** @param ownMs the time from when that node began, or -1 if {@code atUs} says when it was done */
    record Passed(String phase, String machine, long atUs, long ownMs) {}

    record Change(String machine, long atUs, String phase, String protection, String reason) {}

    private final List<Passed> passed = new ArrayList<>();
    private final List<Change> changes = new ArrayList<>();

    Milestones(List<Path> logs) {
        for (Path log : logs) {
            try (Stream<String> lines = LogLines.of(log)) {
                lines.filter(line -> line.contains(" INFO "))
                        .forEach(line -> LogLines.timeUs(line).ifPresent(us -> note(Machine.nameOf(log), us, line)));
            }
        }
        passed.sort(Comparator.comparingLong(Passed::atUs));
        changes.sort(Comparator.comparingLong(Change::atUs));
    }

    private void note(String machine, long us, String line) {
        String group = Machine.groupOf(machine);
        Matcher change = CHANGE.matcher(line);
        Matcher step = STEP.matcher(line);
        Matcher copies = COPIES.matcher(line);
        if (change.find()) {
            changes.add(new Change(machine, us, change.group(1), change.group(2), change.group(3)));
        } else if (step.find()) {
            passed.add(new Passed(group + " begins `" + step.group(1) + "`", machine, us, -1));
        } else if (SYNCED.matcher(line).find()) {
            passed.add(new Passed("A broker of " + group + " has synced its logs", machine, us, -1));
        } else if (copies.find()) {
            TIME.matcher(copies.group(1))
                    .results()
                    .forEach(time -> passed.add(new Passed(
                            "A broker of %s, from its own turn: `%s`".formatted(group, time.group(1)),
                            machine,
                            us,
                            Long.parseLong(time.group(2)))));
        }
    }

    /** For each phase, in the order in which they were first passed, each node's first passing. */
    Map<String, Map<String, Passed>> phases(long fromUs, long untilUs) {
        Map<String, Map<String, Passed>> phases = new LinkedHashMap<>();
        passed.stream()
                .filter(one -> one.atUs() >= fromUs && one.atUs() < untilUs)
                .forEach(one -> phases.computeIfAbsent(one.phase(), any -> new LinkedHashMap<>())
                        .putIfAbsent(one.machine(), one));
        return phases;
    }

    List<Change> changes(long fromUs, long untilUs) {
        return changes.stream()
                .filter(change -> change.atUs() >= fromUs && change.atUs() < untilUs)
                .toList();
    }
}
