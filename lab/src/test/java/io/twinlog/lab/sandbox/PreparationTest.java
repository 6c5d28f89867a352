package io.twinlog.lab.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PreparationTest {
    private static final Path SETTINGS = Path.of("twinlog.properties");

    @TempDir
    Path dir;

    private Installation built;
    private Preparation preparation;
    private Installation sandbox;

    @BeforeEach
    void copyAReleaseTwice() {
        built = new Installation(dir.resolve("built"));
        List.of("twinlog-agent.jar", "kafka/kafka-4.4.0.jar", "lib/twinlog-cli.jar", "lib/picocli-4.jar")
                .forEach(jar -> Disk.write(built.home().resolve(jar), "first"));
        preparation = new Preparation(dir.resolve("prepared"));
        preparation.begin(built);
        sandbox = preparation.release().copyTo(dir.resolve("sandbox"));
    }

    @Test
    void onlyCopiesOfThePreparedReleaseKnowOfIt() {
        assertThat(Preparation.of(sandbox)).contains(preparation);
        assertThat(Preparation.of(built)).isEmpty();
    }

    @Test
    void nothingIsUsedBeforeItIsFinishedOrOnceAnotherRunHasBegun() {
        assertThat(preparation.node(sandbox, SETTINGS)).isEmpty();

        finish();
        assertThat(preparation.node(sandbox, SETTINGS)).isPresent();
        assertThat(preparation.command(sandbox)).isPresent();

        preparation.begin(built);
        assertThat(preparation.node(sandbox, SETTINGS)).isEmpty();
        assertThat(preparation.command(sandbox)).isEmpty();
    }

    @Test
    void aSandboxThatWasGivenAnotherBuildRunsThat() {
        finish();

        Disk.write(sandbox.agentJar(), "other");
        Disk.write(sandbox.commandLibs().resolve("twinlog-cli.jar"), "other");

        assertThat(preparation.node(sandbox, SETTINGS)).isEmpty();
        assertThat(preparation.command(sandbox)).isEmpty();
    }

    @Test
    void aSandboxThatWasGivenAPlugInOrAnotherKafkaRunsThat() throws IOException {
        finish();

        Disk.write(sandbox.kafkaLibs().resolve("added.jar"), "first");
        assertThat(preparation.node(sandbox, SETTINGS)).isEmpty();

        Files.delete(sandbox.kafkaLibs().resolve("kafka-4.4.0.jar"));
        assertThat(preparation.node(sandbox, SETTINGS)).isEmpty();
    }

    private void finish() {
        List.of("kafka.jsa", "lib.jsa")
                .forEach(archive -> Disk.write(preparation.folder().resolve(archive), ""));
    }
}
