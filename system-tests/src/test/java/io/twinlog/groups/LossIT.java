package io.twinlog.groups;

import static io.twinlog.groups.Clients.soon;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** What status predicts bounds what each of twenty failovers really loses, with some partitions far behind others. */
class LossIT {
    private static final int FAILOVERS = 20;
    private static final long LINE_BYTES_PER_SECOND = 400_000;

    @Test
    void thePredictedLossBoundsTheRealOne(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) throws Exception {
        Random random = new Random(21);
        List<Long> excessMs = new ArrayList<>();
        try (Sandbox sandbox =
                Sandbox.up(folder, SandboxOptions.asynchronous().brokers(1).rttMs(20))) {
            Clients.direct(sandbox, Sandbox.EAST)
                    .admin(admin -> admin.createTopics(AcknowledgedWrites.TOPICS.stream()
                                    .map(name -> new NewTopic(name, AcknowledgedWrites.PARTITIONS, (short) 1))
                                    .toList())
                            .all());
            // Longer than any commit, so that no clamp to the cut hides one that came too early.
            Clients.direct(sandbox, Sandbox.EAST).produce(AcknowledgedWrites.INPUT, 2000);
            soon().until(() -> {
                JsonNode status = sandbox.twinlog(Sandbox.WEST, "status");
                return status.path("topics").asInt() == AcknowledgedWrites.TOPICS.size()
                        && status.at("/figures/unprotected_topics").asInt(-1) == 0;
            });
            for (int round = 0; round < FAILOVERS; round++) {
                excessMs.add(failOver(sandbox, round, random));
            }
        }
        assertThat(excessMs.stream().sorted().toList().get(FAILOVERS / 2))
                .as("the median excess, since a bound that is always huge would pass the rest")
                .isLessThan(2000);
    }

    /** Returns by how much the window began before the first write that was lost. */
    private long failOver(Sandbox sandbox, int round, Random random) throws Exception {
        String writer = round % 2 == 0 ? Sandbox.EAST : Sandbox.WEST;
        String standby = Sandbox.other(writer);
        AcknowledgedWrites load = new AcknowledgedWrites(Clients.direct(sandbox, writer), round);
        Clients survivor = Clients.direct(sandbox, standby);
        soon().until(() -> survivor.offset(load.group(), AcknowledgedWrites.INPUT) > 0);
        sandbox.slow(writer, standby, LINE_BYTES_PER_SECOND);
        load.burst(random.nextInt(AcknowledgedWrites.PARTITIONS), 8 + random.nextInt(24));
        Thread.sleep(random.nextInt(700));
        long askedMs = System.currentTimeMillis();
        JsonNode predicted = sandbox.twinlog(standby, "status").path("loss_ms");
        assertThat(predicted.isNumber()).as("the loss is known").isTrue();

        // A frozen writer stops at once. An isolated one acknowledges until its lease ends.
        boolean frozen = random.nextBoolean();
        sandbox.isolate(writer);
        if (frozen) {
            sandbox.pause(writer);
        }
        JsonNode window = sandbox.twinlog(standby, "failover").path("loss_window");
        List<AcknowledgedWrites.Write> acknowledged = load.stop();
        sandbox.resume(writer);
        sandbox.heal(writer);
        sandbox.heal(standby);

        Set<String> kept = AcknowledgedWrites.TOPICS.stream()
                .flatMap(topic -> survivor.readAll(topic).stream())
                .map(ConsumerRecord::key)
                .collect(Collectors.toSet());
        List<AcknowledgedWrites.Write> lost = acknowledged.stream()
                .filter(write -> !kept.contains(write.key()))
                .toList();
        assertThat(frozen || !lost.isEmpty())
                .as("an isolated writer acknowledges writes that are lost")
                .isTrue();
        long fromMs = window.path("from_ms").asLong(Long.MAX_VALUE);
        assertThat(lost).as("round %d", round).allSatisfy(write -> {
            assertThat(write.acknowledgedMs()).isGreaterThanOrEqualTo(askedMs - predicted.asLong());
            assertThat(write.acknowledgedMs()).isGreaterThanOrEqualTo(fromMs);
            assertThat(write.sentMs())
                    .isLessThanOrEqualTo(window.path("until_ms").asLong());
        });
        long committed = survivor.offset(load.group(), AcknowledgedWrites.INPUT);
        assertThat(committed).isPositive();
        assertThat(lost).as("results of committed input").noneMatch(write -> write.input() < committed);

        long firstLostMs = lost.stream()
                .mapToLong(AcknowledgedWrites.Write::acknowledgedMs)
                .min()
                .orElse(window.path("until_ms").asLong());
        System.out.printf(
                "failover %d: frozen %b, predicted %d ms, window %d ms, which began %d ms early; lost %d of %d; committed %d%n",
                round,
                frozen,
                predicted.asLong(),
                window.path("until_ms").asLong() - fromMs,
                firstLostMs - fromMs,
                lost.size(),
                acknowledged.size(),
                committed);
        soon().pollInterval(Duration.ofMillis(100))
                .until(() -> sandbox.run(writer, "rejoin").exitCode() == 0);
        return firstLostMs - fromMs;
    }
}
