package io.twinlog.lab.drill.load;

import io.twinlog.lab.drill.plan.Client;
import io.twinlog.lab.drill.plan.Client.Role;
import io.twinlog.lab.drill.plan.Profile;
import io.twinlog.lab.drill.plan.Site;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Which clients one shard runs. */
record Cast(Stage stage, Shard shard) {
    private static final int LIGHT_PRODUCERS_A_THREAD = 1_000;
    private static final int LIGHT_GROUPS_A_THREAD = 250;
    private static final int PARTITIONS_A_CLIENT = 500;

    /** The clients that write by a schedule of their own. */
    List<Worker> sources() {
        Profile profile = stage.layout.profile();
        List<Worker> workers = new ArrayList<>();
        clients(Role.PRODUCER, 0, profile.stockProducers()).forEach(c -> workers.add(new StockProducer(stage, c)));
        chunks(clients(Role.LIGHT_PRODUCER, profile.stockProducers(), profile.producers()), LIGHT_PRODUCERS_A_THREAD)
                .forEach(some -> workers.add(new LightProducers(stage, some)));
        clients(Role.TRANSACTOR, 0, profile.openTransactions()).forEach(c -> workers.add(new Transactor(stage, c)));
        clients(Role.LIBRDKAFKA_PRODUCER, 0, profile.librdkafkaClients())
                .forEach(c -> workers.add(new LibrdkafkaProducer(stage, c)));
        clients(Role.LIBRDKAFKA_TRANSACTOR, 0, profile.librdkafkaClients())
                .forEach(c -> workers.add(new LibrdkafkaTransactor(stage, c)));
        clients(Role.DELETER, 0, profile.deletes() ? 1 : 0).forEach(c -> workers.add(new Deleter(stage, c)));
        topicSets(topic -> true)
                .forEach(topics -> workers.add(new Prober(stage, new Client(Role.PROBE, topics[0]), topics)));
        if (shard.owns(0)) {
            Arrays.stream(Site.values()).forEach(site -> workers.add(new DirectProducer(stage, site)));
        }
        if (shard.owns(0) && profile.checksLossless()) {
            workers.addAll(List.of(Bookmarker.committing(stage), Bookmarker.watching(stage)));
        }
        if (shard.owns(0) && profile.changes()) {
            Arrays.stream(Dial.values()).forEach(dial -> workers.add(new Changer(stage, dial)));
        }
        return workers;
    }

    List<Worker> pipeline() {
        List<Worker> workers = new ArrayList<>();
        if (shard.owns(0)) {
            IntStream.range(0, Pipeline.MEMBERS)
                    .forEach(i -> workers.add(new Pipeline(stage, new Client(Role.PIPELINE, i))));
            workers.add(new PlainPipeline(stage));
        }
        return workers;
    }

    List<Worker> readers() {
        Profile profile = stage.layout.profile();
        List<Worker> workers = directReaders(Role.WATCHER, Role.COMMITTED_WATCHER);
        stage.layout.groups().stream()
                .filter(c -> c.role() != Role.LIGHT_GROUP && c.role() != Role.LATEST_GROUP && shard.owns(c.index()))
                .forEach(c -> workers.add(
                        c.role() == Role.LIBRDKAFKA_GROUP ? new LibrdkafkaGroup(stage, c) : new StockGroup(stage, c)));
        chunks(clients(Role.LIGHT_GROUP, profile.stockGroups(), profile.groups()), LIGHT_GROUPS_A_THREAD)
                .forEach(some -> workers.add(new LightGroups(stage, some)));
        return workers;
    }

    /** They start once the logs have records, which they must never be given. */
    List<Worker> latecomers() {
        return stage.layout.groups().stream()
                .filter(c -> c.role() == Role.LATEST_GROUP && shard.owns(c.index()))
                .<Worker>map(c -> new StockGroup(stage, c))
                .toList();
    }

    List<Worker> scanners() {
        return stage.layout.profile().shortRetention()
                ? List.of()
                : directReaders(Role.SCANNER, Role.COMMITTED_SCANNER);
    }

    List<Worker> replayScanners() {
        return Arrays.stream(Site.values())
                .flatMap(site -> topicSets(topic -> true)
                        .<Worker>map(topics -> new DirectReader(stage, Role.REPLAY_SCANNER.at(site), topics)))
                .toList();
    }

    private List<Worker> directReaders(Role uncommitted, Role committed) {
        List<Worker> workers = new ArrayList<>();
        for (Site site : Site.values()) {
            topicSets(topic -> true)
                    .forEach(topics -> workers.add(new DirectReader(stage, uncommitted.at(site), topics)));
            topicSets(stage.layout::transactional)
                    .forEach(topics -> workers.add(new DirectReader(stage, committed.at(site), topics)));
        }
        return workers;
    }

    private List<Client> clients(Role role, int from, int until) {
        return IntStream.range(from, until)
                .filter(shard::owns)
                .mapToObj(i -> new Client(role, i))
                .toList();
    }

    private Stream<int[]> topicSets(IntPredicate wanted) {
        List<Integer> topics = IntStream.range(0, stage.layout.profile().topics())
                .filter(shard::ownsTopic)
                .filter(wanted)
                .boxed()
                .toList();
        return chunks(topics, Math.max(1, PARTITIONS_A_CLIENT / stage.layout.width()))
                .map(some -> some.stream().mapToInt(Integer::intValue).toArray());
    }

    private static <T> Stream<List<T>> chunks(List<T> items, int size) {
        return IntStream.iterate(0, from -> from < items.size(), from -> from + size)
                .mapToObj(from -> items.subList(from, Math.min(items.size(), from + size)));
    }
}
