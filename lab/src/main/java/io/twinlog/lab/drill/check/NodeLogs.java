package io.twinlog.lab.drill.check;

import io.twinlog.lab.drill.record.Clock;
import io.twinlog.lab.drill.record.Timeline.Fault;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Finds the errors in a node's log that the drill's own faults do not explain. */
final class NodeLogs {
    private static final Pattern ENTRY = Pattern.compile("^\\[?\\d{4}-\\d\\d-\\d\\d");
    private static final Pattern ERROR = Pattern.compile("^.{0,40}\\b(ERROR|FATAL)\\b");
    /** An entry names its logger, and then the frames of its exception. */
    private static final Pattern ORIGIN = Pattern.compile("\\((\\w+\\.)+\\w+\\)| at [\\w.$/]+\\(");

    /** A controller that has just started gets one of the drill's own requests before it has loaded its ACLs. The drill retries. */
    private static final Pattern TOO_EARLY =
            Pattern.compile("ControllerApis.*apiKey=ELECT_LEADERS.*AuthorizerNotReadyException");

    private static final Pattern CONDITION = Pattern.compile("(after|during): (.*)");
    private static final Pattern TIME = Pattern.compile("^\\[(\\S+) (\\d\\d:\\d\\d:\\d\\d),");
    private static final long AFTERMATH_US = 10 * Clock.SECOND_US;
    private static final int LONGEST_ENTRY = 20_000;
    private static final int LONGEST_EXCERPT = 500;

    /** What stock Kafka logs as an error when other nodes or clients die or come back. */
    private final List<Predicate<String>> stock;

    private final ZeroedAnswers zeroedAnswers;

    /**
     * @param faults those that the drill caused, since some errors are explained only by one kind
     * @param logs of all nodes, since one error is explained only by what another node did
     */
    NodeLogs(List<Fault> faults, List<Path> logs) {
        stock = patterns(faults);
        zeroedAnswers = new ZeroedAnswers(
                faults.stream().anyMatch(fault -> fault.what().contains("pause ")) ? logs : List.of());
    }

    private static List<Predicate<String>> patterns(List<Fault> faults) {
        List<Predicate<String>> patterns = new ArrayList<>();
        Predicate<String> applies = entry -> true;
        for (String line : explanations()) {
            Matcher condition = CONDITION.matcher(line);
            if (condition.matches()) {
                Predicate<String> cause = Pattern.compile(condition.group(2)).asPredicate();
                boolean timed = condition.group(1).equals("during");
                applies = entry ->
                        faults.stream().anyMatch(fault -> cause.test(fault.what()) && (!timed || during(fault, entry)));
            } else if (!line.isBlank() && !line.startsWith("#")) {
                patterns.add(Pattern.compile(line, Pattern.DOTALL).asPredicate().and(applies));
            }
        }
        return patterns;
    }

    private static boolean during(Fault fault, String entry) {
        Matcher time = TIME.matcher(entry);
        if (!time.find()) {
            return false;
        }
        long atUs = LocalDateTime.parse(time.group(1) + "T" + time.group(2))
                        .atZone(ZoneId.systemDefault())
                        .toEpochSecond()
                * Clock.SECOND_US;
        return atUs + Clock.SECOND_US > fault.startUs() && atUs < fault.endUs() + AFTERMATH_US;
    }

    private static List<String> explanations() {
        try (InputStream in = Objects.requireNonNull(NodeLogs.class.getResourceAsStream("explained-errors.txt"))) {
            return new String(in.readAllBytes(), StandardCharsets.UTF_8).lines().toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The first of each kind of unexplained error, where kinds differ in more than their numbers. */
    List<String> unexplainedErrors(Path log) throws IOException {
        Map<String, String> kinds = new LinkedHashMap<>();
        StringBuilder entry = new StringBuilder();
        boolean loadingAcls = false;
        try (BufferedReader in = Files.newBufferedReader(log, StandardCharsets.ISO_8859_1)) {
            for (String line = in.readLine(); line != null; line = in.readLine()) {
                boolean uncaught = line.startsWith("Exception in thread");
                if (uncaught || ENTRY.matcher(line).find()) {
                    judge(log, entry.toString(), loadingAcls, kinds);
                    entry.setLength(0);
                    loadingAcls = line.contains("] Starting controller")
                            || (loadingAcls && !line.contains("Completed initial ACL load"));
                    if (uncaught || ERROR.matcher(line).find()) {
                        entry.append(line);
                    }
                } else if (entry.length() > 0 && entry.length() < LONGEST_ENTRY) {
                    entry.append(' ').append(line.strip());
                }
            }
        }
        judge(log, entry.toString(), loadingAcls, kinds);
        return List.copyOf(kinds.values());
    }

    /** Stock Kafka explains nothing that Twinlog logged or threw, however alike the words. */
    private boolean explained(String entry, boolean loadingAcls) {
        return ORIGIN.matcher(entry)
                        .results()
                        .limit(2)
                        .noneMatch(origin ->
                                origin.group().toLowerCase(Locale.ROOT).contains("twinlog"))
                && (stock.stream().anyMatch(known -> known.test(entry))
                        || (loadingAcls && TOO_EARLY.matcher(entry).find())
                        || zeroedAnswers.explain(entry));
    }

    private void judge(Path log, String entry, boolean loadingAcls, Map<String, String> kinds) {
        if (!entry.isEmpty() && !explained(entry, loadingAcls)) {
            String excerpt = entry.substring(0, Math.min(entry.length(), LONGEST_EXCERPT));
            String kind = excerpt.replaceAll("\\d+", "");
            kinds.putIfAbsent(kind.substring(0, Math.min(kind.length(), 100)), log + ": " + excerpt);
        }
    }
}
