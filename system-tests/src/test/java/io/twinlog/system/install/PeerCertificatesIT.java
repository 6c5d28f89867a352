package io.twinlog.system.install;

import static io.twinlog.lab.sandbox.Sandbox.EAST;
import static io.twinlog.lab.sandbox.Sandbox.WEST;
import static io.twinlog.system.install.SecuredPair.TOPIC;

import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import io.twinlog.lab.sandbox.Security;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Mutual TLS between the clusters. */
@Timeout(300)
class PeerCertificatesIT {
    private static Sandbox sandbox;
    private static Security security;
    private static SecuredPair pair;

    @BeforeAll
    static void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) {
        String protocols = "CONTROLLER:SSL,INTERNAL:SSL,DIRECT:SASL_SSL,CLIENTS:SASL_SSL,PEER:SSL";
        SandboxOptions options = new SandboxOptions()
                .secured()
                .withoutLink()
                .brokers(1)
                .combined()
                .setting("listener.security.protocol.map", protocols)
                .setting("listener.name.peer.ssl.principal.mapping.rules", "RULE:^CN=peer[12]$/twinlog/");
        sandbox = Sandbox.up(dir, options);
        security = sandbox.security();
        pair = new SecuredPair(sandbox);
    }

    @AfterAll
    static void stop() {
        sandbox.close();
    }

    @Test
    void clustersKnowEachOtherByCertificatesThatRotate() throws Exception {
        Stream.of("peer1", "peer2").parallel().forEach(security.certificates()::generate);

        usePeerCertificate("peer1");
        sandbox.link();
        try (Admin application =
                Admin.create(sandbox.clientSettings(sandbox.east().direct()))) {
            application
                    .createTopics(List.of(new NewTopic(TOPIC, 1, (short) 1)))
                    .all()
                    .get();
        }
        pair.mirrors(EAST, "first certificate");

        usePeerCertificate("peer2");
        // Open connections outlive a certificate, so one end drops them.
        sandbox.stop(EAST);
        sandbox.start(EAST);
        pair.mirrors(EAST, "second certificate");
        sandbox.awaitPromotable(WEST);
        sandbox.twinlog(WEST, "switchover");
        pair.mirrors(WEST, "after the switchover");
    }

    /** Both clusters present this key to each other, and their listeners for each other trust no other. */
    private static void usePeerCertificate(String key) throws Exception {
        security.certificates().trust(key, key);
        for (String side : List.of(EAST, WEST)) {
            String broker =
                    String.valueOf(sandbox.cluster(side).brokers().get(0).id());
            var trust = security.certificates().trusting("listener.name.peer.", key).entrySet().stream()
                    .filter(setting -> setting.getKey().endsWith("location"))
                    .map(setting -> new AlterConfigOp(
                            new ConfigEntry(setting.getKey(), setting.getValue()), AlterConfigOp.OpType.SET))
                    .toList();
            try (Admin admin = security.superUser(sandbox.cluster(side))) {
                admin.incrementalAlterConfigs(Map.of(new ConfigResource(ConfigResource.Type.BROKER, broker), trust))
                        .all()
                        .get();
            }
            pair.changeNodeSettings(side, pair.certificateLogin("peer.", key));
        }
    }
}
