package io.twinlog.agent.producers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.common.record.internal.CompressionType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A library loads once in a process, so each case has its own. */
class CodecsTest {
    @TempDir
    Path dir;

    @Test
    void loadedCodecsOutliveTheTemporaryFolder() throws IOException {
        assertThat(run("early")).contains("Every codec works");
    }

    @Test
    void codecsThatLoadLateNeedIt() throws IOException {
        assertThat(run("late")).doesNotContain("Every codec works").contains("snappy");
    }

    @Test
    void aLoadThatFoundNoWorkerIsStartedLaterAndOnce() {
        AtomicInteger asked = new AtomicInteger();
        Codecs codecs = new Codecs(task -> {
            if (asked.incrementAndGet() == 1) {
                throw new RejectedExecutionException();
            }
        });

        assertThatThrownBy(codecs::loadOnce).isInstanceOf(RejectedExecutionException.class);
        codecs.loadOnce();
        codecs.loadOnce();

        assertThat(asked).hasValue(2);
    }

    private String run(String when) throws IOException {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Djava.io.tmpdir=" + Files.createDirectory(dir.resolve("tmp")),
                        "-cp",
                        System.getProperty("java.class.path"),
                        Child.class.getName(),
                        when)
                .redirectErrorStream(true)
                .start();
        return new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    }

    static final class Child {
        private Child() {}

        public static void main(String[] arguments) throws IOException {
            if (arguments[0].equals("early")) {
                Codecs.load();
            }
            Path temporary = Path.of(System.getProperty("java.io.tmpdir"));
            Files.move(temporary, temporary.resolveSibling("gone"));
            Files.createFile(temporary);
            for (CompressionType type : CompressionType.values()) {
                Codecs.use(type);
            }
            System.out.println("Every codec works");
        }
    }
}
