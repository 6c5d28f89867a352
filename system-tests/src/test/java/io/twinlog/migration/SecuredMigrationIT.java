package io.twinlog.migration;

import static io.twinlog.migration.Stock.acl;
import static io.twinlog.migration.Stock.eventually;
import static io.twinlog.migration.Stock.send;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.twinlog.client.SettingsFile;
import io.twinlog.core.link.LinkMode;
import io.twinlog.lab.sandbox.Node;
import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import io.twinlog.lab.sandbox.Security;
import io.twinlog.lab.sandbox.User;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.errors.GroupAuthorizationException;
import org.apache.kafka.common.errors.NotLeaderOrFollowerException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** One migration from Kafka 3.9, over TLS and SCRAM, with the permissions that the manual lists. */
@Timeout(400)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class SecuredMigrationIT {
    private static final String SECRET = "the-movers-secret";
    private static final OffsetAndMetadata BOOKMARK = new OffsetAndMetadata(2, Optional.of(0), "bookmark");

    private static Sandbox sandbox;
    private static OldCluster source;
    private static Stock old;
    private static Stock west;
    private static Migrate migrate;
    private static TopicPartition ledger;
    private static TopicPartition staying;

    @BeforeAll
    static void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) {
        sandbox = Sandbox.up(
                dir,
                new SandboxOptions()
                        .brokers(1)
                        .combined()
                        .secured()
                        .withoutLink()
                        .mode(LinkMode.SYNC));
        var release = OldCluster.Release.KRAFT_3_9;
        source = new OldCluster(sandbox, release, 1, OldCluster.secured(release, sandbox.security()));
        old = source.admin;
        migrate = new Migrate(sandbox);
        Map<String, Object> superUser = new HashMap<>(SettingsFile.read(
                sandbox.security().settingsFile(User.OPERATOR).resolveSibling("west-super-user.properties")));
        superUser.put("bootstrap.servers", broker().address(Node.INTERNAL));
        west = new Stock(superUser);
        west.create("own", Map.of(), broker().id());
        west.addAcls("ALLOW ANONYMOUS WRITE TRANSACTIONAL_ID *");

        old.ask(admin -> admin.alterUserScramCredentials(List.of(Security.credential("mover", SECRET)))
                .all());
        old.addAcls(
                "ALLOW mover DESCRIBE CLUSTER kafka-cluster",
                "ALLOW mover READ TOPIC *",
                "ALLOW mover DESCRIBE_CONFIGS TOPIC *",
                "ALLOW mover DESCRIBE GROUP *",
                "ALLOW ANONYMOUS ALL TOPIC *",
                "ALLOW ANONYMOUS READ GROUP *",
                "ALLOW ANONYMOUS WRITE TRANSACTIONAL_ID *",
                "ALLOW leaver READ TOPIC ledger",
                "DENY * DELETE TOPIC ledger");
        ledger = old.create(
                "ledger", Map.of("max.message.bytes", "500000", "message.downconversion.enable", "false"), 1);
        staying = old.create("staying", Map.of(), 1);
        old.write(ledger, "a=1", "b=2");
        old.commit("reader", ledger, BOOKMARK);
        old.commit("retired", ledger, BOOKMARK);
    }

    @AfterAll
    static void stop() {
        sandbox.close();
    }

    private static Node broker() {
        return sandbox.west().brokers().get(0);
    }

    private static JsonNode begin(String... more) {
        return migrate.run(Stream.concat(
                        Stream.of(
                                "start",
                                "--source",
                                source.far(),
                                "--exclude-topics=staying",
                                "--exclude-principals=mover"),
                        Stream.of(more))
                .toArray(String[]::new));
    }

    @Test
    @Order(1)
    void itSaysBeforehandWhatWillNotCross() {
        assertThat(migrate.refusal("start", "--source", source.far())).contains("Could not authenticate");
        OldCluster.append(
                Path.of(broker().dir(), "twinlog.properties"),
                sandbox.security().login("source.", "mover", SECRET));

        JsonNode preview = begin("--dry-run");

        assertThat(preview.path("notices").toString())
                .contains(
                        "no way back",
                        "Nothing is promised",
                        "SCRAM secrets",
                        "mover",
                        "message.downconversion.enable");
        assertThat(preview.path("records").asInt()).isEqualTo(2);
        assertThat(migrate.refusal("status")).contains("has no migration");
        assertThat(west.topics()).containsExactly("own");
    }

    @Test
    @Order(2)
    void topicsSettingsAclsAndOffsetsFollowTheSourceAndNobodyElse() {
        begin();
        eventually().until(() -> west.committed("retired").equals(Map.of(ledger, BOOKMARK)));
        assertThat(west.acls()).contains(acl("ALLOW leaver READ TOPIC ledger"));

        old.configure("ledger", "retention.ms", "777000000");
        old.ask(admin -> admin.createPartitions(Map.of("ledger", NewPartitions.increaseTo(2)))
                .all());
        old.ask(admin -> admin.deleteAcls(
                        List.of(acl("ALLOW leaver READ TOPIC ledger").toFilter()))
                .all());
        old.ask(admin -> admin.deleteConsumerGroups(List.of("retired")).all());
        TopicPartition later = old.create("later", Map.of(), 1);
        old.write(later, "c=3");

        eventually().untilAsserted(() -> {
            assertThat(west.settingsOf("ledger")).containsEntry("retention.ms", "777000000");
            assertThat(west.describe(new TopicPartition("ledger", 1))).isNotNull();
            assertThat(west.committed("retired")).isEmpty();
            assertThat(west.topics()).containsExactlyInAnyOrder("own", "ledger", "later");
            // The source's wildcards must not reach this cluster's own topics and groups.
            assertThat(west.acls())
                    .contains(
                            acl("ALLOW ANONYMOUS ALL TOPIC later"),
                            acl("DENY * DELETE TOPIC ledger"),
                            acl("ALLOW ANONYMOUS READ GROUP reader"))
                    .doesNotContain(
                            acl("ALLOW ANONYMOUS READ GROUP *"),
                            acl("ALLOW ANONYMOUS ALL TOPIC *"),
                            acl("ALLOW leaver READ TOPIC ledger"))
                    .noneMatch(acl -> acl.entry().principal().equals("User:mover"));
            assertThat(west.read(later)).containsExactly("0:c=3");
        });
        try (var early = west.producer(Map.of("enable.idempotence", false, "retries", 0))) {
            assertThatThrownBy(() -> send(early, ledger, "early=1")).isInstanceOf(NotLeaderOrFollowerException.class);
        }
        assertThatThrownBy(() -> west.configure("ledger", "retention.ms", "1"))
                .hasMessageContaining("a migration is copying it");
        assertThatThrownBy(() ->
                        west.ask(admin -> admin.deleteTopics(List.of("later")).all()))
                .hasMessageContaining("a migration");
        assertThatThrownBy(() -> sandbox.createLink(Sandbox.LINK, Sandbox.WEST))
                .hasMessageContaining("A migration is still copying");
    }

    @Test
    @Order(3)
    void aLoginThatMayOnlyReadCannotFence() {
        Set<AclBinding> acls = old.acls();

        assertThat(migrate.refusal("cutover")).contains("The source refuses", "--producers-stopped");

        assertThat(old.acls()).isEqualTo(acls);
        old.addAcls("ALLOW mover ALTER CLUSTER kafka-cluster", "ALLOW mover ALTER_CONFIGS TOPIC *");
    }

    @Test
    @Order(4)
    void aTimeoutAndAnAbortEachPutTheSourceBack() {
        Set<AclBinding> acls = new HashSet<>(old.acls());
        var settings = List.of(old.settingsOf("ledger"), old.settingsOf("later"));
        try (var slow = source.application().transactor("slow")) {
            send(slow, ledger, "slow=1");
            assertThat(migrate.refusal("cutover"))
                    .contains("No coordinator of the source lists", "offset 2 of ledger-0");
            old.addAcls("ALLOW mover WRITE TRANSACTIONAL_ID *");
            acls.add(acl("ALLOW mover WRITE TRANSACTIONAL_ID *"));

            assertThat(migrate.refusal("cutover", "--transaction-wait=10m", "--timeout=15s"))
                    .contains("slow are open");
            assertThat(old.acls()).isEqualTo(acls);
            send(slow, ledger, "slow=2");

            var cutover = migrate.inBackground("cutover", "--transaction-wait=10m");
            migrate.awaitState("draining");
            assertThatThrownBy(() -> source.application().write(ledger, "fenced=1"))
                    .isInstanceOf(TopicAuthorizationException.class);
            migrate.run("abort");
            assertThat(cutover.join().exitCode()).isEqualTo(1);
            send(slow, ledger, "slow=3");

            begin();
            cutover = migrate.inBackground("cutover", "--transaction-wait=10m");
            migrate.awaitState("draining");
            sandbox.cut(Sandbox.WEST, Sandbox.EAST);
            assertThat(migrate.run("abort", "--source-gone").path("problems").toString())
                    .contains("may still be fenced");
            assertThat(cutover.join().exitCode()).isEqualTo(1);
            // The driver would go on trying for as long as it runs.
            sandbox.kill(Sandbox.WEST);
            sandbox.heal(Sandbox.WEST);
            sandbox.start(Sandbox.WEST);
            assertThat(old.acls()).isNotEqualTo(acls);
            migrate.run("abort");
            slow.commitTransaction();
        }
        assertThat(old.acls()).isEqualTo(acls);
        assertThat(List.of(old.settingsOf("ledger"), old.settingsOf("later"))).isEqualTo(settings);
        assertThat(west.topics()).containsExactly("own");
        assertThat(west.acls())
                .filteredOn(acl -> acl.entry().principal().equals("User:ANONYMOUS"))
                .containsExactly(acl("ALLOW ANONYMOUS WRITE TRANSACTIONAL_ID *"));
    }

    @Test
    @Order(5)
    void theCutoverEndsTransactionsWholeAndLeavesOneWriter() throws Exception {
        begin();
        Stock application = source.application();
        var early = west.transactor("early");
        var waiting = early.send(new ProducerRecord<>("later", "early", "1"));
        var abandoned = application.transactor("abandoned");
        JsonNode report;
        try (var ending = application.transactor("ending")) {
            send(ending, ledger, "ending=1");
            send(ending, staying, "ending=2");
            send(abandoned, ledger, "abandoned=1");
            var cutover = migrate.inBackground("cutover", "--transaction-wait=20s");
            migrate.awaitState("draining");
            ending.sendOffsetsToTransaction(Map.of(ledger, new OffsetAndMetadata(5)), groupWithoutMembers(application));
            ending.commitTransaction();
            report = cutover.join().orThrow().json();
        } finally {
            abandoned.close(Duration.ZERO);
        }

        assertThat(report.path("aborted_transactions").toString()).isEqualTo("[\"abandoned\"]");
        assertThat(Migrate.cuts(report)).hasSize(3).containsEntry(ledger, old.end(ledger));
        assertThat(Stock.bytes(Path.of(broker().logDir()), ledger)).isEqualTo(Stock.bytes(source.logDir(1), ledger));
        assertThat(west.read(ledger))
                .containsExactly("0:a=1", "1:b=2", "2:slow=1", "3:slow=2", "4:slow=3", "6:ending=1");
        assertThat(west.producers(ledger)).isEqualTo(old.producers(ledger)).hasSize(4);
        assertThat(waiting.get().offset()).isEqualTo(1);
        early.commitTransaction();
        early.close();
        assertThat(old.read(staying)).containsExactly("0:ending=2");
        assertThat(west.committed("reader").get(ledger).offset()).isEqualTo(5);
        assertThat(west.settingsOf("ledger")).containsEntry("max.message.bytes", "500000");

        assertThatThrownBy(() -> application.write(ledger, "k")).isInstanceOf(TopicAuthorizationException.class);
        assertThatThrownBy(() -> old.write(ledger, "k")).isInstanceOf(RecordTooLargeException.class);
        assertThatThrownBy(() -> application.commit("reader", ledger, BOOKMARK))
                .isInstanceOf(GroupAuthorizationException.class);
        application.write(staying, "still=1");
        try (var moved = west.transactor("ending")) {
            assertThat(send(moved, ledger, "moved=1")).isEqualTo(old.end(ledger));
            moved.commitTransaction();
        }
        assertThat(migrate.refusal("abort")).contains("no way back");
        assertThat(Files.readString(broker().output())).doesNotContain(SECRET);
    }

    private static ConsumerGroupMetadata groupWithoutMembers(Stock cluster) {
        try (var consumer = cluster.consumer(Map.of("group.id", "reader"))) {
            return consumer.groupMetadata();
        }
    }

    @Test
    @Order(6)
    void aSecondMigrationDoesNotCopyTheFenceOfTheFirst() {
        assertThat(migrate.refusal("start", "--source", source.far())).contains("This cluster has its own topic");
        assertThat(migrate.refusal("start", "--source", source.far(), "--topics=staying"))
                .contains("User:mover", "own transactional IDs");
        migrate.run("start", "--source", source.far(), "--topics=staying", "--exclude-principals=mover");
        migrate.run("cutover");

        assertThat(west.read(staying)).isEqualTo(old.read(staying)).hasSize(2);
        assertThat(west.committed("reader")).containsKey(ledger);
        assertThat(west.acls())
                .filteredOn(acl -> acl.entry().permissionType() == AclPermissionType.DENY)
                .containsExactly(acl("DENY * DELETE TOPIC ledger"));
    }

    @Test
    @Order(7)
    void theTopicsThenJoinAnOrdinaryLink() {
        sandbox.createLink(Sandbox.LINK, Sandbox.WEST);
        sandbox.awaitProtected(Sandbox.EAST);
        west.write(ledger, "linked=1");

        JsonNode flip = sandbox.twinlog(Sandbox.EAST, "switchover");

        assertThat(Migrate.cuts(flip)).containsEntry(ledger, old.end(ledger) + 3);
        sandbox.awaitPromotable(Sandbox.WEST);
        sandbox.twinlog(Sandbox.EAST, "verify");
    }
}
