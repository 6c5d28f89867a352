package io.twinlog.agent.broker;

import io.twinlog.agent.Agent;
import java.util.Objects;
import kafka.network.RequestChannel;
import kafka.server.BrokerServer;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.image.MetadataDelta;
import org.apache.kafka.image.MetadataImage;
import org.apache.kafka.network.Request;
import org.jspecify.annotations.Nullable;

/** What the broker's advice calls. A process has one broker at most. */
public final class BrokerHooks {
    static volatile @Nullable Broker broker;
    private static volatile @Nullable BrokerServer server;

    private BrokerHooks() {}

    public static void starting(BrokerServer starting) {
        server = starting;
    }

    public static void stopping() {
        Broker running = broker;
        if (running != null) {
            running.stop();
        }
    }

    public static void beforeMetadata(MetadataImage image) {
        try {
            Broker running = broker;
            if (running == null) {
                running = new Broker(Objects.requireNonNull(server), image);
                running.assemble();
                broker = running;
                running.start();
            }
            running.beforeMetadata(image);
        } catch (RuntimeException | LinkageError e) {
            throw Agent.halt(e);
        }
    }

    public static void afterMetadata(MetadataDelta delta) {
        Objects.requireNonNull(broker).afterMetadata(delta);
    }

    /** Kafka opens its listeners only after the first metadata, so the broker exists. */
    public static boolean request(Request request) {
        return Objects.requireNonNull(broker).requests().intercept(request);
    }

    public static boolean defer(RequestChannel channel, Request request, AbstractResponse response) {
        Broker running = broker;
        return running != null && running.requests().defer(channel, request, response);
    }

    public static AbstractResponse response(RequestChannel channel, Request request, AbstractResponse response) {
        Broker running = broker;
        return running == null ? response : running.requests().rewrite(channel, request, response);
    }
}
