package io.twinlog.lab.sandbox.relay;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One relayed connection. A cut holds bytes back and a heal delivers them, which is what dropped
 * packets look like through TCP.
 */
final class Connection {
    private final Route route;
    private final Conditions conditions;
    private final SocketChannel caller;
    private final SelectionKey callerKey;
    private final Pipe requests;
    private final Pipe replies;
    private @Nullable SocketChannel callee;
    private long conditionsVersion = -1;
    private boolean isolated;

    Connection(SocketChannel caller, Route route, Conditions conditions, Selector selector) throws IOException {
        this.route = route;
        this.conditions = conditions;
        this.caller = caller;
        this.requests = new Pipe(conditions.line(route.from(), route.to()));
        this.replies = new Pipe(conditions.line(route.to(), route.from()));
        this.callerKey = register(caller, selector);
        conditions.opened(this);
    }

    /** The direction that leads from one site or node to another, if this connection has one. */
    Optional<Pipe> pipe(String from, String to) {
        if (from.equals(route.from()) && route.leadsTo(to)) {
            return Optional.of(requests);
        }
        return to.equals(route.from()) && route.leadsTo(from) ? Optional.of(replies) : Optional.empty();
    }

    void onReady(SelectionKey key, ByteBuffer scratch, long nowNanos) {
        if (key.isValid() && key.isReadable()) {
            (key == callerKey ? requests : replies).read((SocketChannel) key.channel(), scratch, nowNanos);
        }
    }

    /** Moves what can be moved, and returns how long until it must be called again. */
    long advance(long nowNanos) {
        if (conditionsVersion != conditions.version()) {
            conditionsVersion = conditions.version();
            isolated = conditions.isolates(
                    route,
                    new SocketOwners.Ends(
                            caller.socket().getPort(), caller.socket().getLocalPort()));
        }
        boolean outward = !isolated && !requests.cut();
        boolean back = !isolated && !replies.cut();
        if (callee == null && !outward && requests.sourceEnded()) {
            // The caller gave up on a connection that the other side never heard of.
            close();
            return Pipe.NEVER;
        }
        SocketChannel connected = outward || callee != null ? connect(nowNanos) : null;
        outward &= connected != null;
        if (connected != null && outward && !requests.deliver(connected, nowNanos)) {
            replies.end(nowNanos);
        }
        if (back && !replies.deliver(caller, nowNanos)) {
            requests.end(nowNanos);
        }
        if (requests.finished() || replies.finished() || (requests.spent() && replies.spent())) {
            close();
            return Pipe.NEVER;
        }
        callerKey.interestOps(interest(requests.wantsToRead(nowNanos), back && replies.sinkFull()));
        if (connected != null) {
            connected
                    .keyFor(callerKey.selector())
                    .interestOps(interest(replies.wantsToRead(nowNanos), outward && requests.sinkFull()));
        }
        return Math.min(requests.nanosToWait(outward, nowNanos), replies.nanosToWait(back, nowNanos));
    }

    boolean isOpen() {
        return caller.isOpen();
    }

    void close() {
        conditions.closed(this);
        requests.discard();
        replies.discard();
        try {
            caller.close();
            if (callee != null) {
                callee.close();
            }
        } catch (IOException e) {
            System.err.println("Could not close a connection to " + route.node() + ": " + e);
        }
    }

    /** The callee, once it is connected. A refusal reaches the caller as the end of the stream. */
    private @Nullable SocketChannel connect(long nowNanos) {
        try {
            if (callee == null) {
                callee = SocketChannel.open();
                register(callee, callerKey.selector()).interestOps(SelectionKey.OP_CONNECT);
                callee.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), route.targetPort()));
            }
            return callee.isOpen() && callee.finishConnect() ? callee : null;
        } catch (IOException refused) {
            requests.discard();
            replies.end(nowNanos);
            return null;
        }
    }

    private SelectionKey register(SocketChannel channel, Selector selector) throws IOException {
        channel.setOption(StandardSocketOptions.TCP_NODELAY, true).configureBlocking(false);
        return channel.register(selector, 0, this);
    }

    private static int interest(boolean read, boolean write) {
        return (read ? SelectionKey.OP_READ : 0) | (write ? SelectionKey.OP_WRITE : 0);
    }
}
