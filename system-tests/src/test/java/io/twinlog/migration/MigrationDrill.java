package io.twinlog.migration;

import static io.twinlog.lab.sandbox.Sandbox.EAST;
import static io.twinlog.lab.sandbox.Sandbox.WEST;
import static io.twinlog.migration.Stock.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.ClusterClient;
import io.twinlog.client.Connections;
import io.twinlog.client.Dialer;
import io.twinlog.core.migration.Migration;
import io.twinlog.core.migration.MigrationCalls;
import io.twinlog.lab.drill.check.Checker;
import io.twinlog.lab.drill.check.Rule;
import io.twinlog.lab.drill.load.Bootstraps;
import io.twinlog.lab.drill.load.Load;
import io.twinlog.lab.drill.load.Shard;
import io.twinlog.lab.drill.load.Topics;
import io.twinlog.lab.drill.plan.Client;
import io.twinlog.lab.drill.plan.Layout;
import io.twinlog.lab.drill.plan.Profiles;
import io.twinlog.lab.drill.plan.Site;
import io.twinlog.lab.drill.plan.Step;
import io.twinlog.lab.drill.record.Clock;
import io.twinlog.lab.drill.record.Event;
import io.twinlog.lab.drill.record.Recording;
import io.twinlog.lab.drill.record.RecordingFiles;
import io.twinlog.lab.drill.record.Timeline;
import io.twinlog.lab.sandbox.Node;
import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.TopicPartition;

/**
 * A migration under the drill's load, with an unclean election on the source and a kill in each step of the cut-over. The
 * drill's checker judges it as a switchover, which may lose nothing.
 */
final class MigrationDrill {
    /** The second group would use a protocol that only Kafka 4 has. */
    private static final Layout LAYOUT = new Layout(Profiles.parse("""
            partitions = 28
            topics = 7
            producers = 7
            stock_producers = 7
            groups = 1
            stock_groups = 1
            open_transactions = 4
            rate_mb_s = 1
            records_per_s = 200
            compacted = true
            """));

    /** Applications are restarted, and stand still while the destination's brokers are. */
    private static final Set<String> NOT_PROMISED = Stream.of(
                    Rule.OPEN_TRANSACTION_GOES_ON, Rule.MEMBERS_KEEP_PLACE, Rule.RATE_DELIVERED)
            .map(Rule::toString)
            .collect(Collectors.toSet());

    private static final Duration LIMIT = Duration.ofMinutes(3);

    private final Sandbox sandbox;
    private final OldCluster source;
    private final Migrate migrate;
    private final Bootstraps before;
    private final Path records;
    private final List<Timeline.Fault> faults = new ArrayList<>();

    private MigrationDrill(Sandbox sandbox, OldCluster.Release release, Path records) {
        this.sandbox = sandbox;
        this.records = records;
        sandbox.kill(EAST);
        source = new OldCluster(sandbox, release, 3, release.authorizer());
        migrate = new Migrate(sandbox);
        before = new Bootstraps(source.near(), source.near(), sandbox.west().direct(), Map.of());
    }

    static void run(OldCluster.Release release, Path dir) throws IOException {
        try (Sandbox sandbox =
                Sandbox.up(dir.resolve("sandbox"), SandboxOptions.asynchronous().withoutLink())) {
            new MigrationDrill(sandbox, release, dir.resolve("records")).play();
        }
    }

    private void play() throws IOException {
        TopicPartition torn = source.admin.create("torn", Map.of(), 1, 2);
        migrate.run("start", "--source", source.far());
        Topics.create(LAYOUT, before);
        // The kills last longer than half of the drill's minute, after which the topic would rightly be copied again.
        source.admin.configure(LAYOUT.topicName(LAYOUT.compactedTopics()[0]), "delete.retention.ms", "3600000");
        Timeline timeline;
        try (Load load = new Load(LAYOUT.profile(), before, Shard.all(1), 1, shard -> records)) {
            load.start();
            load.probe(true);
            long startUs = Clock.nowUs();
            load.awaitAllAtWork(LIMIT);
            electUncleanly(torn);
            load.awaitAllAtWork(LIMIT);
            long flipUs = Clock.nowUs();
            Map<Integer, Long> cuts = cutOverThroughKills();
            load.restartAt(new Bootstraps(before.west(), before.east(), before.west(), Map.of()));
            var flip = new Timeline.Flip(Step.SWITCHOVER, Site.WEST, flipUs, Clock.nowUs(), cuts, Map.of(), Map.of());
            faults.add(new Timeline.Fault("kills on west", flipUs, flip.endUs(), 0));
            load.awaitAllAtWork(LIMIT);
            timeline = new Timeline(startUs, Clock.nowUs(), List.of(flip), List.of(), faults, List.of());
            load.finish();
        }
        assertThat(migrate.run("status").path("grown")).isEmpty();
        List<Path> replicas = sandbox.west().brokers().stream()
                .map(broker -> Path.of(broker.logDir()))
                .filter(disk -> disk.resolve(torn.toString()).toFile().exists())
                .toList();
        assertThat(replicas).hasSize(2);
        for (Path disk : replicas) {
            assertThat(Stock.bytes(disk, torn)).isEqualTo(Stock.bytes(source.logDir(2), torn));
        }
        sandbox.down();
        List<Path> logs = sandbox.west().nodes().stream().map(Node::output).toList();
        assertThat(Checker.check(LAYOUT, timeline, recording(timeline.flips().get(0)), logs)
                        .violations())
                .filteredOn(violation -> !NOT_PROMISED.contains(violation.rule()))
                .isEmpty();
    }

    /** The drill's own topics have a third replica, and go through clean elections meanwhile. */
    private void electUncleanly(TopicPartition torn) {
        long startUs = Clock.nowUs();
        Stock west = new Stock(sandbox.clientSettings(before.west()));
        source.admin.write(torn, "kept=1");
        source.kill(2);
        source.awaitBrokers(2);
        source.admin.write(torn, "lost=1", "lost=2");
        eventually().until(() -> west.end(torn) == 3);
        source.kill(1);
        source.awaitBrokers(1);
        source.launch(2);
        eventually().until(() -> {
            source.admin.ask(admin ->
                    admin.electLeaders(ElectionType.UNCLEAN, Set.of(torn)).partitions());
            return source.admin.describe(torn).leader().id() == 2;
        });
        source.launch(1);
        source.admin.write(torn, "new=1", "new=2", "new=3");
        eventually()
                .untilAsserted(
                        () -> assertThat(west.read(torn)).containsExactly("0:kept=1", "1:new=1", "2:new=2", "3:new=3"));
        Topics.awaitInSync(LAYOUT, before, Site.EAST);
        faults.add(new Timeline.Fault("kills on the source", startUs, Clock.nowUs(), 0));
    }

    /** Each step needs several round trips to the source, so a long line that is then cut holds the order in it. */
    private Map<Integer, Long> cutOverThroughKills() {
        eventually().until(() -> migrate.status().path("time_left_ms").asLong(-1) == 0);
        sandbox.cut(WEST, EAST);
        try (Connections connections = new Connections(Dialer.of(Map::of))) {
            ClusterClient west =
                    new ClusterClient(connections, List.of(before.west().split(",")), null);
            Supplier<Migration.Step> step = () -> west.call(new MigrationCalls.DescribeMigration(false), LIMIT)
                    .state();
            migrate.inBackground("cutover", "--timeout", "10m");
            for (Migration.Step held : EnumSet.range(Migration.Step.PREPARING, Migration.Step.COMPARING)) {
                eventually().pollInterval(Duration.ofMillis(20)).until(step::get, now -> now.compareTo(held) >= 0);
                sandbox.cut(WEST, EAST);
                // In turn the driver alone, so that another takes over, and the whole cluster with its controller.
                String victim = held.ordinal() % 2 == 0
                        ? WEST
                        : sandbox.west().brokers().get(0).name();
                sandbox.kill(victim);
                sandbox.start(victim);
                Topics.awaitInSync(LAYOUT, before, Site.WEST);
                assertThat(eventually().until(step::get, any -> true)).isEqualTo(held);
                sandbox.roundTrip(WEST, EAST, Duration.ofMillis(500));
                sandbox.heal(WEST);
            }
        }
        Map<Integer, Long> cuts = new HashMap<>();
        Migrate.cuts(migrate.run("cutover")).forEach((partition, cut) -> {
            if (LAYOUT.has(partition.topic())) {
                cuts.put(LAYOUT.number(partition), cut);
            }
        });
        return cuts;
    }

    /** The fence's refusals are meant, and the source is to end at the cuts, not where the destination does. */
    private Recording recording(Timeline.Flip flip) throws IOException {
        Recording files = new RecordingFiles(records);
        return new Recording() {
            @Override
            public List<Event> general() {
                return files.general().stream()
                        .filter(event -> !(event instanceof Event.Failed failed
                                && failed.atUs() > flip.startUs()
                                && failed.atUs() < flip.endUs()))
                        .toList();
            }

            @Override
            public void forEachPartition(int partitions, BiConsumer<Integer, List<Event>> action) {
                files.forEachPartition(
                        partitions,
                        (number, events) ->
                                action.accept(number, endingAt(flip.cuts().get(number), number, events)));
            }
        };
    }

    /** The checker wants each key's last value on both clusters, so a compacted log of the source goes on with the destination's. */
    private static List<Event> endingAt(long cut, int number, List<Event> events) {
        List<Event> all = new ArrayList<>();
        List<Event> later = new ArrayList<>();
        for (Event event : events) {
            all.add(
                    event instanceof Event.Stopped stop && stop.reader().site().equals(Optional.of(Site.EAST))
                            ? new Event.Stopped(number, stop.reader(), stop.position(), cut)
                            : event);
            if (LAYOUT.compacted(LAYOUT.topicOf(number))
                    && event instanceof Event.Read read
                    && read.reader().equals(Client.Role.COMMITTED_SCANNER.at(Site.WEST))
                    && read.offset() >= cut) {
                later.add(new Event.Read(
                        number,
                        Client.Role.COMMITTED_SCANNER.at(Site.EAST),
                        read.offset(),
                        read.leaderEpoch(),
                        read.id(),
                        read.transaction(),
                        read.source(),
                        read.atUs()));
            }
        }
        all.addAll(later);
        return all;
    }
}
