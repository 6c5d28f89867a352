package io.twinlog.system.clients;

import static io.twinlog.lab.sandbox.Sandbox.EAST;
import static io.twinlog.lab.sandbox.Sandbox.WEST;

import io.twinlog.lab.sandbox.Await;
import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.system.clients.Application.Line;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.TopicPartition;

/** Switches over and back, loses the region, fails over, rejoins and fails back, and notes when each happened. */
final class MainJob {
    private static final Duration LAGGING_ROUND_TRIP = Duration.ofMillis(300);

    final List<Outage> outages = new ArrayList<>();

    /** When each was ordered. */
    private final List<Long> switchovers = new ArrayList<>();

    private final Sandbox sandbox;
    private final Fleet fleet;
    private final Frameworks frameworks;

    record Span(long fromMs, long untilMs) {
        boolean holds(Line line) {
            return line.timeMs() >= fromMs && line.timeMs() < untilMs;
        }
    }

    /**
     * @param cutMs when the standby stopped hearing of the writer
     * @param committing the groups that came to have a stored commit beyond what they had read just after the failover
     * @param replayed Flink's transactions that were put back
     */
    record Outage(long cutMs, long killedMs, long failbackMs, Set<Client> committing, Set<String> replayed) {
        Span aftermath() {
            return new Span(killedMs, failbackMs);
        }

        /** What was acknowledged just before the line was cut may not have crossed it. */
        Span atRisk() {
            return new Span(cutMs - 10_000, killedMs + 1000);
        }
    }

    MainJob(Sandbox sandbox, Fleet fleet, Frameworks frameworks) {
        this.sandbox = sandbox;
        this.fleet = fleet;
        this.frameworks = frameworks;
    }

    /** With lag the clusters are far apart at the switchovers, and the standby hears nothing for a while before the loss. */
    void run(boolean lag) throws IOException {
        if (lag) {
            sandbox.roundTrip(EAST, WEST, LAGGING_ROUND_TRIP);
        }
        switchTo(WEST);
        switchTo(EAST);
        sandbox.awaitPromotable(WEST);
        long cutMs = System.currentTimeMillis();
        if (lag) {
            sandbox.cut(EAST, WEST);
            awaitWork(EAST);
            awaitWork(EAST);
        }
        long killedMs = System.currentTimeMillis();
        sandbox.kill(EAST);
        int generation = sandbox.twinlog(WEST, "failover").path("generation").asInt();
        awaitWork(WEST);

        sandbox.heal(EAST);
        sandbox.launch(EAST);
        Set<Client> committing = awaitStoredCommits();
        sandbox.start(EAST);
        sandbox.twinlog(EAST, "rejoin");
        Set<String> replayed = frameworks.recoverFlink(EAST, generation, killedMs);
        outages.add(new Outage(cutMs, killedMs, System.currentTimeMillis(), committing, replayed));
        switchTo(EAST);
    }

    long switchoversBefore(Line line) {
        return switchovers.stream()
                .filter(orderedMs -> orderedMs <= line.timeMs())
                .count();
    }

    void awaitWork(String writer) {
        long startMs = System.currentTimeMillis();
        CompletableFuture<Void> libraries = CompletableFuture.runAsync(fleet::awaitWork);
        frameworks.awaitWork(writer);
        libraries.join();
        System.out.printf("%d all worked on %s after %d ms%n", startMs, writer, System.currentTimeMillis() - startMs);
    }

    private void switchTo(String cluster) {
        sandbox.awaitPromotable(cluster);
        switchovers.add(System.currentTimeMillis());
        System.out.printf("%d switchover to %s%n", System.currentTimeMillis(), cluster);
        sandbox.twinlog(cluster, "switchover");
        awaitWork(cluster);
    }

    private Set<Client> awaitStoredCommits() {
        long sinceMs = System.currentTimeMillis();
        Set<Client> committing = new HashSet<>();
        try (Admin admin = Admin.create(sandbox.clientSettings(sandbox.west().direct()))) {
            Await.within(Duration.ofSeconds(30), () -> {
                fleet.applications.forEach((client, application) -> {
                    if (!committing.contains(client) && hasCommittedSince(admin, application, sinceMs)) {
                        committing.add(client);
                    }
                });
                return committing.size() == fleet.applications.size();
            });
        }
        return committing;
    }

    private static boolean hasCommittedSince(Admin admin, Application application, long timeMs) {
        Map<TopicPartition, Long> firstRead = application.lines("read").stream()
                .filter(line -> line.timeMs() > timeMs)
                .map(Line::stored)
                .collect(Collectors.toMap(
                        read -> new TopicPartition(read.topic(), read.partition()), Stored::offset, Math::min));
        var stored = Wire.get(admin.listConsumerGroupOffsets(application.name).partitionsToOffsetAndMetadata());
        return !firstRead.isEmpty()
                && firstRead.entrySet().stream()
                        .allMatch(read -> stored.containsKey(read.getKey())
                                && stored.get(read.getKey()).offset() > read.getValue());
    }
}
