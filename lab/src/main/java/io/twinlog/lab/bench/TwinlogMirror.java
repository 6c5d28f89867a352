package io.twinlog.lab.bench;

import io.twinlog.client.ClusterClient;
import io.twinlog.client.Connections;
import io.twinlog.client.Dialer;
import io.twinlog.core.call.Operator.AlterLink;
import io.twinlog.lab.sandbox.Sandbox;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A link. It is paused by the call behind {@code link pause}, so that no JVM's start is timed. */
final class TwinlogMirror implements Mirror {
    private static final Duration LIMIT = Duration.ofMinutes(1);

    private final Sandbox sandbox;
    private final Connections connections;
    private final ClusterClient standby;

    TwinlogMirror(Sandbox sandbox) {
        this.sandbox = sandbox;
        Map<String, String> login = new HashMap<>();
        Pair.connection(sandbox, sandbox.west().direct()).forEach((name, value) -> login.put(name, value.toString()));
        this.connections = new Connections(Dialer.of(() -> login));
        this.standby =
                new ClusterClient(connections, List.of(sandbox.west().direct().split(",")), null);
        sandbox.link("--exclude-topics", FirstCopy.TOPIC);
    }

    @Override
    public void hold() {
        pause(true);
    }

    @Override
    public void release() {
        pause(false);
    }

    @Override
    public List<String> processes() {
        return List.of(Sandbox.WITNESS);
    }

    @Override
    public void failOver() {
        sandbox.twinlog(Sandbox.WEST, "failover", "--depose-live-writer");
    }

    @Override
    public void close() {
        connections.close();
    }

    private void pause(boolean paused) {
        standby.call(new AlterLink(Sandbox.LINK, null, null, null, null, null, null, null, null, paused), LIMIT);
    }
}
