package io.twinlog.system.clients;

import static io.twinlog.lab.sandbox.Sandbox.EAST;
import static io.twinlog.lab.sandbox.Sandbox.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import io.twinlog.system.clients.Application.Line;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Measures how long each client library takes to move.
 * No part of the test suite: docs/contributing/moving-clients.md gives the command.
 */
class FlipTimes {
    private static final int BROKERS = Integer.getInteger("brokers", 3);
    /** What becomes of the region that is failed over: kill, isolate, silence, or blackout, for which clients keep their defaults. */
    private static final String FAULT = System.getProperty("fault", "kill");

    /** Long enough for the next standby to take the clients' sockets. */
    private static final Duration SETTLING = Duration.ofSeconds(30);

    private static final Duration WATCHED = Duration.ofSeconds(Integer.getInteger("watch", 60));

    @Test
    void measure(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws Exception {
        SandboxOptions options = SandboxOptions.asynchronous()
                .brokers(BROKERS)
                .rttMs(60)
                .agentSetting("silent.region.hold.ms", System.getProperty("hold", "5000"));
        try (Sandbox sandbox = Sandbox.up(dir, Boolean.getBoolean("sameNodeIds") ? options.sameNodeIds() : options);
                Fleet fleet = new Fleet(
                        sandbox, client -> FAULT.equals("silence") ? client.settingsForSilence() : List.of())) {
            fleet.awaitWork();
            sandbox.awaitPromotable(WEST);
            flip(fleet, "switchover", SETTLING, () -> sandbox.twinlog(WEST, "switchover"));
            sandbox.awaitPromotable(EAST);
            flip(fleet, "failover after " + FAULT, WATCHED, () -> {
                switch (FAULT) {
                    case "kill" -> sandbox.kill(WEST);
                    case "isolate" -> sandbox.isolate(WEST);
                    case "silence" -> sandbox.silence(WEST);
                    case "blackout" -> sandbox.blackOut(WEST);
                    default -> throw new IllegalArgumentException("There is no fault named " + FAULT);
                }
                sandbox.twinlog(EAST, "failover");
            });
        }
    }

    private static void flip(Fleet fleet, String name, Duration watched, Runnable command) throws InterruptedException {
        long start = System.currentTimeMillis();
        command.run();
        System.out.printf("%s: the command took %d ms%n", name, System.currentTimeMillis() - start);
        if (!name.endsWith("blackout")) {
            fleet.awaitWork();
            fleet.applications
                    .values()
                    .forEach(one ->
                            assertThat(one.lines("failed")).as("%s", one.client).isEmpty());
        }
        Thread.sleep(Math.max(0, start + watched.toMillis() - System.currentTimeMillis()));
        for (Application application : fleet.applications.values()) {
            System.out.printf(
                    "  %-24s longest gap, ms: writes %5d, commits %5d, reads %5d; aborts %d; failures %d; metadata requests %s%n",
                    application.client,
                    longestGap(application.lines("sent"), start),
                    longestGap(application.lines("committed"), start),
                    longestGap(application.lines("read"), start),
                    application.lines("aborted").stream()
                            .filter(line -> line.timeMs() > start)
                            .count(),
                    application.lines("failed").size(),
                    application.lines("metadata").stream()
                            .filter(line -> line.timeMs() > start)
                            .collect(Collectors.groupingBy(
                                    line -> line.words().get(0), TreeMap::new, Collectors.counting())));
        }
    }

    /** Of any one partition, up to now. */
    private static long longestGap(List<Line> lines, long start) {
        Map<String, Long> last = new HashMap<>();
        long longest = 0;
        for (Line line : lines) {
            Long before = last.put(line.activity(), line.timeMs());
            if (before != null && line.timeMs() > start) {
                longest = Math.max(longest, line.timeMs() - before);
            }
        }
        long now = System.currentTimeMillis();
        return last.values().stream().mapToLong(ms -> now - ms).reduce(longest, Math::max);
    }
}
