package io.twinlog.agent.network;

import io.twinlog.agent.broker.Private;
import io.twinlog.agent.broker.Writes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Field;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import kafka.network.Processor;
import kafka.network.RequestChannel;
import org.apache.kafka.common.network.KafkaChannel;
import org.apache.kafka.common.network.KafkaChannel.ChannelMuteEvent;
import org.apache.kafka.common.network.KafkaChannel.ChannelMuteState;
import org.apache.kafka.common.network.NetworkReceive;
import org.apache.kafka.network.Request;
import org.jspecify.annotations.Nullable;

/**
 * Kafka mutes a connection from a request until its answer, so answers that each wait for the standby would wait one
 * after another. Here such a connection is muted by {@link InFlightRequests} instead, until it is idle again. Other
 * connections are left to Kafka. See journal/overlapping-requests.md.
 */
public final class Pipelining {
    private static final Field PROCESSORS = Private.field(RequestChannel.class, "processors");

    private static final Map<Processor, Queue<Runnable>> ERRANDS = new ConcurrentHashMap<>();
    private static final Map<String, Connection> CONNECTIONS = new ConcurrentHashMap<>();

    private static final class Connection {
        final InFlightRequests requests = new InFlightRequests();
        final ReadAhead ahead = new ReadAhead();
        final Thread thread = Thread.currentThread();
        final RequestChannel queue;
        final Processor processor;
        final KafkaChannel channel;

        @Nullable
        NetworkReceive handshake;

        Connection(RequestChannel queue, Processor processor, KafkaChannel channel) {
            this.queue = queue;
            this.processor = processor;
            this.channel = channel;
        }
    }

    private Pipelining() {}

    /** From any thread, once all of the request has taken effect: lets its connection's next request be read. */
    public static void readPast(RequestChannel channel, Request request) {
        onNetworkThread(channel, request, processor -> {
            Connection connection = takeOver(channel, processor, request);
            if (connection != null) {
                connection.requests.waits(request, request.sizeInBytes());
                // Its records are in the log, and must not count against queued.max.request.bytes while it waits.
                request.releaseBuffer();
                settle(connection);
            }
        });
    }

    /**
     * From any thread, for a request that is kept from Kafka. Its client may leave meanwhile, which a muted connection would hide.
     *
     * @param onHangUp must not block. It may also run after the request has gone on
     */
    public static void watch(RequestChannel channel, Request request, Runnable onHangUp) {
        onNetworkThread(channel, request, processor -> {
            Connection connection = takeOver(channel, processor, request);
            if (connection != null) {
                connection.ahead.begin(onHangUp);
                settle(connection);
            } else if (processor.selector().channel(request.context().connectionId) == null) {
                onHangUp.run();
            }
        });
    }

    /** From any thread, for any request that a connection has carried. The task must not block. */
    public static void ifClosed(RequestChannel channel, Request request, Runnable task) {
        onNetworkThread(channel, request, processor -> {
            if (processor.selector().channel(request.context().connectionId) == null) {
                task.run();
            }
        });
    }

    private static void onNetworkThread(RequestChannel channel, Request request, Consumer<Processor> errand) {
        if (Private.get(PROCESSORS, channel, Map.class).get(request.processor()) instanceof Processor processor) {
            ERRANDS.computeIfAbsent(processor, first -> new ConcurrentLinkedQueue<>())
                    .add(() -> errand.accept(processor));
            processor.wakeup();
        }
    }

    /** True if Kafka must not queue the request yet, since it was only read to {@link #watch} an earlier one. */
    public static boolean keeps(Request request) {
        Connection connection = CONNECTIONS.get(request.context().connectionId);
        // Other threads queue the earlier one again.
        if (connection == null || connection.thread != Thread.currentThread() || !connection.requests.isHandling()) {
            return false;
        }
        connection.ahead.add(request);
        return true;
    }

    /** From any thread, for the request that Kafka is working on: how many earlier ones wait for their answers. */
    public static int waitingBefore(Request request) {
        Connection connection = CONNECTIONS.get(request.context().connectionId);
        return connection == null ? 0 : connection.requests.count();
    }

    /** From any thread. Ends once the connection's earlier answers have been sent. */
    public static CompletableFuture<Void> turnOf(Request request) {
        Connection connection = CONNECTIONS.get(request.context().connectionId);
        return connection == null ? InFlightRequests.NOW : connection.requests.turnOf(request);
    }

    /** A write with acks=0 ends in its turn too, since Kafka reports that as it does a sent answer. */
    public static boolean deferNoAnswer(RequestChannel channel, Request request) {
        CompletableFuture<Void> turn = turnOf(request);
        if (turn.isDone()) {
            return false;
        }
        turn.thenRun(() -> channel.sendNoOpResponse(request));
        return true;
    }

    public static void beforeResponses(Processor processor) {
        Queue<Runnable> errands = ERRANDS.get(processor);
        while (errands != null && !errands.isEmpty()) {
            errands.remove().run();
        }
    }

    /** Null if the request has ended. */
    private static @Nullable Connection takeOver(RequestChannel queue, Processor processor, Request request) {
        String id = request.context().connectionId;
        KafkaChannel channel = processor.selector().channel(id);
        boolean answered = Writes.hasEnded(request);
        // A throttle that Kafka already counts comes just before the answer.
        if (answered || channel == null || (!CONNECTIONS.containsKey(id) && !isMuted(channel))) {
            return null;
        }
        return CONNECTIONS.computeIfAbsent(id, first -> new Connection(queue, processor, channel));
    }

    /** One poll can read a request and then lose the connection in sending an answer, which Kafka takes for a bug. */
    public static void beforeRequests(Processor processor) throws IOException {
        if (!ERRANDS.containsKey(processor)) {
            return;
        }
        for (var received = processor.selector().completedReceives().iterator(); received.hasNext(); ) {
            NetworkReceive request = received.next();
            if (processor.openOrClosingChannel(request.source()).isEmpty()) {
                received.remove();
                request.close();
            }
        }
    }

    /** True if Kafka must not act on the event. */
    public static boolean muteEvent(String id, ChannelMuteEvent event) {
        Connection connection = CONNECTIONS.get(id);
        if (connection == null) {
            return false;
        }
        switch (event) {
            case REQUEST_RECEIVED -> {
                connection.requests.received();
                connection.channel.handleChannelMuteEvent(event);
            }
            case RESPONSE_SENT -> connection.requests.sent();
            case THROTTLE_STARTED -> connection.requests.throttleStarted();
            case THROTTLE_ENDED -> connection.requests.throttleEnded();
        }
        settle(connection);
        return true;
    }

    /** A new login writes to the socket by itself, so it must wait for the answers before it. True if it waits. */
    public static boolean deferHandshake(KafkaChannel channel, NetworkReceive handshake) {
        Connection connection = CONNECTIONS.get(channel.id());
        if (connection == null) {
            return false;
        }
        connection.handshake = handshake;
        settle(connection);
        return true;
    }

    public static void closed(KafkaChannel channel) {
        Connection connection = CONNECTIONS.remove(channel.id());
        if (connection != null) {
            connection.requests.closed();
            connection.ahead.closed();
        }
    }

    /** The channel is only ever left in the two states that a connection has between stock Kafka's requests. */
    private static void settle(Connection connection) {
        KafkaChannel channel = connection.channel;
        if (!connection.requests.isHandling()) {
            connection.ahead.end();
        }
        if (connection.requests.mayRead() && !connection.ahead.isEmpty()) {
            connection.queue.sendRequest(connection.ahead.next());
            connection.requests.received();
        }
        boolean idle = connection.requests.isIdle();
        boolean wanted = connection.requests.mayRead() || connection.ahead.mayRead();
        boolean reads = idle || (wanted && connection.handshake == null);
        if (reads && isMuted(channel)) {
            channel.handleChannelMuteEvent(ChannelMuteEvent.RESPONSE_SENT);
            connection.processor.selector().unmute(channel.id());
        } else if (!reads && !isMuted(channel)) {
            connection.processor.selector().mute(channel.id());
            channel.handleChannelMuteEvent(ChannelMuteEvent.REQUEST_RECEIVED);
        }
        if (idle) {
            CONNECTIONS.remove(channel.id());
            if (connection.handshake != null) {
                logInAgain(channel, connection.handshake);
            }
        }
    }

    /** Kafka closes the connection if this throws. */
    private static void logInAgain(KafkaChannel channel, NetworkReceive handshake) {
        try {
            if (!channel.maybeBeginServerReauthentication(handshake, System::nanoTime)) {
                throw new IllegalStateException("A SASL handshake came on a connection that may not log in again.");
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static boolean isMuted(KafkaChannel channel) {
        return channel.muteState() == ChannelMuteState.MUTED_AND_RESPONSE_PENDING;
    }
}
