package io.twinlog.lab.drill.sample;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.lab.sandbox.Await;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class SamplerTest {
    @Test
    void threadsThatComeAndGoAddUpByKind() {
        Sample sample =
                Sample.between(0, Map.of("a#1", 5L, "a#2", 9L, "b#3", 1L), 1, Map.of("a#1", 7L, "a#4", 3L, "b#3", 1L));

        assertThat(sample.grown()).isEqualTo(Map.of("a", 5L));
    }

    @Test
    void aRateCountsOnlyTheSampledPartOfItsTime() {
        List<Sample> samples =
                List.of(new Sample(0, 2_000_000, Map.of("a", 20L)), new Sample(5_000_000, 6_000_000, Map.of("a", 30L)));

        assertThat(Machine.rates(samples, 1_000_000, 9_000_000)).isEqualTo(Map.of("a", 20.0));
        assertThat(Machine.rates(samples, 3_000_000, 4_000_000)).isEmpty();
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void samplesThisMachineAndProgram(@TempDir Path root) throws IOException {
        Path folder = root.resolve("east/7");
        try (Sampler sampler = new Sampler()) {
            sampler.watch(folder, () -> OptionalLong.of(ProcessHandle.current().pid()));
            Await.until(
                    Duration.ofSeconds(30),
                    Duration.ZERO,
                    () -> folder.resolve(Sampler.THREADS).toFile().length() > 0,
                    () -> "No threads were sampled.");
        }

        assertThat(Machine.readAll(root)).singleElement().satisfies(machine -> {
            assertThat(machine.name()).isEqualTo("east/7");
            assertThat(Machine.rates(machine.machine(), 0, Long.MAX_VALUE)).containsKeys(Linux.BUSY, Linux.PROGRAM);
            assertThat(Machine.rates(machine.threads(), 0, Long.MAX_VALUE)).containsKey(Linux.THREAD + "java");
        });
    }
}
