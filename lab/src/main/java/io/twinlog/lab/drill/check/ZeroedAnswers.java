package io.twinlog.lab.drill.check;

import static io.twinlog.lab.drill.check.LogLines.TIME;
import static io.twinlog.lab.drill.check.LogLines.TIME_FORMAT;

import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDateTime;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Explains the corrupt record that a stock follower logs when its former leader truncates while its answer is still in the
 * socket. That holds the file's own pages, and a truncation fills those with zeros.
 */
final class ZeroedAnswers {
    private static final Pattern CORRUPT = Pattern.compile(TIME
            + "ERROR \\[ReplicaFetcher replicaId=(\\d+), leaderId=(\\d+), fetcherId=-?\\d+\\] Found invalid messages during fetch"
            + " for partition (\\S+) offset \\d+ \\(kafka\\.server\\.ReplicaFetcherThread\\)"
            + " \\S+CorruptRecordException: Record size 0 is less than");
    private static final Duration LONGEST_PAUSE = Duration.ofSeconds(30);

    private final List<Path> logs;
    private final Set<String> spent = new HashSet<>();

    ZeroedAnswers(List<Path> logs) {
        this.logs = logs;
    }

    /** Only a truncation by Kafka's own fetcher counts, and only once for each follower, whose next answer must be sound. */
    boolean explain(String entry) {
        Matcher error = CORRUPT.matcher(entry);
        if (!error.find()) {
            return false;
        }
        LocalDateTime logged = LocalDateTime.parse(error.group(1), TIME_FORMAT);
        Pattern truncation = Pattern.compile(TIME + "INFO \\[ReplicaFetcher replicaId=" + error.group(3)
                + ", .*\\] Truncating partition " + Pattern.quote(error.group(4)) + " with .* due to leader epoch");
        return logs.stream()
                .flatMap(LogLines::of)
                .map(truncation::matcher)
                .filter(Matcher::find)
                .filter(found -> {
                    LocalDateTime truncated = LocalDateTime.parse(found.group(1), TIME_FORMAT);
                    return !truncated.isAfter(logged) && truncated.isAfter(logged.minus(LONGEST_PAUSE));
                })
                .anyMatch(found -> spent.add(error.group(2) + found.group()));
    }
}
