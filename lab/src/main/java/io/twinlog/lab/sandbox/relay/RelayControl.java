package io.twinlog.lab.sandbox.relay;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.twinlog.core.Refusal;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.Arrays;

/** Gives orders to a running {@link Relay}. Lines have a direction: from one site to another. */
public record RelayControl(int port) {
    static final String REFUSED = "refused: ";
    private static final int TIMEOUT_MS = 30_000;

    /** Carries connections that site {@code from} makes to {@code listenPort} on to a node. */
    public void route(int listenPort, String from, String to, String node, int targetPort) {
        order("route", listenPort, from, to, node, targetPort);
    }

    public void cut(String from, String to) {
        order("cut", from, to);
    }

    public void delay(String from, String to, Duration oneWay) {
        order("delay", from, to, oneWay.toNanos());
    }

    public void limit(String from, String to, long bytesPerSecond) {
        order("rate", from, to, bytesPerSecond);
    }

    /** Returns how many busy connections there were to choose from. */
    public int stall(String from, String to, Duration length, int which) {
        return Integer.parseInt(order("stall", from, to, length.toNanos(), which));
    }

    public void isolateSite(String site) {
        order("isolate-site", site);
    }

    public void isolateNode(String node, long pid) {
        order("isolate-node", node, pid);
    }

    /** Keeps an isolated node isolated in its new process. */
    public void restarted(String node, long pid) {
        order("restarted", node, pid);
    }

    public void heal(String siteOrNode) {
        order("heal", siteOrNode);
    }

    private String order(Object... words) {
        String line = Arrays.stream(words).map(String::valueOf).collect(joining(" ", "", "\n"));
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
            socket.setSoTimeout(TIMEOUT_MS);
            socket.getOutputStream().write(line.getBytes(UTF_8));
            String answer = new String(socket.getInputStream().readAllBytes(), UTF_8);
            if (answer.startsWith(REFUSED)) {
                throw new Refusal("The sandbox's relay " + answer + ".");
            }
            return answer;
        } catch (IOException e) {
            throw new Refusal("The sandbox's relay does not answer on port "
                    + port
                    + "; take the sandbox down and bring it up again.");
        }
    }
}
