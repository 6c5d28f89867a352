package io.twinlog.agent.feed;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Component;
import io.twinlog.agent.call.Threads;
import io.twinlog.agent.network.Express;
import io.twinlog.core.gray.OwnStrain;
import io.twinlog.core.waits.Stage;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.resource.Resource;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.network.Request;

/**
 * On the writer: serves the other cluster's fetch streams, one to a connection. Kafka's own sessions would walk
 * every partition several times for each request.
 */
public final class Streams implements Component {
    /** Kafka's own are not negative. */
    public static final int SESSION_ID = -0x7477;

    /** In a partition's log start offset, which no consumer uses, this asks the broker to move the offset itself. */
    public static final long STREAMED = -0x7477;

    private static final Duration ABANDONED = Duration.ofMinutes(1);

    /** They read only what has just been written. A backlog is read by the thread that takes its request. */
    private static final int THREADS = 2;

    private final Broker broker;
    private final Map<String, ServedStream> byConnection = new ConcurrentHashMap<>();
    private final OwnStrain strain = new OwnStrain(System.nanoTime());
    private final ScheduledThreadPoolExecutor timers =
            new ScheduledThreadPoolExecutor(THREADS, Threads.factory("stream"), new ThreadPoolExecutor.DiscardPolicy());

    public Streams(Broker broker) {
        this.broker = broker;
        broker.provide(RemoteReads.class, new RemoteReads(broker.server().replicaManager()));
        timers.setRemoveOnCancelPolicy(true);
        timers.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
        broker.requests().before(ApiKeys.FETCH, this::serve);
    }

    @Override
    public void start() {
        new Express(
                        broker.requests().apis(),
                        broker.threads().loop("greetings"),
                        broker.threads().loop("express"),
                        broker.threads().workers(),
                        this::continues)
                .start();
        broker.threads().repeat("streams", ABANDONED.dividedBy(2), this::tidy);
        timers.scheduleWithFixedDelay(this::lookAtStrain, 0, OwnStrain.EVERY.toNanos(), TimeUnit.NANOSECONDS);
    }

    private void lookAtStrain() {
        strain.look(
                broker.waits().byLink().values().stream()
                        .map(waits -> waits.of(Stage.REPLICATION))
                        .toList(),
                System.nanoTime());
    }

    @Override
    public void stop() {
        timers.shutdown();
    }

    private boolean continues(Request request) {
        return ((FetchRequest) request.body()).metadata().sessionId() == SESSION_ID
                && byConnection.containsKey(request.context().connectionId());
    }

    private boolean serve(Request request) {
        FetchRequest fetch = (FetchRequest) request.body();
        String connection = request.context().connectionId();
        if (opensStream(fetch)) {
            // A stream is spared quotas, and reads past the holds on consumers.
            boolean peer = broker.requests()
                    .apis()
                    .authHelper()
                    .authorize(
                            request.context(),
                            AclOperation.CLUSTER_ACTION,
                            ResourceType.CLUSTER,
                            Resource.CLUSTER_NAME);
            if (!peer) {
                return refuse(request, Errors.CLUSTER_AUTHORIZATION_FAILED);
            }
            ServedStream old = byConnection.put(connection, new ServedStream(broker, timers, strain));
            if (old != null) {
                old.close();
            }
        } else if (fetch.metadata().sessionId() != SESSION_ID) {
            return false;
        }
        // Or Kafka's metrics would count the fetch's whole wait for records as its handler's work.
        request.apiLocalCompleteTimeNanos(System.nanoTime());
        ServedStream stream = byConnection.get(connection);
        if (stream == null || !stream.take(request)) {
            return refuse(request, Errors.FETCH_SESSION_ID_NOT_FOUND);
        }
        // As Kafka does after each request. Appends that no request made wait for this to wake their followers.
        broker.server().replicaManager().tryCompleteActions();
        return true;
    }

    /** In one of Kafka's own sessions too, since the mark alone lifts the holds. */
    private static boolean opensStream(FetchRequest fetch) {
        return (fetch.metadata().isFull() || fetch.metadata().sessionId() != SESSION_ID)
                && fetch.data().topics().stream()
                        .flatMap(topic -> topic.partitions().stream())
                        .anyMatch(partition -> partition.logStartOffset() == STREAMED);
    }

    private boolean refuse(Request request, Errors error) {
        broker.requests().respond(request, FetchResponse.of(new FetchResponseData().setErrorCode(error.code())));
        return true;
    }

    private void tidy() {
        byConnection.values().removeIf(stream -> stream.closeIfUnusedFor(ABANDONED));
    }
}
