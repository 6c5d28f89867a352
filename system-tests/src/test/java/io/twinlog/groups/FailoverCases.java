package io.twinlog.groups;

import static io.twinlog.groups.Clients.soon;
import static io.twinlog.groups.ConsumerPair.CUT;
import static io.twinlog.groups.ConsumerPair.JOBS;
import static io.twinlog.groups.ConsumerPair.ORDERS;
import static io.twinlog.groups.ConsumerPair.QUIET;
import static io.twinlog.groups.ConsumerPair.end;
import static io.twinlog.groups.ConsumerPair.poll;
import static io.twinlog.lab.sandbox.Sandbox.EAST;
import static io.twinlog.lab.sandbox.Sandbox.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.lab.sandbox.Sandbox;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;

/** What becomes of members at a failover. They run in {@link ConsumersIT}. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
abstract class FailoverCases {
    private static final List<String> PROTOCOLS = List.of("classic", "consumer");

    private final Map<String, KafkaConsumer<String, String>> paused = new HashMap<>();
    private final Map<String, KafkaConsumer<String, String>> restarted = new HashMap<>();
    private final ConsumerPair pair;
    private final Sandbox sandbox;
    private final Clients east;
    private final Clients west;
    private long failedOverMs;

    FailoverCases(ConsumerPair pair) {
        this.pair = pair;
        sandbox = pair.sandbox;
        east = pair.east;
        west = pair.west;
    }

    @Test
    @Order(1)
    void checkNamesTheGroupsThatKeepTheirOwnPositions() {
        for (String protocol : PROTOCOLS) {
            KafkaConsumer<String, String> consumer = pair.subscribed(
                    pair.following,
                    "group.id",
                    "app-paused-" + protocol,
                    "group.protocol",
                    protocol,
                    "auto.offset.reset",
                    "latest",
                    "max.poll.records",
                    "1");
            east.reset("app-paused-" + protocol, ORDERS, CUT - 1);
            poll(consumer, 1);
            consumer.commitSync(Map.of(ORDERS, new OffsetAndMetadata(CUT, Optional.of(pair.oldEpoch), "")));
            paused.put(protocol, consumer);
        }
        pair.neverCommitting.add(joined("app-forgetful", "classic", false));

        try (KafkaConsumer<String, String> assigning = east.consumer("group.id", "app-assigning")) {
            assigning.assign(List.of(ORDERS));
            soon().pollInterval(Duration.ofSeconds(1)).untilAsserted(() -> {
                assigning.commitSync(Map.of(ORDERS, new OffsetAndMetadata(1)));
                assertThat(sandbox.run(WEST, "check", "--link", Sandbox.LINK).stdout())
                        .contains(
                                "group_without_offset",
                                ": app-forgetful.",
                                "group_without_members",
                                ": app-assigning.");
            });
        }
    }

    @Test
    @Order(2)
    void membersThatDiedWithTheRegionHoldNoPartition() {
        for (String protocol : PROTOCOLS) {
            die(joined("app-dead-" + protocol, protocol, true));
            die(joined("app-static-" + protocol, protocol, true, "group.instance.id", "one"));
        }
        KafkaConsumer<String, String> uncommitted = joined("app-uncommitted", "classic", false);
        east.admin(admin -> admin.alterConsumerGroupOffsets(
                        "app-ahead", Map.of(ORDERS, new OffsetAndMetadata(CUT + 5, "next 20 done")))
                .all());
        east.reset("app-assigned", ORDERS, 90);
        west.awaitOffset("app-assigned", ORDERS, 90);
        // Each coordinator's records have crossed once a later one has.
        for (String group : east.groups().stream()
                .filter(name -> name.startsWith("app-") && !name.equals("app-queue"))
                .toList()) {
            follow(group);
        }
        sandbox.cut(EAST, WEST);
        PROTOCOLS.forEach(protocol ->
                restarted.put(protocol, joined("app-static-" + protocol, protocol, false, "group.instance.id", "one")));
        east.produce(ORDERS, 50);
        east.produce(JOBS, 50);
        for (KafkaConsumer<String, String> consumer : paused.values()) {
            poll(consumer, 1);
            consumer.pause(List.of(ORDERS));
        }
        pair.awaitJobs(east, pair.jobs.read().get(0));
        die(uncommitted);
        sandbox.kill(EAST);

        sandbox.twinlog(WEST, "failover", "--link", Sandbox.LINK);

        failedOverMs = System.currentTimeMillis();
        west.produce(QUIET, 5);
        west.produce(ORDERS, 100);
        for (String group : List.of("app-uncommitted", "app-dead-classic", "app-dead-consumer")) {
            KafkaConsumer<String, String> replacement = pair.subscribed(
                    pair.following,
                    "group.id",
                    group,
                    "group.protocol",
                    group.endsWith("consumer") ? "consumer" : "classic");
            // The dead member's session would last 45 s.
            soon().atMost(Duration.ofSeconds(20))
                    .until(() -> !replacement.poll(Duration.ofMillis(50)).isEmpty());
        }
    }

    @Test
    @Order(3)
    void aPausedConsumerSkipsNothingBehindItsOldBufferNorInAQuietPartition() {
        paused.forEach((protocol, consumer) -> {
            consumer.resume(consumer.paused());
            Set<String> fresh = new HashSet<>();
            soon().untilAsserted(() -> {
                for (int i = 0; i < 100; i++) {
                    consumer.poll(Duration.ofMillis(10)).forEach(record -> {
                        if (record.timestamp() >= failedOverMs) {
                            fresh.add(record.partition() + "@" + record.offset());
                        }
                    });
                }
                assertThat(fresh).as(protocol).hasSize(105);
            });
        });
    }

    @Test
    @Order(4)
    void aStaticMemberThatRestartedWithinTheLossIsNotFenced() {
        restarted
                .values()
                .forEach(consumer -> soon().until(() ->
                        !consumer.poll(Duration.ofMillis(50)).records(QUIET).isEmpty()));
    }

    @Test
    @Order(5)
    void aShareGroupThatReadLostRecordsSkipsNoNewOne() {
        int before = pair.jobs.read().size();
        long cut = end(west, JOBS);

        west.produce(JOBS, 100);

        soon().untilAsserted(() -> assertThat(
                        pair.jobs.read().stream().skip(before).toList())
                .containsAll(LongStream.range(cut, cut + 100).boxed().toList()));
    }

    /** Commits for another group of the same coordinator, and waits until that has crossed. */
    private void follow(String group) {
        TopicPartition coordinator = east.coordinatorOf(group);
        String later = IntStream.range(0, 1000)
                .mapToObj(i -> group + "-later-" + i)
                .filter(name -> east.coordinatorOf(name).equals(coordinator))
                .findFirst()
                .orElseThrow();
        east.reset(later, ORDERS, 1);
        west.awaitOffset(later, ORDERS, 1);
    }

    private KafkaConsumer<String, String> joined(String group, String protocol, boolean commits, String... more) {
        String[] settings = Stream.concat(Stream.of("group.id", group, "group.protocol", protocol), Stream.of(more))
                .toArray(String[]::new);
        KafkaConsumer<String, String> consumer = pair.subscribed(pair.following, settings);
        soon().until(() -> {
            consumer.poll(Duration.ofMillis(50));
            return !consumer.assignment().isEmpty();
        });
        if (commits) {
            consumer.commitSync(Map.of(ORDERS, new OffsetAndMetadata(CUT, Optional.of(pair.oldEpoch), "")));
        }
        return consumer;
    }

    /** Static members say that they will return, and the others say nothing. */
    private static void die(KafkaConsumer<String, String> consumer) {
        consumer.close(CloseOptions.groupMembershipOperation(CloseOptions.GroupMembershipOperation.REMAIN_IN_GROUP));
    }
}
