package io.twinlog.agent.push;

import io.twinlog.agent.broker.Private;
import io.twinlog.agent.feed.StreamField;
import java.io.IOException;
import java.lang.reflect.Field;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.BooleanSupplier;
import kafka.server.BrokerBlockingSender;
import net.bytebuddy.asm.Advice;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.jspecify.annotations.Nullable;

/**
 * On a follower: runs a {@link PushWindow} on the connection of one of Kafka's fetchers, in that fetcher's thread. So the
 * login, the timeouts, the appends and the truncations all stay Kafka's.
 */
public final class PushReceiver {
    private static final Field CLIENT = Private.field(BrokerBlockingSender.class, "networkClient");
    private static final Field IN_FLIGHT = Private.field(NetworkClient.class, "inFlightRequests");
    private static final Field MOST = Private.field(IN_FLIGHT.getType(), "maxInFlightRequestsPerConnection");
    private static final ThreadLocal<@Nullable PushReceiver> RECEIVER = new ThreadLocal<>();

    private static final long POLL_MS = 1_000;

    /** How many pushes may be under way. With 1, Kafka's fetcher is left alone, and takes one push for each request. */
    static volatile int wantedSize = 1;

    private final NetworkClient client;
    private final Node leader;
    private final int size;
    private final PushWindow window;
    private final Deque<ClientResponse> received = new ArrayDeque<>();

    private PushReceiver(BrokerBlockingSender sender, int size, long exchanges) {
        this.size = size;
        client = Private.get(CLIENT, sender, NetworkClient.class);
        var source = sender.brokerEndPoint();
        leader = new Node(source.id(), source.host(), source.port());
        window = new PushWindow(size, exchanges);
        Private.run(() -> {
            // One more, since the client counts as ready only while it could send another.
            MOST.setInt(IN_FLIGHT.get(client), size + 1);
            return client;
        });
    }

    /** After Kafka has sent a request itself. A leader that pushes says so by its session's ID. */
    public static void answered(BrokerBlockingSender sender, ClientResponse answer) {
        int size = wantedSize;
        if (size > 1 && answer.responseBody() instanceof FetchResponse push && push.sessionId() == PushSession.ID) {
            StreamField.HEARD.get(push.data()).ifPresent(heard -> RECEIVER.set(new PushReceiver(sender, size, heard)));
        }
    }

    /** The next push, or null if Kafka must send the request itself. */
    public static @Nullable ClientResponse exchange(AbstractRequest.Builder<?> builder) throws IOException {
        PushReceiver receiver = RECEIVER.get();
        if (receiver == null) {
            return null;
        }
        boolean goesOn = false;
        try {
            if (receiver.size == wantedSize
                    && builder.build() instanceof FetchRequest fetch
                    && Pushes.continues(fetch)) {
                ClientResponse push = receiver.next(fetch);
                goesOn = ((FetchResponse) push.responseBody()).error() == Errors.NONE;
                return push;
            }
            return null;
        } finally {
            if (!goesOn) {
                RECEIVER.remove();
                receiver.leave();
            }
        }
    }

    /** A session ends with its connection, so no push can be missed, or taken for another request's answer. */
    private void leave() {
        client.close(leader.idString());
    }

    private ClientResponse next(FetchRequest asked) throws IOException {
        for (FetchRequestData request : window.requests(asked.data())) {
            pollUntil(this::hasSent);
            long now = System.currentTimeMillis();
            client.send(client.newClientRequest(leader.idString(), built(request, asked.version()), now, true), now);
        }
        pollUntil(() -> hasSent() && !received.isEmpty());
        ClientResponse push = received.remove();
        window.take(((FetchResponse) push.responseBody()).data());
        return push;
    }

    private boolean hasSent() {
        return client.isReady(leader, System.currentTimeMillis());
    }

    private static AbstractRequest.Builder<FetchRequest> built(FetchRequestData request, short version) {
        return new AbstractRequest.Builder<>(ApiKeys.FETCH, version) {
            @Override
            public FetchRequest build(short same) {
                return new FetchRequest(request, same);
            }
        };
    }

    /** The client itself ends a connection whose request has timed out. */
    private void pollUntil(BooleanSupplier done) throws IOException {
        while (!done.getAsBoolean()) {
            if (!client.active() || client.connectionFailed(leader)) {
                throw new IOException("The connection to " + leader + " has ended.");
            }
            for (ClientResponse answer : client.poll(POLL_MS, System.currentTimeMillis())) {
                if (!answer.hasResponse()) {
                    throw new IOException("The connection to " + leader + " ended before an answer.");
                }
                received.add(answer);
            }
        }
    }

    static final class Send {
        @Advice.OnMethodEnter(skipOn = Advice.OnNonDefaultValue.class)
        static @Nullable ClientResponse enter(@Advice.Argument(0) AbstractRequest.Builder<?> request)
                throws IOException {
            return exchange(request);
        }

        @SuppressWarnings("UnusedVariable")
        @Advice.OnMethodExit
        static void exit(
                @Advice.This BrokerBlockingSender sender,
                @Advice.Enter @Nullable ClientResponse push,
                @Advice.Return(readOnly = false) ClientResponse answer) {
            if (push == null) {
                answered(sender, answer);
            } else {
                answer = push;
            }
        }
    }
}
