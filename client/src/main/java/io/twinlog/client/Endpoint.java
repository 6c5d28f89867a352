package io.twinlog.client;

import io.twinlog.core.Refusal;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.utils.Utils;

/** A listener's host and port. */
public record Endpoint(String host, int port) {
    public static Endpoint parse(String address) {
        String text = address.strip();
        String host = Utils.getHost(text);
        Integer port = text.matches(".*:\\d{1,5}") ? Utils.getPort(text) : null;
        if (host == null || host.isEmpty() || port == null || port > 65_535) {
            throw new Refusal("'" + address + "' is not an address; write it as HOST:PORT.");
        }
        return new Endpoint(host, port);
    }

    public static Endpoint of(Node node) {
        return new Endpoint(node.host(), node.port());
    }

    /** By its usual spellings alone, with no look-up. */
    public boolean isLoopback() {
        return host.matches("(?i)localhost|127(\\.\\d{1,3}){3}|::1");
    }

    @Override
    public String toString() {
        return Utils.formatAddress(host, port);
    }
}
