package io.twinlog.lab.bench;

import static io.twinlog.lab.sandbox.Sandbox.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.ClusterClient;
import io.twinlog.client.Connections;
import io.twinlog.client.Dialer;
import io.twinlog.core.link.NameFilter;
import io.twinlog.core.migration.Migration;
import io.twinlog.core.migration.MigrationCalls;
import io.twinlog.lab.sandbox.Await;
import io.twinlog.lab.sandbox.Sandbox;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;

/**
 * By hand, through {@code system-tests/by-hand/migration}: the benchmark's backlog, copied by tuned MirrorMaker 2 and then by
 * a migration. MirrorMaker is running, has its topics, and is only let go. A migration is timed from when its topics exist,
 * and also from the call behind its start.
 */
final class MigrationBacklog {
    private static final Duration LIMIT = Duration.ofMinutes(5);

    private MigrationBacklog() {}

    public static void main(String[] arguments) throws IOException {
        Data data =
                new Data(Pair.partitions(Integer.getInteger("partitions", 600)), Integer.getInteger("bytes", 5_000));
        for (String rtt : List.of(arguments).subList(2, arguments.length)) {
            Plan plan = new Plan(
                    Set.of(Contender.MM2),
                    Set.of(Plan.Step.CATCH_UP),
                    3,
                    data.partitions().size(),
                    Integer.getInteger("bytes", 5_000),
                    20,
                    Integer.parseInt(arguments[0]),
                    Integer.parseInt(arguments[1]),
                    1,
                    1,
                    Integer.parseInt(rtt),
                    false,
                    Path.of(System.getProperty("twinlog.root"), "bench/mirrormaker/target/libs"),
                    List.of(),
                    Map.of(),
                    Map.of());
            Path dir = Files.createTempDirectory("backlog");
            System.out.printf(
                    "%s ms, MB/s in each round, the first cold: MirrorMaker 2 %s, migration %s%n",
                    rtt, mirrorMaker(plan, data, dir), migration(plan, data, dir));
        }
    }

    private static List<Long> mirrorMaker(Plan plan, Data data, Path dir) {
        Pair pair = new Pair(Contender.MM2, plan, data, dir, 0);
        List<Long> rates = new ArrayList<>();
        try {
            pair.connect();
            for (int round = 0; round < plan.rounds(); round++) {
                rates.add(
                        Math.round(pair.catchUp(plan.backlogMb()).orElseThrow().mbS()));
                pair.checkAndDiscard();
            }
        } finally {
            pair.delete();
        }
        return rates;
    }

    private static List<String> migration(Plan plan, Data data, Path dir) {
        Sandbox sandbox = Sandbox.up(dir, Pair.options(Contender.MM2, plan, 0));
        sandbox.useAgent(WEST, true);
        sandbox.rebuild(WEST);
        sandbox.start(WEST);
        List<String> rates = new ArrayList<>();
        try (Site source = new Site(Pair.connection(sandbox, sandbox.east().direct()), data.partitions());
                Producers producers =
                        new Producers(Pair.connection(sandbox, sandbox.east().direct()), data, plan.recordsPerS())) {
            source.createTopics();
            for (int round = 0; round < plan.rounds(); round++) {
                Map<TopicPartition, Long> starts = source.ends();
                producers.burst(plan.records(plan.backlogMb()));
                try (Site copy =
                        new Site(Pair.connection(sandbox, sandbox.west().direct()), data.partitions(), starts)) {
                    rates.add(copy(sandbox, copy, producers.sent(), plan.backlogMb()));
                    assertThat(producers.answers.areKeptBy(List.of(source, copy)))
                            .isTrue();
                }
                sandbox.twinlog(WEST, "migrate", "abort");
                source.discard(true);
                producers.answers.forget();
            }
        } finally {
            sandbox.delete();
        }
        return rates;
    }

    private static String copy(Sandbox sandbox, Site copy, long records, int megabytes) {
        var choice = new Migration.Choice(
                List.of(sandbox.east().peer().split(",")), NameFilter.ALL, NameFilter.ALL, NameFilter.ALL);
        long startNanos = System.nanoTime();
        try (Connections connections = new Connections(Dialer.of(Map::of))) {
            new ClusterClient(connections, List.of(sandbox.west().direct().split(",")), null)
                    .call(new MigrationCalls.StartMigration(choice, false), LIMIT);
        }
        long madeNanos = System.nanoTime();
        Await.until(LIMIT, Duration.ofMillis(20), () -> copy.records() == records, () -> "The copy did not end.");
        long endNanos = System.nanoTime();
        return "%.0f (%.0f with its start)"
                .formatted(megabytes * 1e9 / (endNanos - madeNanos), megabytes * 1e9 / (endNanos - startNanos));
    }
}
