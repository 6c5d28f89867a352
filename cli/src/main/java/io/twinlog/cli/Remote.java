package io.twinlog.cli;

import io.twinlog.client.Carrier;
import io.twinlog.client.ClusterClient;
import io.twinlog.client.Connections;
import io.twinlog.client.Dialer;
import io.twinlog.client.Endpoint;
import io.twinlog.client.KafkaConnection;
import io.twinlog.client.SettingsFile;
import io.twinlog.core.Call;
import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.Refusal;
import io.twinlog.core.call.ClusterNames;
import io.twinlog.core.call.Envelope;
import io.twinlog.core.call.Operator.StartFlip;
import io.twinlog.core.call.Reply;
import io.twinlog.core.link.Link;
import java.nio.BufferUnderflowException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Timer;
import java.util.TimerTask;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.message.DescribeClusterRequestData;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.ApiVersionsRequest;
import org.apache.kafka.common.requests.DescribeClusterRequest;
import org.apache.kafka.common.requests.DescribeClusterResponse;
import org.jspecify.annotations.Nullable;

/** A cluster as the command line sees it. Its failures are sentences for the operator. */
public final class Remote implements AutoCloseable {
    private static final Duration GREETING_LIMIT = Duration.ofSeconds(4);
    private static final Duration QUESTION_LIMIT = Duration.ofSeconds(20);
    private static final Duration ORDER_LIMIT = Duration.ofMinutes(2);
    private static final Duration PATIENCE = Duration.ofMinutes(1);
    private static final Duration RETRY_PAUSE = Duration.ofMillis(200);
    private static final Duration FIRST_REMINDER = Duration.ofMillis(2500);
    private static final Duration REMINDERS = Duration.ofSeconds(5);
    private static final Duration RELEARN = Duration.ofSeconds(5);
    private static final int MOST_GREETINGS = 4;
    private static final String ASK_AGAIN = "try again, or look at its brokers' logs.";

    private final List<String> bootstrap;
    private final Map<String, String> settings;
    private final @Nullable String unwanted;
    private final Connections connections;
    private final ClusterClient client;
    private volatile boolean greeted;
    private volatile long relearnNanos = System.nanoTime();
    private volatile ClusterNames.@Nullable Named names;

    /** @param unwanted the ID of a cluster to which some of the addresses may lead by now, as an alias can; or null */
    Remote(List<String> bootstrap, @Nullable Path commandConfig, @Nullable String unwanted) {
        this.unwanted = unwanted;
        this.bootstrap = bootstrap;
        this.settings = commandConfig == null
                ? Map.of()
                : SettingsFile.checked(commandConfig, SettingsFile.kafkaClientNames(), key -> true);
        this.connections = new Connections(Dialer.of(() -> settings));
        this.client = new ClusterClient(connections, bootstrap, null, this::vet);
    }

    private void vet(KafkaConnection connection, Duration timeout) {
        if (unwanted == null) {
            return;
        }
        var call = new ClusterNames.ReadNames();
        Reply reply = Carrier.reply(
                connection.endpoint(), connection.exchange(Carrier.request(Envelope.of(call, timeout, null)), timeout));
        if (reply.error() == null && reply.open(call).clusterId().equals(unwanted)) {
            throw new NoAnswer(connection.endpoint() + " leads to this cluster, and not to the other");
        }
    }

    /** Sends a call that changes nothing. */
    public <R> R ask(Call<R> call) {
        return reach(() -> client.call(call, QUESTION_LIMIT), ASK_AGAIN);
    }

    /** Sends a call that changes nothing to one broker, and tries no other. */
    public <R> R askBroker(Endpoint broker, Call<R> call) {
        return Carrier.send(connections, broker, Envelope.of(call, QUESTION_LIMIT, null))
                .open(call);
    }

    /** Sends a call that changes something, once. */
    public <R> R order(Call<R> call) {
        return reach(
                () -> client.call(call, ORDER_LIMIT),
                "the command may still take effect, so see 'twinlog status' and repeat it if not.");
    }

    /** Sends a call that may be repeated until it is answered, as it must be while brokers come and go. */
    <R> R insist(Call<R> call, Consumer<String> progress) throws InterruptedException {
        long startNanos = System.nanoTime();
        AtomicReference<String> obstacle = new AtomicReference<>("no answer yet");
        Timer reminder = new Timer("reminder", true);
        reminder.schedule(
                new TimerTask() {
                    @Override
                    public void run() {
                        progress.accept(
                                "still asking " + address() + " (" + obstacle + "); 'twinlog status' may say why");
                    }
                },
                FIRST_REMINDER.toMillis(),
                REMINDERS.toMillis());
        try {
            return insist(call, startNanos, obstacle);
        } finally {
            reminder.cancel();
        }
    }

    private <R> R insist(Call<R> call, long startNanos, AtomicReference<String> obstacle) throws InterruptedException {
        while (true) {
            try {
                return client.call(call, QUESTION_LIMIT);
            } catch (NoAnswer e) {
                obstacle.set(Futures.message(e));
                if (System.nanoTime() - startNanos > PATIENCE.toNanos()) {
                    throw noAnswer(
                            e,
                            call instanceof StartFlip flip && flip.dryRun()
                                    ? "nothing was changed, so repeat the dry run once that is over."
                                    : "it goes on by itself once it can, and repeating the command shows how far it is.");
                }
                Thread.sleep(RETRY_PAUSE.toMillis());
            }
        }
    }

    /** Sends one of Kafka's own requests that changes nothing. */
    @SuppressWarnings("TypeParameterUnusedInFormals")
    public <T extends AbstractResponse> T request(AbstractRequest.Builder<?> request) {
        return reach(
                () -> client.withBroker(
                        QUESTION_LIMIT,
                        broker -> connections.with(
                                broker, QUESTION_LIMIT, connection -> connection.<T>call(request, QUESTION_LIMIT))),
                ASK_AGAIN);
    }

    /** For a command that runs on: it can then outlive the brokers that it was given. Call it after each answer. */
    void learnBrokers() {
        if (System.nanoTime() - relearnNanos < 0) {
            return;
        }
        try {
            DescribeClusterResponse cluster =
                    request(new DescribeClusterRequest.Builder(new DescribeClusterRequestData()));
            client.knowBrokers(
                    cluster.nodes().values().stream().map(Endpoint::of).toList());
            relearnNanos = System.nanoTime() + RELEARN.toNanos();
        } catch (NoAnswer | Refusal e) {
            // Those that are known stay so, and the next question shows what is wrong.
        }
    }

    /** Settings for one of Kafka's own clients of this cluster. */
    public Map<String, Object> clientSettings() {
        Map<String, Object> all = new HashMap<>(settings);
        all.put(
                "bootstrap.servers",
                unwanted == null
                        ? String.join(",", bootstrap)
                        : reach(() -> client.withBroker(GREETING_LIMIT, Endpoint::toString), ASK_AGAIN));
        return all;
    }

    /** The first address, which stands for the cluster before people. */
    public String address() {
        return bootstrap.get(0);
    }

    /** What the operator has called this cluster, or else its address. */
    public String name() {
        return names().byId().getOrDefault(names().clusterId(), address());
    }

    /** Its own, also where the listener sends clients on to the other cluster. */
    public String clusterId() {
        return ask(new ClusterNames.ReadNames()).clusterId();
    }

    /** For the start of a sentence. */
    String subject() {
        return isNamed() ? "Cluster " + name() : "This cluster";
    }

    boolean isNamed() {
        return names().byId().containsKey(names().clusterId());
    }

    /** What the operator has called a link's other cluster, or else its ID. */
    public String peerName(Link link) {
        return nameOf(link.spec().peerClusterId());
    }

    public String nameOf(String clusterId) {
        return names().byId().getOrDefault(clusterId, clusterId);
    }

    void name(ClusterNames.NameClusters naming) {
        names = order(naming);
    }

    /** No command fails for want of a name. */
    private ClusterNames.Named names() {
        ClusterNames.Named known = names;
        if (known == null) {
            try {
                known = client.call(new ClusterNames.ReadNames(), GREETING_LIMIT);
            } catch (Refusal | NoAnswer e) {
                known = new ClusterNames.Named("", Map.of());
            }
            names = known;
        }
        return known;
    }

    public Connections connections() {
        return connections;
    }

    @Override
    public void close() {
        connections.close();
    }

    private <R> R reach(Supplier<R> work, String nextStep) {
        greet();
        try {
            return work.get();
        } catch (NoAnswer e) {
            greeted = false;
            throw noAnswer(e, nextStep);
        }
    }

    /** Finds a broker that answers before anything is sent, so that a wrong address has certainly changed nothing. */
    void greet() {
        for (int tried = 1; !greeted; tried++) {
            try {
                client.withBroker(GREETING_LIMIT, broker -> connections.with(broker, GREETING_LIMIT, Remote::hello));
                greeted = true;
            } catch (NoAnswer e) {
                if (tried >= Math.min(bootstrap.size(), MOST_GREETINGS)) {
                    throw new NoAnswer(("No Kafka broker answers at %s (%s); check the address, that the cluster is up,"
                                    + " and that --command-config matches the listener's security.")
                            .formatted(Text.some(bootstrap, 3), e.getMessage()));
                }
            } catch (KafkaException e) {
                throw new Refusal("The client settings cannot be used (" + e.getMessage()
                        + "); correct the file given as --command-config.");
            }
        }
    }

    private static Object hello(KafkaConnection connection) {
        try {
            return connection.call(new ApiVersionsRequest.Builder(), GREETING_LIMIT);
        } catch (KafkaException | BufferUnderflowException notKafka) {
            throw new NoAnswer(connection.endpoint() + " answered in another protocol");
        }
    }

    private NoAnswer noAnswer(NoAnswer cause, String nextStep) {
        return new NoAnswer("The cluster at %s gave no answer (%s); %s"
                .formatted(Text.some(bootstrap, 3), cause.getMessage(), nextStep));
    }
}
