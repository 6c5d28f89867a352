package io.twinlog.system.clients;

import static io.twinlog.lab.sandbox.Sandbox.EAST;
import static io.twinlog.lab.sandbox.Sandbox.WEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.twinlog.core.link.LinkMode;
import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Applications on Streams, Spring, Connect and Flink run through a region's death and a failback, on a synchronous link. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class FrameworksIT {
    private Sandbox sandbox;
    private Frameworks frameworks;
    private JsonNode failover;
    private List<Stored> inputs;

    @BeforeAll
    void flip(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws Exception {
        sandbox = Sandbox.up(dir, new SandboxOptions().brokers(1).rttMs(40).mode(LinkMode.SYNC));
        // A slow machine must not degrade the link just before the region dies.
        sandbox.twinlog(EAST, "link", "alter", "--degrade-after", "never");
        frameworks = new Frameworks(sandbox, Framework.values());
        frameworks.awaitWork(EAST);
        soon().until(() ->
                sandbox.twinlog(WEST, "status").path("protection").asText().equals("zero-loss"));
        sandbox.awaitPromotable(WEST);

        sandbox.kill(EAST);
        failover = sandbox.twinlog(WEST, "failover");
        frameworks.awaitWork(WEST);

        sandbox.start(EAST);
        sandbox.twinlog(EAST, "rejoin");
        // A failover aborts open transactions, also the one that Flink's last checkpoint has yet to commit.
        System.out.println("Replayed "
                + frameworks.recoverFlink(EAST, failover.path("generation").asInt()));
        sandbox.awaitPromotable(EAST);
        sandbox.twinlog(EAST, "switchover");
        frameworks.awaitWork(EAST);
        frameworks.endInput();
        inputs = readAll(Framework.INPUT);
    }

    @AfterAll
    void stop() {
        Optional.ofNullable(frameworks).ifPresent(Frameworks::close);
        Optional.ofNullable(sandbox).ifPresent(Sandbox::close);
    }

    @Test
    void theFailoverIsLosslessAndEveryAcknowledgedInputIsWhereItWas() {
        assertThat(failover.path("lossless").asBoolean()).as("%s", failover).isTrue();
        assertThat(inputs).isNotEmpty().containsAll(frameworks.acknowledged);
    }

    @ParameterizedTest
    @EnumSource
    void noneFailsOrIsStuck(Framework framework) {
        assertThat(frameworks.applications.get(framework).lines("failed")).isEmpty();
    }

    @ParameterizedTest
    @EnumSource(names = {"STREAMS_EXACTLY_ONCE", "SPRING"})
    void anExactlyOncePipelineHasOneResultOfEachInput(Framework framework) {
        assertThat(awaitAResultOfEachInput(framework)).hasSameSizeAs(inputs);
    }

    @Test
    void anAtLeastOncePipelineHasAResultOfEachInput() {
        assertThat(awaitAResultOfEachInput(Framework.STREAMS_AT_LEAST_ONCE)).hasSameElementsAs(places(inputs));
    }

    @ParameterizedTest
    @EnumSource(names = {"CONNECT", "FLINK"})
    void anExactlyOnceSourceHasStoredEachNumberOnce(Framework framework) {
        frameworks.assertEachNumberOnce(framework, EAST);
    }

    @Test
    void flinksStateHasCountedEachInputOnce() {
        Application flink = frameworks.applications.get(Framework.FLINK);
        var due = inputs.stream()
                .map(input -> input.partition() + " " + input.offset() + " " + (input.offset() + 1))
                .collect(Collectors.toSet());

        soon().untilAsserted(() -> assertThat(flink.lines("counted").stream()
                        .map(line -> String.join(" ", line.words()))
                        .collect(Collectors.toSet()))
                .isEqualTo(due));
    }

    @Test
    void aShareConsumerMissesNothingFromItsFirstRecordOn() {
        Application application = frameworks.applications.get(Framework.SHARE_CONSUMER);

        soon().untilAsserted(() -> {
            List<Stored> read = application.lines("read").stream()
                    .map(Application.Line::stored)
                    .toList();
            var first = read.stream().collect(Collectors.toMap(Stored::partition, Stored::offset, Math::min));
            assertThat(first).hasSize(JavaApplication.PARTITIONS);
            assertThat(read)
                    .hasSameElementsAs(inputs.stream()
                            .filter(input -> input.offset() >= first.get(input.partition()))
                            .toList());
        });
    }

    private List<String> awaitAResultOfEachInput(Framework framework) {
        soon().untilAsserted(() ->
                assertThat(places(readAll(framework.application()))).containsAll(places(inputs)));
        return places(readAll(framework.application()));
    }

    private static List<String> places(List<Stored> records) {
        return records.stream().map(one -> one.partition() + " " + one.value()).toList();
    }

    private List<Stored> readAll(String topic) {
        return Stored.readAll(sandbox.east().direct(), topic);
    }

    private static ConditionFactory soon() {
        return await().atMost(Duration.ofMinutes(2))
                .pollInterval(Duration.ofMillis(500))
                .pollInSameThread();
    }
}
