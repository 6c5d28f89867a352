package io.twinlog.lab.sandbox;

import static io.twinlog.lab.sandbox.Sandbox.EAST;
import static io.twinlog.lab.sandbox.Sandbox.WEST;
import static io.twinlog.lab.sandbox.Sandbox.WITNESS;

import io.twinlog.client.SettingsFile;
import io.twinlog.core.Futures;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ScramCredentialInfo;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.clients.admin.UserScramCredentialAlteration;
import org.apache.kafka.clients.admin.UserScramCredentialUpsertion;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.acl.AclBindingFilter;

/**
 * The keys, passwords and settings of a secured sandbox. A cluster's nodes know each other, and the witness knows them,
 * by the cluster's certificate. Everyone else logs in with SCRAM over TLS, and may do only what an ACL allows.
 */
public final class Security {
    /** The trust store with both clusters' certificates. Each key also has a store of its own name. */
    public static final String CLUSTERS = "clusters";

    static final String FOLDER = "security";

    private static final String STORES = "stores";
    private static final ScramCredentialInfo SCRAM = new ScramCredentialInfo(ScramMechanism.SCRAM_SHA_512, 4096);
    private static final String SCRAM_LOGIN = "org.apache.kafka.common.security.scram.ScramLoginModule required";

    private final Path dir;

    Security(Path sandbox) {
        dir = sandbox.resolve(FOLDER);
    }

    public Certificates certificates() {
        return new Certificates(dir, secret(STORES));
    }

    /** Every password that was generated, by name. */
    public Map<String, String> secrets() {
        return SettingsFile.read(dir.resolve("passwords.properties"));
    }

    /** A file for {@code --command-config}, or for any Kafka client. */
    public Path settingsFile(User user) {
        return dir.resolve(user.login() + ".properties");
    }

    /** A Kafka client's settings for logging in, each name after a prefix. */
    public Map<String, String> login(String prefix, String user, String password) {
        Map<String, String> settings = new TreeMap<>(certificates().trusting(prefix, CLUSTERS));
        settings.put(prefix + "security.protocol", "SASL_SSL");
        settings.put(prefix + "sasl.mechanism", SCRAM.mechanism().mechanismName());
        settings.put(
                prefix + "sasl.jaas.config",
                "%s username=\"%s\" password=\"%s\";".formatted(SCRAM_LOGIN, user, password));
        return settings;
    }

    public static UserScramCredentialAlteration credential(String user, String password) {
        return new UserScramCredentialUpsertion(user, SCRAM, password);
    }

    /** A client that acts as the cluster's own nodes do, which are its only super users. */
    public Admin superUser(Cluster cluster) {
        return superUser(cluster.brokers().get(0));
    }

    void generate() {
        Disk.io(() -> Files.createDirectory(
                dir, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------"))));
        Map<String, String> secrets = new TreeMap<>();
        Stream.concat(Stream.of(STORES), Stream.of(User.values()).map(User::login))
                .forEach(name -> secrets.put(name, UUID.randomUUID().toString()));
        Disk.writeSettings(dir.resolve("passwords.properties"), secrets);
        Certificates certificates = certificates();
        Stream.of(EAST, WEST, WITNESS).parallel().forEach(name -> {
            certificates.generate(name);
            certificates.trust(name, name);
        });
        certificates.trust(CLUSTERS, EAST, WEST);
        for (User user : User.values()) {
            Disk.writeSettings(settingsFile(user), login("", user.login(), secret(user.login())));
        }
        List.of(EAST, WEST).forEach(cluster -> Disk.writeSettings(superUserFile(cluster), superUserSettings(cluster)));
    }

    Map<String, String> kafkaSettings(String cluster) {
        Map<String, String> settings = new TreeMap<>(mutual("", cluster, cluster));
        settings.put(
                "listener.security.protocol.map",
                "CONTROLLER:SSL,INTERNAL:SSL,DIRECT:SASL_SSL,CLIENTS:SASL_SSL,PEER:SASL_SSL");
        settings.put("ssl.client.auth", "required");
        settings.put("sasl.enabled.mechanisms", SCRAM.mechanism().mechanismName());
        for (String listener : List.of("direct", "clients", "peer")) {
            settings.put("listener.name." + listener + ".scram-sha-512.sasl.jaas.config", SCRAM_LOGIN + ";");
        }
        settings.put("authorizer.class.name", "org.apache.kafka.metadata.authorizer.StandardAuthorizer");
        settings.put("super.users", "User:CN=" + cluster);
        return settings;
    }

    Map<String, String> agentSettings(String cluster) {
        Map<String, String> settings = login("peer.", User.TWINLOG.login(), secret(User.TWINLOG.login()));
        settings.putAll(mutual("witness.", cluster, WITNESS));
        return settings;
    }

    Map<String, String> witnessSettings() {
        return mutual("", WITNESS, CLUSTERS);
    }

    void admitUsers(Cluster cluster) {
        admit(cluster, cluster.name().equals(EAST));
    }

    /** For a standby that was installed again. The application's login comes from the writer. */
    public void admitStaff(Cluster cluster) {
        admit(cluster, false);
    }

    /** Creates the users and their ACLs, and waits until every broker has them. */
    private void admit(Cluster cluster, boolean withApplication) {
        List<User> users = Stream.of(User.values())
                .filter(user -> user != User.APPLICATION || withApplication)
                .toList();
        var grants = users.stream().flatMap(user -> user.grants().stream()).toList();
        try (Admin admin = superUser(cluster)) {
            await(admin.alterUserScramCredentials(users.stream()
                            .map(user -> credential(user.login(), secret(user.login())))
                            .toList())
                    .all());
            await(admin.createAcls(grants).all());
        }
        for (Node broker : cluster.brokers()) {
            try (Admin admin = superUser(broker)) {
                Await.until(
                        Duration.ofMinutes(1),
                        () -> await(admin.describeAcls(AclBindingFilter.ANY).values())
                                .containsAll(grants),
                        () -> broker.name() + " did not learn its ACLs; see " + broker.output() + ".");
            }
        }
    }

    private Admin superUser(Node broker) {
        Map<String, Object> settings = new HashMap<>(SettingsFile.read(superUserFile(broker.cluster())));
        settings.put("bootstrap.servers", broker.address(Node.INTERNAL));
        return Admin.create(settings);
    }

    private Path superUserFile(String cluster) {
        return dir.resolve(cluster + "-super-user.properties");
    }

    private Map<String, String> superUserSettings(String cluster) {
        Map<String, String> settings = mutual("", cluster, cluster);
        settings.put("security.protocol", "SSL");
        return settings;
    }

    private Map<String, String> mutual(String prefix, String key, String trustStore) {
        Map<String, String> settings = new TreeMap<>(certificates().presenting(prefix, key));
        settings.putAll(certificates().trusting(prefix, trustStore));
        return settings;
    }

    private String secret(String name) {
        return Objects.requireNonNull(secrets().get(name));
    }

    private static <T> T await(KafkaFuture<T> future) {
        return Futures.await(future.toCompletionStage().toCompletableFuture());
    }
}
