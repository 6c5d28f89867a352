package io.twinlog.mirror;

import static io.twinlog.mirror.Site.eventually;
import static io.twinlog.mirror.Site.numbered;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.lab.sandbox.CommandRun;
import io.twinlog.lab.sandbox.Node;
import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A linked pair meets a third cluster, which has a topic of the same name. Run it by name. */
class ThirdClusterFaults {
    private Sandbox pair;
    private Sandbox other;
    private Site east;
    private Site west;
    private Site third;
    private TopicPartition orders;

    @BeforeEach
    void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) {
        pair = Sandbox.up(folder.resolve("pair"), SandboxOptions.asynchronous());
        other = Sandbox.up(
                folder.resolve("other"),
                SandboxOptions.asynchronous().brokers(1).combined().withoutLink());
        east = new Site(pair, Sandbox.EAST);
        west = new Site(pair, Sandbox.WEST);
        third = new Site(other, Sandbox.EAST);
        orders = east.create("orders", Map.of(), 101, 102, 103);
        east.write(orders, List.of("a=1"));
        third.write(third.create("orders", Map.of(), 101), numbered("stranger", 5));
        eventually().until(() -> west.read(orders).equals(List.of("a=1")));
    }

    @AfterEach
    void stop() {
        other.close();
        pair.close();
    }

    @Test
    void everyChainIsRefusedAndChangesNothing() {
        String empty = other.west().direct();
        for (CommandRun run : List.of(
                link(pair, Sandbox.WEST, pair.west().direct(), empty),
                link(pair, Sandbox.EAST, pair.east().direct(), empty),
                link(other, Sandbox.EAST, other.east().direct(), pair.east().direct()),
                link(other, Sandbox.EAST, other.east().direct(), pair.west().direct()))) {
            assertThat(run.exitCode()).isNotZero();
            assertThat(run.stdout()).contains("chains of three clusters are not supported");
        }

        assertThat(new Site(other, Sandbox.WEST).describeAll()).doesNotContainKey("orders");
        third.write(orders, List.of("own=1"));
        east.write(orders, List.of("b=1"));
        eventually().untilAsserted(() -> assertThat(west.read(orders)).containsExactly("a=1", "b=1"));
    }

    @Test
    void nothingIsTakenFromAClusterThatAnswersAtTheWritersAddress() throws IOException {
        other.stop(Sandbox.EAST);
        Path settings = Path.of(third.broker(101).dir(), "server.properties");
        String text = Files.readString(settings);
        for (String listener : List.of(Node.PEER, Node.RELAY)) {
            text = text.replace(
                    third.broker(101).address(listener), east.broker(101).address(listener));
        }
        Files.writeString(settings, text);
        pair.kill("east/101");
        other.start(Sandbox.EAST);

        east.write(orders, List.of("b=1"));
        eventually().untilAsserted(() -> assertThat(west.read(orders)).containsExactly("a=1", "b=1"));
        pair.kill(Sandbox.EAST);
        eventually().until(() -> west.twinlog("status").path("lag_records").isNull());
        assertThat(west.twinlog("failover").path("pending")).isEmpty();

        west.write(orders, List.of("c=1"));
        assertThat(west.read(orders)).containsExactly("a=1", "b=1", "c=1");
        assertThat(third.read(orders)).isEqualTo(numbered("stranger", 5));
        assertThat(west.twinlog("status").toString()).contains(other.east().clusterId());
    }

    private CommandRun link(Sandbox from, String cluster, String writer, String standby) {
        return from.run(
                cluster,
                "link",
                "create",
                "--link=chain",
                "--writer=" + writer,
                "--standby=" + standby,
                "--witness=" + pair.witnessUrl());
    }
}
