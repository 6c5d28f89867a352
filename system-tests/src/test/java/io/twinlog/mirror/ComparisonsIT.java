package io.twinlog.mirror;

import static io.twinlog.mirror.Site.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Carrier;
import io.twinlog.client.Connections;
import io.twinlog.client.Dialer;
import io.twinlog.client.Endpoint;
import io.twinlog.core.Call;
import io.twinlog.core.call.Envelope;
import io.twinlog.core.call.Operator;
import io.twinlog.core.call.Reply;
import io.twinlog.core.call.Store;
import io.twinlog.core.link.EpochBands;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkMode;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Shadow;
import io.twinlog.core.store.Packet;
import io.twinlog.groups.Breakpoint;
import io.twinlog.lab.sandbox.Node;
import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** What must wait for the standby to compare a log, and what must make it compare again. */
class ComparisonsIT {
    private static final Duration ENOUGH_TO_LEVEL = Duration.ofSeconds(10);

    private static Sandbox sandbox;
    private static Site east;
    private static Site west;
    private static Link link;

    /** The fields of the call by which a standby's leader says that the writer lacks records. */
    record Report(UUID link, int generation, List<Comparison> logs) {}

    record Comparison(PartitionId partition, int sourceEpoch, int lackedEpoch) {}

    @BeforeAll
    static void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws Exception {
        sandbox = Sandbox.up(
                dir,
                new SandboxOptions()
                        .brokers(1)
                        .combined()
                        .internalPartitions(1)
                        .mode(LinkMode.SYNC)
                        .jvmOption(Breakpoint.OPTION));
        east = new Site(sandbox, Sandbox.EAST);
        west = new Site(sandbox, Sandbox.WEST);
        link = send(sandbox.east().direct(), new Operator.DescribeLink(null)).link();
    }

    @AfterAll
    static void stop() {
        sandbox.close();
    }

    @Test
    void aStandbyDoesNotLevelWhileANewLeaderHasYetToCompare() throws Exception {
        TopicPartition pay = east.create("pay", Map.of(), 101);
        east.write(pay, List.of("a=1"));
        eventually().until(ComparisonsIT::isLevel);
        east.twinlog("link", "alter", "--mode", "async");
        eventually().until(() -> !isLevel());
        var id = Objects.requireNonNull(west.describeAll().get("pay")).topicId();
        var copy = new PartitionId(new UUID(id.getMostSignificantBits(), id.getLeastSignificantBits()), 0);

        try (var asking =
                new Breakpoint(sandbox, west.broker(201), "io.twinlog.agent.mirror.copy.Sources", "describe")) {
            send(
                    sandbox.west().controllers().get(0).address(Node.CONTROLLER),
                    new Store.BumpEpochs(List.of(new Store.Bump(copy, EpochBands.firstEpoch(link.generation() + 1)))));
            asking.await();
            asking.letOthersPass();
            east.twinlog("link", "alter", "--mode", "sync");
            for (long end = System.nanoTime() + ENOUGH_TO_LEVEL.toNanos(); System.nanoTime() < end; ) {
                assertThat(isLevel()).as("level before the comparison").isFalse();
                Thread.sleep(1000);
            }
        }

        eventually().until(ComparisonsIT::isLevel);
    }

    @Test
    void aSoundCoordinatorsLogThatWasClosedOpensAgain() {
        eventually().until(ComparisonsIT::isLevel);
        var offsets = new PartitionId(Shadow.OFFSETS.pointId(), 0);

        byte[] report =
                Packet.write(new Report(link.spec().id(), link.generation(), List.of(new Comparison(offsets, 0, 0))));
        assertThat(send(sandbox.east().direct(), new Envelope("ReportComparisons", report, 30_000, null, null))
                        .error())
                .isNull();

        eventually()
                .untilAsserted(
                        () -> assertThat(east.twinlog("status").path("problems").findValuesAsText("code"))
                                .doesNotContain("writer-short"));
    }

    private static boolean isLevel() {
        return west.twinlog("status").path("protection").asText().equals("zero-loss");
    }

    private static <R> R send(String address, Call<R> call) {
        return send(address, Envelope.of(call, Duration.ofSeconds(30), null)).open(call);
    }

    private static Reply send(String address, Envelope call) {
        try (Connections connections = new Connections(Dialer.of(Map::of))) {
            return Carrier.send(connections, Endpoint.parse(address), call);
        }
    }
}
