package io.twinlog.groups;

import static io.twinlog.groups.Clients.soon;
import static io.twinlog.lab.sandbox.Sandbox.EAST;
import static io.twinlog.lab.sandbox.Sandbox.WEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.Brokers;
import io.twinlog.core.link.LinkMode;
import io.twinlog.lab.sandbox.Node;
import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.ListTopicsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TransactionAbortableException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Records cross while the transaction log does not. Staged by holding the threads of the broker that leads its shadow. */
@SuppressWarnings("try")
class UncrossedAddingIT {
    private static final TopicPartition PAY = new TopicPartition("pay", 0);
    private static final TopicPartition FEES = new TopicPartition("fees", 0);
    private static final String TAP = "io.twinlog.agent.mirror.copy.Tap";
    private static final String UNANSWERED = "u".repeat(1000);

    @Test
    @Timeout(400)
    void suchAWriteIsNotAnsweredAndAFailoverMakesItsProducerAbort(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir)
            throws Exception {
        SandboxOptions options = new SandboxOptions()
                .mode(LinkMode.SYNC)
                .brokers(2)
                .internalPartitions(1)
                .jvmOption(Breakpoint.OPTION)
                .setting("auto.leader.rebalance.enable", "false");
        try (Sandbox sandbox = Sandbox.up(dir, options);
                var busy = Clients.following(sandbox).producer("transactional.id", "busy");
                var fresh = Clients.following(sandbox).producer("transactional.id", "fresh");
                var late = Clients.following(sandbox).producer("transactional.id", "late");
                var kept = Clients.following(sandbox).producer("transactional.id", "kept")) {
            Clients west = Clients.direct(sandbox, WEST);
            List<KafkaProducer<String, String>> producers = List.of(busy, fresh, late);
            Node records = sandbox.west().brokers().get(0);
            Node transactions = sandbox.west().brokers().get(1);
            createTopics(sandbox);
            sandbox.twinlog(EAST, "link", "alter", "--keep-transactions", "kept");
            kept.initTransactions();
            producers.forEach(KafkaProducer::initTransactions);
            west.elect(PAY, records, transactions);
            west.elect(FEES, records, transactions);
            west.elect(transactionsShadow(west), transactions, records);
            begin(busy, "committed").get();
            begin(late, FEES, "late").get();
            begin(kept, FEES, "kept").get();
            soon().until(() ->
                    sandbox.twinlog(WEST, "status").path("protection").asText().equals("zero-loss"));

            Breakpoint markers = new Breakpoint(sandbox, records, TAP, "take");
            busy.commitTransaction();
            List<Future<?>> writes;
            Future<?> held;
            // The record that the commit is complete does not cross either, so its marker is sent again.
            try (Breakpoint shadow = new Breakpoint(sandbox, transactions, TAP, "take")) {
                markers.close();
                writes = List.of(
                        begin(busy, UNANSWERED),
                        begin(fresh, UNANSWERED),
                        late.send(new ProducerRecord<>(PAY.topic(), UNANSWERED)));
                held = kept.send(new ProducerRecord<>(PAY.topic(), "kept"));
                soon().until(() -> west.size(PAY) > 3L * UNANSWERED.length());
                // Too late for that record to wait for its adding.
                sandbox.twinlog(EAST, "link", "alter", "--keep-transactions", "kept|late");
                soon().during(Duration.ofSeconds(1)).until(() -> writes.stream().noneMatch(Future::isDone));
                sandbox.kill(EAST);

                var report = sandbox.twinlog(WEST, "failover");

                assertThat(report.path("lossless").asBoolean()).isTrue();
            }
            writes.forEach(
                    write -> assertThatThrownBy(write::get).hasCauseInstanceOf(TransactionAbortableException.class));
            held.get();
            kept.commitTransaction();
            for (var producer : producers) {
                producer.abortTransaction();
                begin(producer, "again");
                producer.commitTransaction();
            }
            soon().untilAsserted(() -> assertThat(west.readAll(PAY.topic()))
                    .extracting(ConsumerRecord::value)
                    .containsExactly("committed", "kept", "again", "again", "again"));
            soon().untilAsserted(() -> assertThat(west.readAll(FEES.topic()))
                    .extracting(ConsumerRecord::value)
                    .containsExactly("kept"));
            soon().untilAsserted(() -> assertThat(
                            sandbox.twinlog(WEST, "history").findValues("report"))
                    .anyMatch(report -> report.path("aborted_transactions").size() == 3));
            assertThat(sandbox.twinlog(WEST, "history").findValuesAsText("kind"))
                    .doesNotContain("hanging");
        }
    }

    private static void createTopics(Sandbox sandbox) {
        sandbox.twinlog(EAST, "link", "alter", "--degrade-after", "never");
        Clients.direct(sandbox, EAST)
                .admin(admin -> admin.createTopics(List.of(
                                new NewTopic(FEES.topic(), 1, (short) 2), new NewTopic(PAY.topic(), 1, (short) 2)))
                        .all());
        List.of(EAST, WEST).forEach(cluster -> Brokers.awaitTopic(sandbox, cluster, PAY.topic()));
    }

    private static TopicPartition transactionsShadow(Clients west) {
        return west
                .admin(admin -> admin.listTopics(new ListTopicsOptions().listInternal(true))
                        .names())
                .stream()
                .filter(name -> name.endsWith(".transactions"))
                .map(name -> new TopicPartition(name, 0))
                .findAny()
                .orElseThrow();
    }

    private static Future<?> begin(KafkaProducer<String, String> producer, String value) {
        return begin(producer, PAY, value);
    }

    private static Future<?> begin(KafkaProducer<String, String> producer, TopicPartition to, String value) {
        producer.beginTransaction();
        return producer.send(new ProducerRecord<>(to.topic(), value));
    }
}
