package io.twinlog.migration;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.twinlog.lab.sandbox.CommandRun;
import io.twinlog.lab.sandbox.Sandbox;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;

/** The commands of a migration into a sandbox's west. */
record Migrate(Sandbox sandbox) {
    CommandRun attempt(String... arguments) {
        return sandbox.run(
                Sandbox.WEST,
                Stream.concat(Stream.of("migrate"), Stream.of(arguments)).toArray(String[]::new));
    }

    JsonNode run(String... arguments) {
        return attempt(arguments).orThrow().json();
    }

    String refusal(String... arguments) {
        CommandRun run = attempt(arguments);
        assertThat(run.exitCode()).as(run.stdout()).isEqualTo(1);
        return run.json().path("error").asText();
    }

    JsonNode status() {
        return attempt("status").json();
    }

    void awaitLevel() {
        Stock.eventually().untilAsserted(() -> {
            JsonNode status = status();
            assertThat(status.path("lag_records").asLong(-1)).as("%s", status).isZero();
        });
    }

    void awaitState(String state) {
        Stock.eventually().untilAsserted(() -> {
            JsonNode status = status();
            assertThat(status.path("state").asText()).as("%s", status).isEqualTo(state);
        });
    }

    CompletableFuture<CommandRun> inBackground(String... arguments) {
        return CompletableFuture.supplyAsync(() -> attempt(arguments), task -> new Thread(task).start());
    }

    static Map<TopicPartition, Long> cuts(JsonNode report) {
        Map<TopicPartition, Long> cuts = new HashMap<>();
        report.path("partitions")
                .forEach(cut -> cuts.put(
                        new TopicPartition(
                                cut.path("topic").asText(),
                                cut.path("partition").asInt()),
                        cut.path("cut_offset").asLong()));
        return cuts;
    }
}
