package io.twinlog.agent.network;

import io.twinlog.agent.broker.Clients;
import io.twinlog.agent.broker.Private;
import io.twinlog.client.Carrier;
import java.lang.reflect.Field;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Function;
import java.util.function.Predicate;
import kafka.network.RequestChannel;
import kafka.server.KafkaApis;
import org.apache.kafka.network.Request;
import org.apache.kafka.server.common.RequestLocal;
import org.jspecify.annotations.Nullable;

/**
 * Takes calls and the other cluster's fetches past Kafka's request queue. They come one at a time on a connection, so behind
 * thousands of clients the mirror, its receipts and the leases would get one turn in as many. See journal/slow-or-lost.md.
 */
public final class Express {
    private static final Field DEQUEUED_AT = Private.field(Request.class, "requestDequeueTimeNanos");
    private static volatile @Nullable Express running;

    /** The thread of the session that a local follower's fetch continues, if its leader pushes to it. */
    private static volatile Function<Request, @Nullable Executor> pushes = request -> null;

    private final KafkaApis apis;
    private final Executor greetings;
    private final Executor calls;
    private final Executor streams;
    private final Predicate<Request> continuesStream;

    /**
     * @param greetings for a connection's first request, after which Kafka also finishes clients' requests
     * @param calls for what only is authorized and passed on. Anybody can send such a request, so it must use few threads
     * @param streams for fetches, which may wait for a disk
     * @param continuesStream whether a fetch comes on a connection that was allowed a stream
     */
    public Express(
            KafkaApis apis, Executor greetings, Executor calls, Executor streams, Predicate<Request> continuesStream) {
        this.apis = apis;
        this.greetings = greetings;
        this.calls = calls;
        this.streams = streams;
        this.continuesStream = continuesStream;
    }

    public void start() {
        running = this;
    }

    public static void routePushes(Function<Request, @Nullable Executor> threads) {
        pushes = threads;
    }

    /** On a network thread. True if Kafka must not queue the request. */
    public static boolean takes(RequestChannel channel, Request request) {
        Express express = running;
        return express != null && channel == express.apis.requestChannel() && express.take(request);
    }

    private boolean take(Request request) {
        return switch (request.header().apiKey()) {
            case API_VERSIONS -> Clients.isTwinlog(request.context()) && handle(request, greetings);
            case DESCRIBE_CLUSTER -> Carrier.payload(request.body().data()) != null && handle(request, calls);
            case FETCH -> handle(request, continuesStream.test(request) ? streams : pushes.apply(request));
            default -> false;
        };
    }

    private boolean handle(Request request, @Nullable Executor thread) {
        if (thread == null) {
            return false;
        }
        try {
            thread.execute(() -> handle(request));
            return true;
        } catch (RejectedExecutionException noThread) {
            return false;
        }
    }

    private void handle(Request request) {
        Private.run(() -> {
            DEQUEUED_AT.setLong(request, System.nanoTime());
            return request;
        });
        try {
            apis.handle(request, RequestLocal.noCaching());
        } finally {
            request.releaseBuffer();
        }
    }
}
