package io.twinlog.core.call;

import io.twinlog.core.link.LinkSpec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Where a call goes. */
public sealed interface Address {
    Address CONTROLLER = new Controller();
    Address DRIVER = new Driver();

    /** This cluster's active controller. */
    record Controller() implements Address {}

    /** The broker that drives this cluster's links. */
    record Driver() implements Address {}

    /** One broker of this cluster, maybe the caller. */
    record Broker(int id) implements Address {}

    /**
     * Any broker of the other cluster, which passes the call to its driver if it is served there.
     *
     * @param clusterId the ID that the cluster must have; null only before a link pins it
     */
    record Peer(List<String> bootstrap, @Nullable String clusterId) implements Address {}

    /** The other cluster, as one broker of this one reaches it. A {@link Peer} is reached through whichever can. */
    record PeerVia(int broker, Peer peer) implements Address {}

    record Witness(String url) implements Address {}

    static Peer peer(LinkSpec link) {
        return new Peer(link.peerBootstrap(), link.peerClusterId());
    }
}
