package io.twinlog.system.clients;

import io.twinlog.lab.sandbox.Await;
import io.twinlog.lab.sandbox.Node;
import io.twinlog.lab.sandbox.Sandbox;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;

/** One application for each installed client library, on a sandbox's following listeners. */
final class Fleet implements AutoCloseable {
    private static final Duration LIMIT = Duration.ofSeconds(150);

    final Map<Client, Application> applications = new TreeMap<>();

    Fleet(Sandbox sandbox, Function<Client, List<String>> settings) throws Exception {
        List<Client> clients =
                Stream.of(Client.values()).filter(Client::isInstalled).toList();
        List<String> topics = clients.stream()
                .flatMap(client -> Stream.of(client.application() + "-events", client.application() + "-transfers"))
                .toList();
        try (Admin admin = Admin.create(sandbox.clientSettings(sandbox.clients()))) {
            admin.createTopics(topics.stream()
                            .map(name -> new NewTopic(name, JavaApplication.PARTITIONS, (short) 3))
                            .toList())
                    .all()
                    .get();
        }
        // A member of aiokafka's that asks a broker before it knows a topic is assigned nothing for five minutes.
        Stream.of(sandbox.east(), sandbox.west())
                .flatMap(cluster -> cluster.brokers().stream())
                .forEach(broker -> Await.until(
                        LIMIT,
                        () -> topics.stream().allMatch(topic -> knows(broker, topic)),
                        () -> broker.name() + " lacks a topic"));
        for (Client client : clients) {
            applications.put(client, new Application(client, sandbox.clients(), settings.apply(client), sandbox.dir()));
        }
    }

    private static boolean knows(Node broker, String topic) {
        return Wire.metadata(broker.address(Node.DIRECT), topic).errors().isEmpty();
    }

    /** Waits until everything in every application has gone on from now. One that fails or is stuck holds up no other. */
    void awaitWork() {
        long now = System.currentTimeMillis();
        Predicate<Application> awaited = application ->
                !application.hasWorkedSince(now) && application.lines("failed").isEmpty();
        Await.within(LIMIT, () -> applications.values().stream().noneMatch(awaited));
        applications.values().stream().filter(awaited).forEach(application -> application.noteStuckSince(now));
    }

    @Override
    public void close() {
        applications.values().forEach(Application::close);
    }
}
