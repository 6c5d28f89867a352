package io.twinlog.links;

import static io.twinlog.lab.sandbox.Sandbox.EAST;
import static io.twinlog.lab.sandbox.Sandbox.WEST;
import static io.twinlog.links.Side.eventually;
import static org.apache.kafka.common.acl.AclPermissionType.ALLOW;
import static org.apache.kafka.common.acl.AclPermissionType.DENY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import io.twinlog.lab.sandbox.Security;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.clients.admin.UserScramCredentialDeletion;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.errors.SaslAuthenticationException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** No revocation is undone, and no grant grows, on a secured pair whose link covers {@code .*-prod}. */
@Timeout(240)
@ExtendWith(InOrder.class)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class PermissionsIT {
    private static final List<String> BOTH = List.of(EAST, WEST);
    private static final Map<String, Admin> ROOT = new HashMap<>();

    private static Sandbox sandbox;

    @BeforeAll
    static void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws Exception {
        sandbox = Sandbox.up(
                dir,
                SandboxOptions.asynchronous()
                        .brokers(1)
                        .internalPartitions(1)
                        .secured()
                        .withoutLink());
        for (String cluster : BOTH) {
            ROOT.put(cluster, sandbox.security().superUser(sandbox.cluster(cluster)));
            setPassword(cluster, "leaver", "secret");
            setPassword(cluster, "stayer", cluster);
            add(cluster, acl("leaver", ALLOW, "pay-prod"));
        }
        setPassword(WEST, "leftover", "secret");
        create(EAST, "pay-prod", "pii-prod");
        sandbox.link("--topics=.*-prod", "--groups=.*-prod");
    }

    @AfterAll
    static void stop() {
        ROOT.values().forEach(Admin::close);
        sandbox.close();
    }

    @Test
    @Order(1)
    void aUserThatBothHadGetsTheWritersPassword() {
        eventually(() -> assertThat(logsIn(WEST, "stayer", EAST)).isTrue());
        assertThat(logsIn(WEST, "stayer", WEST)).isFalse();
        assertThat(logsIn(EAST, "stayer", EAST)).isTrue();
    }

    @Test
    @Order(1)
    void aUserThatOnlyTheStandbyHadIsNamed() throws Exception {
        eventually(() -> assertThat(problem(WEST, "access-differs")).contains("leftover"));
        deleteUser(WEST, "leftover");
        eventually(() -> assertThat(problem(WEST, "access-differs")).isEmpty());
    }

    @Test
    @Order(1)
    void theStandbyHasAPasswordOnceItIsAcknowledged() throws Exception {
        for (int user = 0; user < 10; user++) {
            setPassword(EAST, "new" + user, "secret");
            assertThat(users(WEST)).contains("new" + user);
        }
    }

    @Test
    @Order(2)
    void denialsCrossAndAWildcardOpensOnlyLinkedTopics() throws Exception {
        setPassword(EAST, "reader", "secret");
        add(EAST, acl("reader", ALLOW, "*"), acl("reader", DENY, "pii-*"));
        eventually(() -> assertThat(sees(WEST, "pay-prod")).isTrue());
        create(WEST, "made-later");
        create(EAST, "easts-own");
        eventually(() -> assertThat(ROOT.get(WEST).listTopics().names().get()).contains("made-later", "pii-prod"));

        assertThat(sees(WEST, "pii-prod")).isFalse();
        assertThat(sees(WEST, "made-later")).isFalse();
        eventually(() -> assertThat(sees(EAST, "easts-own")).isTrue());
        sandbox.kill(WEST);
        sandbox.start(WEST);
        assertThat(sees(WEST, "pay-prod")).isTrue();
        assertThat(sees(WEST, "made-later")).isFalse();
    }

    @Test
    @Order(3)
    void theStandbyRevokesAtOnceAndGrantsOnlyWhatIsItsOwn() throws Exception {
        AclBinding grant = acl("stayer", ALLOW, "pay-prod");
        assertThatThrownBy(() -> add(WEST, grant)).hasCauseInstanceOf(PolicyViolationException.class);
        assertThatThrownBy(() -> setPassword(WEST, "stayer", "mine"))
                .hasCauseInstanceOf(PolicyViolationException.class);
        assertThatThrownBy(() -> remove(WEST, acl("reader", DENY, "pii-*")))
                .hasCauseInstanceOf(PolicyViolationException.class);
        add(WEST, acl("stayer", ALLOW, "made-later"), acl("monitor", ALLOW, "pay-prod"));
        add(EAST, grant);
        eventually(() -> assertThat(acls(WEST)).contains(grant));

        sandbox.isolate(WEST);
        assertThatThrownBy(() -> remove(WEST, grant)).hasCauseInstanceOf(PolicyViolationException.class);
        AclBinding denial = acl("stayer", DENY, "pay-prod");
        add(WEST, denial);
        eventually(() -> assertThat(pending(WEST)).contains("User:stayer"));
        sandbox.heal(WEST);

        eventually(() -> assertThat(acls(EAST)).contains(grant, denial));
        eventually(() -> assertThat(pending(WEST)).isEmpty());
        assertThat(acls(WEST)).contains(denial);
        remove(EAST, denial);
        eventually(() -> assertThat(acls(WEST)).doesNotContain(denial));
    }

    @Test
    @Order(4)
    void aUserThatBothHadStaysDeletedThroughASwitchover() throws Exception {
        sandbox.awaitPromotable(WEST);
        deleteUser(EAST, "leaver");
        remove(EAST, acl("leaver", ALLOW, "pay-prod"));
        var flip = CompletableFuture.runAsync(() -> sandbox.twinlog(WEST, "switchover"));
        List<AclBinding> acknowledged = grantUntilRefused();
        assertThat(acknowledged).isNotEmpty();
        flip.get();
        assertThat(acls(WEST)).containsAll(acknowledged);
        awaitCrossing(WEST);

        for (String cluster : BOTH) {
            assertThat(logsIn(cluster, "leaver", "secret")).isFalse();
            assertThat(acls(cluster)).doesNotContain(acl("leaver", ALLOW, "pay-prod"));
        }
    }

    @Test
    @Order(5)
    void revocationsOnBothSidesOfAFailoverHold() throws Exception {
        setPassword(WEST, "ann", "leaked");
        setPassword(WEST, "ben", "leaked");
        awaitCrossing(WEST);
        sandbox.awaitPromotable(EAST);
        sandbox.isolate(WEST);
        sandbox.twinlog(EAST, "failover");

        deleteUser(WEST, "ann");
        setPassword(EAST, "ann", "set-unaware");
        deleteUser(EAST, "ben");
        eventually(() -> assertThat(pending(EAST)).contains("ben"));
        sandbox.heal(WEST);
        sandbox.twinlog(WEST, "rejoin");
        awaitCrossing(EAST);

        for (String cluster : BOTH) {
            eventually(() -> assertThat(users(cluster)).contains("stayer").doesNotContain("ann", "ben"));
        }
    }

    @Test
    @Order(6)
    void aRegionThatIsRestoredBringsNoUserBack() throws Exception {
        setPassword(EAST, "fired", "secret");
        eventually(() -> assertThat(users(WEST)).contains("fired"));
        sandbox.backup(WEST);
        deleteUser(EAST, "fired");
        awaitCrossing(EAST);
        sandbox.isolate(WEST);
        sandbox.restore(WEST);
        sandbox.start(WEST);
        eventually(() -> assertThat(users(WEST)).contains("fired"));

        sandbox.heal(WEST);

        eventually(() -> assertThat(users(WEST)).doesNotContain("fired"));
        assertThat(users(EAST)).doesNotContain("fired");
    }

    @Test
    @Order(7)
    void withLinksBothWaysEitherWriterChangesAndRevokes() throws Exception {
        sandbox.createLink("back", WEST, "--topics=.*-back", "--groups=.*-back");
        setPassword(WEST, "dave", "leaked");
        eventually(() -> assertThat(logsIn(EAST, "dave", "leaked")).isTrue());

        setPassword(EAST, "dave", "fresh");
        eventually(() -> assertThat(logsIn(WEST, "dave", "fresh")).isTrue());
        awaitCrossing(WEST);
        assertThat(logsIn(EAST, "dave", "leaked")).isFalse();
        String east = sandbox.twinlog(EAST, "permissions").path("cluster_id").asText();
        for (String cluster : BOTH) {
            assertThat(sandbox.twinlog(cluster, "permissions").path("permissions"))
                    .filteredOn(entry -> entry.path("key").path(0).asText().equals("dave"))
                    .map(entry -> entry.path("owner").asText())
                    .containsExactly(east);
        }
        deleteUser(EAST, "dave");
        awaitCrossing(EAST);
        awaitCrossing(WEST);

        for (String cluster : BOTH) {
            assertThat(users(cluster)).doesNotContain("dave");
        }
    }

    @Test
    @Order(8)
    void oneMoreAclStoresOneMoreNote() throws Exception {
        add(
                EAST,
                IntStream.range(0, 6_000)
                        .mapToObj(user -> acl("user" + user, ALLOW, "pay-prod"))
                        .toArray(AclBinding[]::new));
        awaitCrossing(EAST);
        assertThat(acls(WEST)).hasSizeGreaterThan(6_000);
        long before = notesStored(WEST);

        awaitCrossing(EAST);

        assertThat(notesStored(WEST) - before).isEqualTo(1);
    }

    private static long notesStored(String cluster) throws IOException {
        try (Stream<String> lines =
                Files.lines(sandbox.cluster(cluster).controllers().get(0).output())) {
            return lines.filter(line -> line.matches(".*Replayed ConfigRecord.*2147483646.*"))
                    .count();
        }
    }

    /** A grant is the last of a merge, so all that was done before it has crossed with it. */
    private static void awaitCrossing(String from) throws Exception {
        AclBinding marker = acl("marker" + System.nanoTime(), ALLOW, "*");
        add(from, marker);
        eventually(() -> assertThat(acls(Sandbox.other(from))).contains(marker));
    }

    private static List<AclBinding> grantUntilRefused() throws Exception {
        List<AclBinding> acknowledged = new ArrayList<>();
        while (true) {
            AclBinding next = acl("racer" + acknowledged.size(), ALLOW, "pay-prod");
            try {
                add(EAST, next);
            } catch (ExecutionException e) {
                assertThat(e).hasCauseInstanceOf(PolicyViolationException.class);
                return acknowledged;
            }
            acknowledged.add(next);
        }
    }

    private static String pending(String cluster) {
        return problem(cluster, "revocation-pending");
    }

    private static String problem(String cluster, String code) {
        StringBuilder texts = new StringBuilder();
        sandbox.run(cluster, "status", "--link=main").json().path("problems").forEach(problem -> {
            if (problem.path("code").asText().equals(code)) {
                texts.append(problem.path("text").asText());
            }
        });
        return texts.toString();
    }

    /** A name that ends in a star is a prefix. */
    private static AclBinding acl(String user, AclPermissionType permission, String topic) {
        ResourcePattern pattern = topic.matches(".+\\*")
                ? new ResourcePattern(ResourceType.TOPIC, topic.replace("*", ""), PatternType.PREFIXED)
                : new ResourcePattern(ResourceType.TOPIC, topic, PatternType.LITERAL);
        return new AclBinding(pattern, new AccessControlEntry("User:" + user, "*", AclOperation.ALL, permission));
    }

    private static void add(String cluster, AclBinding... acls) throws Exception {
        ROOT.get(cluster).createAcls(List.of(acls)).all().get();
    }

    private static void remove(String cluster, AclBinding acl) throws Exception {
        ROOT.get(cluster).deleteAcls(List.of(acl.toFilter())).all().get();
    }

    private static Collection<AclBinding> acls(String cluster) throws Exception {
        return ROOT.get(cluster).describeAcls(AclBindingFilter.ANY).values().get();
    }

    private static void create(String cluster, String... topics) throws Exception {
        ROOT.get(cluster)
                .createTopics(Stream.of(topics)
                        .map(name -> new NewTopic(name, 1, (short) 1))
                        .toList())
                .all()
                .get();
    }

    private static void setPassword(String cluster, String user, String password) throws Exception {
        ROOT.get(cluster)
                .alterUserScramCredentials(List.of(Security.credential(user, password)))
                .all()
                .get();
    }

    private static void deleteUser(String cluster, String user) throws Exception {
        ROOT.get(cluster)
                .alterUserScramCredentials(List.of(new UserScramCredentialDeletion(user, ScramMechanism.SCRAM_SHA_512)))
                .all()
                .get();
    }

    private static Collection<String> users(String cluster) throws Exception {
        return ROOT.get(cluster).describeUserScramCredentials().users().get();
    }

    private static Admin as(String cluster, String user, String password) {
        Map<String, Object> settings = new HashMap<>(sandbox.security().login("", user, password));
        settings.put("bootstrap.servers", sandbox.cluster(cluster).direct());
        return Admin.create(settings);
    }

    private static boolean logsIn(String cluster, String user, String password) {
        try (Admin admin = as(cluster, user, password)) {
            admin.listTopics().names().get();
            return true;
        } catch (ExecutionException | InterruptedException e) {
            assertThat(e).hasCauseInstanceOf(SaslAuthenticationException.class);
            return false;
        }
    }

    private static boolean sees(String cluster, String topic) throws InterruptedException {
        try (Admin admin = as(cluster, "reader", "secret")) {
            admin.describeTopics(List.of(topic)).allTopicNames().get();
            return true;
        } catch (ExecutionException e) {
            assertThat(e).hasCauseInstanceOf(TopicAuthorizationException.class);
            return false;
        }
    }
}
