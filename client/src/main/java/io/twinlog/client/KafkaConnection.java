package io.twinlog.client;

import io.twinlog.core.Refusal;
import io.twinlog.core.call.NoAnswer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.errors.AuthenticationException;
import org.apache.kafka.common.message.ApiVersionsResponseData.ApiVersion;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.network.ChannelState;
import org.apache.kafka.common.network.NetworkSend;
import org.apache.kafka.common.network.Selectable;
import org.apache.kafka.common.network.Selector;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.ApiVersionsRequest;
import org.apache.kafka.common.requests.ApiVersionsResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;
import org.jspecify.annotations.Nullable;

/**
 * One blocking connection to a Kafka listener, for one thread at a time. Requests may be pipelined. After any failure,
 * which is a {@link NoAnswer} or a {@link Refusal} of the credentials, it can only be closed.
 */
public final class KafkaConnection implements AutoCloseable {
    public static final String CLIENT_ID = "twinlog";
    private static final String ID = "0";

    /** Also what tells an answer from the first bytes of another protocol, such as a TLS alert. */
    private static final int MAX_RESPONSE_BYTES = 256 << 20;

    private final Endpoint endpoint;
    private final Metrics metrics = new Metrics();
    private final Selector selector;
    private final Deque<RequestHeader> inFlight = new ArrayDeque<>();
    private final Deque<ByteBuffer> received = new ArrayDeque<>();
    private @Nullable ApiVersionsResponse versions;
    private int correlation;
    private boolean sending;

    private KafkaConnection(Endpoint endpoint, Dialer dialer) {
        this.endpoint = endpoint;
        this.selector = new Selector(
                MAX_RESPONSE_BYTES,
                -1,
                metrics,
                Time.SYSTEM,
                CLIENT_ID,
                Map.of(),
                false,
                dialer.channelBuilder(),
                new LogContext());
    }

    /** Connects and authenticates. The kernel sizes the socket's buffers, since it grows them to fit a long line. */
    public static KafkaConnection open(Endpoint endpoint, Dialer dialer, Duration timeout) {
        return open(endpoint, dialer, timeout, Selectable.USE_DEFAULT_BUFFER_SIZE);
    }

    public static KafkaConnection open(Endpoint endpoint, Dialer dialer, Duration timeout, int receiveBufferBytes) {
        InetSocketAddress address = new InetSocketAddress(endpoint.host(), endpoint.port());
        if (address.isUnresolved()) {
            throw new NoAnswer("the host name " + endpoint.host() + " is unknown");
        }
        KafkaConnection connection = new KafkaConnection(endpoint, dialer);
        try {
            connection.selector.connect(ID, address, Selectable.USE_DEFAULT_BUFFER_SIZE, receiveBufferBytes);
            connection.pollUntil(
                    () -> connection.selector.isChannelReady(ID)
                            && connection.selector.channel(ID).isConnected(),
                    timeout);
            return connection;
        } catch (IOException | RuntimeException e) {
            connection.close();
            throw e instanceof RuntimeException known
                    ? known
                    : new NoAnswer("cannot connect to " + endpoint + ": " + e.getMessage());
        }
    }

    public Endpoint endpoint() {
        return endpoint;
    }

    /** Builds a request in the latest version that both sides know. The first use asks the other side. */
    public <T extends AbstractRequest> T build(AbstractRequest.Builder<T> builder, Duration timeout) {
        if (versions == null) {
            versions = (ApiVersionsResponse) exchange(new ApiVersionsRequest.Builder().build((short) 3), timeout);
        }
        ApiVersion theirs = versions.apiVersion(builder.apiKey().id);
        if (theirs == null) {
            throw new Refusal(
                    endpoint + " does not serve " + builder.apiKey() + "; give the address of a broker's listener.");
        }
        return builder.build((short) Math.min(theirs.maxVersion(), builder.latestAllowedVersion()));
    }

    @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"})
    public <T extends AbstractResponse> T call(AbstractRequest.Builder<?> builder, Duration timeout) {
        return (T) exchange(build(builder, timeout), timeout);
    }

    public AbstractResponse exchange(AbstractRequest request, Duration timeout) {
        send(request, timeout);
        return receive(timeout);
    }

    /** Returns once the request is written, without its answer. */
    public void send(AbstractRequest request, Duration timeout) {
        correlation = (correlation + 1) % (1 << 30);
        RequestHeader header = new RequestHeader(request.apiKey(), request.version(), CLIENT_ID, correlation);
        inFlight.add(header);
        sending = true;
        selector.send(new NetworkSend(ID, request.toSend(header)));
        pollUntil(() -> !sending, timeout);
    }

    /** The answer to the oldest request in flight. */
    public AbstractResponse receive(Duration timeout) {
        pollUntil(() -> !received.isEmpty(), timeout);
        return AbstractResponse.parseResponse(received.remove(), inFlight.remove());
    }

    /** Whether an idle connection is still open, as far as this side has heard. */
    boolean isOpen() {
        try {
            selector.poll(0);
            return selector.isChannelReady(ID);
        } catch (IOException e) {
            return false;
        }
    }

    /** Waits, for about a millisecond at least, and returns whether {@link #receive} has an answer ready. */
    public boolean hasAnswer(Duration wait) {
        return poll(() -> !received.isEmpty(), wait);
    }

    private void pollUntil(BooleanSupplier condition, Duration timeout) {
        if (!poll(condition, timeout)) {
            throw new NoAnswer(endpoint + " did not answer in time");
        }
    }

    private boolean poll(BooleanSupplier condition, Duration timeout) {
        long deadline = System.nanoTime() + timeout.toNanos();
        while (!condition.getAsBoolean()) {
            long leftNanos = deadline - System.nanoTime();
            if (leftNanos <= 0 || Thread.currentThread().isInterrupted()) {
                return false;
            }
            try {
                selector.poll(Math.max(1, TimeUnit.NANOSECONDS.toMillis(leftNanos)));
            } catch (IOException e) {
                throw new NoAnswer(endpoint + " failed: " + e.getMessage());
            }
            sending &= selector.completedSends().isEmpty();
            selector.completedReceives().forEach(receive -> received.add(receive.payload()));
            ChannelState closed = selector.disconnected().get(ID);
            if (closed != null) {
                throw failure(closed);
            }
        }
        return true;
    }

    private RuntimeException failure(ChannelState state) {
        AuthenticationException refused = state.exception();
        if (refused != null) {
            return new Refusal("Could not authenticate with " + endpoint + " (" + refused.getMessage()
                    + "); check the credentials and certificates.");
        }
        return new NoAnswer(
                state.state() == ChannelState.State.NOT_CONNECTED
                        ? "nothing listens at " + endpoint
                        : endpoint + " closed the connection");
    }

    @Override
    public void close() {
        selector.close();
        metrics.close();
    }
}
