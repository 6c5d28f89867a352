package io.twinlog.agent.feed;

import io.twinlog.agent.broker.Private;
import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import kafka.server.KafkaConfig;
import org.apache.kafka.common.network.Selectable;
import org.apache.kafka.network.SocketServerConfigs;
import org.apache.kafka.server.config.ReplicationConfigs;

/** How far this machine lets a connection's buffers grow, in bytes. Only Linux says; elsewhere there is no known limit. */
public final class SocketBuffers {
    private static final Field FOLLOWERS = Private.field(KafkaConfig.class, "replicaSocketReceiveBufferBytes");

    private SocketBuffers() {}

    /** With Kafka's default of 64 KiB a busy follower stalls for long enough to degrade a link. Call it before any fetches. */
    public static void leaveFollowersToKernel(KafkaConfig config) {
        if (!config.originals().containsKey(ReplicationConfigs.REPLICA_SOCKET_RECEIVE_BUFFER_BYTES_CONFIG)) {
            Private.run(() -> {
                FOLLOWERS.set(config, Selectable.USE_DEFAULT_BUFFER_SIZE);
                return config;
            });
        }
    }

    public static long receive() {
        return kernels("tcp_rmem");
    }

    /** @param configured Kafka's setting, whose default is left to the kernel where the other cluster mirrors */
    static long send(int configured) {
        return configured < 0 || configured == SocketServerConfigs.SOCKET_SEND_BUFFER_BYTES_DEFAULT
                ? kernels("tcp_wmem")
                : 2L * configured;
    }

    private static long kernels(String setting) {
        try {
            String[] sizes = Files.readAllLines(Path.of("/proc/sys/net/ipv4", setting))
                    .get(0)
                    .split("\\s+", -1);
            return Long.parseLong(sizes[sizes.length - 1]);
        } catch (IOException | NumberFormatException | IndexOutOfBoundsException e) {
            return Long.MAX_VALUE;
        }
    }
}
