package io.twinlog.agent.readiness;

import io.twinlog.agent.broker.Broker;
import io.twinlog.core.readiness.Expiry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.cert.Certificate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.SSLSocket;
import kafka.server.KafkaConfig;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.security.ssl.DefaultSslEngineFactory;
import org.apache.kafka.server.ControllerInformation;
import org.apache.kafka.server.RaftControllerNodeProvider;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sees what each of this cluster's controllers presents on its listener. No broker has their key stores. */
final class ControllerCertificates {
    private static final Logger LOG = LoggerFactory.getLogger(ControllerCertificates.class);
    private static final int TIMEOUT_MS = 3_000;

    private final Broker broker;
    private final LocalTerms terms;
    private final Stores stores;
    /** By node ID. A failed handshake changes nothing, since an expired certificate fails it too. */
    private final Map<Integer, List<Expiry>> seen = new ConcurrentHashMap<>();

    ControllerCertificates(Broker broker, LocalTerms terms, Stores stores) {
        this.broker = broker;
        this.terms = terms;
        this.stores = stores;
    }

    List<Expiry> expiries() {
        return seen.values().stream().flatMap(List::stream).toList();
    }

    /** Blocks. */
    void refresh() {
        KafkaConfig config = broker.server().config();
        ControllerInformation way = RaftControllerNodeProvider.create(
                        broker.server().raftManager(), config)
                .get();
        Set<Integer> controllers = broker.isDriver()
                        && !broker.links().isEmpty()
                        && way.securityProtocol().name.endsWith("SSL")
                ? broker.view().image().cluster().controllers().keySet()
                : Set.of();
        Map<Integer, Node> voters = new HashMap<>();
        controllers.forEach(id -> broker.server()
                .raftManager()
                .client()
                .voterNode(id, way.listenerName())
                .ifPresent(node -> voters.put(id, node)));
        seen.keySet().retainAll(voters.keySet());
        voters.forEach((id, node) -> {
            Map<String, Object> settings = terms.settingsOf(way.listenerName().value());
            try {
                seen.put(
                        id,
                        Chains.expiries(
                                "of controller " + id,
                                presented(node, settings),
                                stores.of(settings).trusted()));
            } catch (IOException | KafkaException e) {
                LOG.debug("Controller {} showed no certificate: {}", id, e.toString());
            }
        });
    }

    private static List<Certificate> presented(Node controller, Map<String, Object> settings) throws IOException {
        try (DefaultSslEngineFactory tls = Stores.open(settings);
                SSLSocket socket =
                        (SSLSocket) tls.sslContext().getSocketFactory().createSocket()) {
            socket.connect(new InetSocketAddress(controller.host(), controller.port()), TIMEOUT_MS);
            socket.setSoTimeout(TIMEOUT_MS);
            socket.startHandshake();
            return List.of(socket.getSession().getPeerCertificates());
        }
    }
}
