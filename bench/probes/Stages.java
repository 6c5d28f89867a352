import com.yammer.metrics.core.MetricName;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import kafka.cluster.Partition;
import org.apache.kafka.server.metrics.KafkaYammerMetrics;

/**
 * An agent for a running broker, whose argument is FILE,SECONDS. Each millisecond it looks at every eighth partition
 * that the broker leads, and notes any change of its end, its slowest follower's end and its high watermark.
 * bench/stages turns the files of both clusters into a write's stages.
 */
public final class Stages {
    public static void agentmain(String argument) {
        String[] words = argument.split(",");
        new Thread(() -> watch(words[0], Long.parseLong(words[1])), "stages").start();
    }

    static List<Partition> partitions() {
        List<Partition> partitions = new ArrayList<>();
        KafkaYammerMetrics.defaultRegistry().allMetrics().forEach((MetricName name, Object gauge) -> {
            if (name.getName().equals("ReplicasCount")) {
                find(gauge, 3, partitions);
            }
        });
        return partitions;
    }

    private static void watch(String file, long seconds) {
        List<Partition> partitions = partitions();
        partitions.removeIf(one -> !one.isLeader() || (!one.topic().startsWith("__") && one.partitionId() % 8 != 1));
        Map<Partition, List<Long>> last = new HashMap<>();
        try (PrintWriter out = new PrintWriter(file)) {
            for (Instant end = Instant.now().plusSeconds(seconds); Instant.now().isBefore(end); ) {
                for (Partition partition : partitions) {
                    List<Long> now = ends(partition);
                    if (!now.equals(last.put(partition, now))) {
                        long us = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
                        out.println(us + " " + partition.topicPartition() + " " + now.get(0) + " " + now.get(1) + " " + now.get(2));
                    }
                }
                LockSupport.parkNanos(1_000_000);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Read backwards, so that no later stage is seen before an earlier one. */
    static List<Long> ends(Partition partition) {
        long watermark = partition.localLogOrException().highWatermark();
        long replicated = Long.MAX_VALUE;
        for (var followers = partition.remoteReplicas().iterator(); followers.hasNext(); ) {
            var follower = followers.next();
            if (partition.partitionState().isr().contains(follower.brokerId())) {
                replicated = Math.min(replicated, follower.stateSnapshot().logEndOffset());
            }
        }
        long end = partition.localLogOrException().logEndOffset();
        return List.of(end, Math.min(end, replicated), watermark);
    }

    /** Nothing static leads to a broker's partitions but the closures of their gauges. */
    private static void find(Object holder, int depth, List<Partition> found) {
        if (holder instanceof Partition partition) {
            found.add(partition);
        } else if (holder != null && depth > 0) {
            for (Field field : holder.getClass().getDeclaredFields()) {
                try {
                    if (!Modifier.isStatic(field.getModifiers()) && field.trySetAccessible()) {
                        find(field.get(holder), depth - 1, found);
                    }
                } catch (IllegalAccessException e) {
                    throw new IllegalStateException(e);
                }
            }
        }
    }
}
