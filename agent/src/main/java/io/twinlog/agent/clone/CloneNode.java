package io.twinlog.agent.clone;

import io.twinlog.agent.call.Threads;
import io.twinlog.agent.hook.Halt;
import io.twinlog.client.CloneFolder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import kafka.server.KafkaConfig;
import kafka.server.KafkaRaftServer;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.Utils;

/** One node of a clone: a process of its own that runs Kafka, with no link and no fence, until its folder says to stop. */
public final class CloneNode {
    private static final Duration WATCH_PAUSE = Duration.ofMillis(200);
    private static final Path OUT_OF_MEMORY_RANK = Path.of("/proc/self/oom_score_adj");

    private CloneNode() {}

    public static void main(String[] arguments) {
        CloneFolder folder = new CloneFolder(Path.of(arguments[0]));
        try (FileChannel lock = FileChannel.open(folder.lock(), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                Threads threads = new Threads()) {
            // Its broker may be down, so the node keeps the terms itself too.
            threads.repeat("terms", WATCH_PAUSE, () -> stopIfEnded(folder));
            lock.lock();
            // Short of memory, Linux must kill this process and not the broker.
            if (Files.isWritable(OUT_OF_MEMORY_RANK)) {
                Files.writeString(OUT_OF_MEMORY_RANK, "1000");
            }
            KafkaRaftServer kafka = new KafkaRaftServer(
                    KafkaConfig.fromProps(Utils.loadProps(folder.settings().toString()), false), Time.SYSTEM);
            kafka.startup();
            Files.writeString(
                    folder.served(), String.valueOf(ProcessHandle.current().pid()));
            kafka.awaitShutdown();
        } catch (Exception | LinkageError e) {
            throw Halt.because(e);
        }
    }

    private static void stopIfEnded(CloneFolder folder) {
        folder.ending(System.currentTimeMillis()).ifPresent(ending -> {
            try {
                folder.end(ending);
            } finally {
                Runtime.getRuntime().halt(0);
            }
        });
    }
}
