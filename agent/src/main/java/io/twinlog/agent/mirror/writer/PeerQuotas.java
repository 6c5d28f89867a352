package io.twinlog.agent.mirror.writer;

import io.twinlog.client.KafkaConnection;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import net.bytebuddy.asm.Advice;
import org.apache.kafka.common.security.auth.KafkaPrincipal;
import org.apache.kafka.network.Session;

/** Exempts the other cluster's brokers from client quotas, as Kafka does its own followers. */
@SuppressWarnings("UnusedVariable")
public final class PeerQuotas {
    private static final Set<KafkaPrincipal> PEERS = ConcurrentHashMap.newKeySet();

    private PeerQuotas() {}

    /** For a principal that has just shown its {@code ClusterAction}. */
    static void exempt(KafkaPrincipal peer) {
        PEERS.add(peer);
    }

    public static boolean isExempt(Session session, String clientId) {
        return KafkaConnection.CLIENT_ID.equals(clientId) && PEERS.contains(session.principal);
    }

    static final class Throttle {
        @Advice.OnMethodEnter(skipOn = Advice.OnNonDefaultValue.class)
        static boolean enter(@Advice.Argument(0) Session session, @Advice.Argument(1) String clientId) {
            return isExempt(session, clientId);
        }
    }

    static final class Limit {
        @Advice.OnMethodExit
        static void exit(
                @Advice.Argument(0) Session session,
                @Advice.Argument(1) String clientId,
                @Advice.Return(readOnly = false) double bytes) {
            bytes = isExempt(session, clientId) ? Double.MAX_VALUE : bytes;
        }
    }
}
