import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import javax.management.JMException;
import javax.management.MBeanAttributeInfo;
import javax.management.ObjectName;
import kafka.cluster.Partition;

/**
 * An agent for a running broker, whose argument is FOLDER[,stacks]. For the rest of the broker's life it writes there, each
 * line after its Unix time in ms:
 *
 * <ul>
 *   <li>ends.txt, each second: a led partition, its end, how far its slowest follower and its watermark trail, and its
 *       number of in-sync replicas;
 *   <li>slow.txt: a partition whose append of that time was slow, and the ms until it was replicated and until the
 *       watermark had passed it;
 *   <li>stacks.txt, if asked for, since it stops the broker each second: how many threads of one name stood where;
 *   <li>metrics.txt, every 10 s: Twinlog's metrics.
 * </ul>
 */
public final class Watch {
    private static final long SLOW_MS = 700;

    private static final class Append {
        final long end;
        final long ms;
        long replicatedMs;

        Append(long end, long ms) {
            this.end = end;
            this.ms = ms;
        }
    }

    private static final class Seen {
        final Deque<Append> waiting = new ArrayDeque<>();
        List<Long> written = List.of();
        long end;
        long toldMs;
    }

    private interface Look {
        void take(PrintWriter out, long ms) throws JMException;
    }

    private final ScheduledExecutorService threads = Executors.newScheduledThreadPool(1, task -> new Thread(task, "watch"));
    private final Map<Partition, Seen> led = new HashMap<>();
    private final Path folder;
    private List<Partition> all = List.of();

    private Watch(Path folder) {
        this.folder = folder;
    }

    public static void agentmain(String argument) {
        String[] words = argument.split(",");
        Watch watch = new Watch(Path.of(words[0]));
        watch.every(1_000, "ends.txt", watch::ends);
        watch.every(25, "slow.txt", watch::slow);
        if (words.length > 1) {
            watch.every(1_000, "stacks.txt", Watch::stacks);
        }
        watch.every(10_000, "metrics.txt", Watch::metrics);
    }

    private void every(long ms, String name, Look look) {
        PrintWriter out;
        try {
            out = new PrintWriter(new FileOutputStream(folder.resolve(name).toFile(), true));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        threads.scheduleWithFixedDelay(() -> {
            try {
                look.take(out, System.currentTimeMillis());
            } catch (JMException | RuntimeException e) {
                out.println("# " + e);
            }
            out.flush();
        }, 0, ms, TimeUnit.MILLISECONDS);
    }

    private void ends(PrintWriter out, long ms) {
        if (all.isEmpty() || ms / 1_000 % 5 == 0) {
            all = Stages.partitions();
        }
        led.forEach((partition, seen) -> {
            List<Long> now = partition.isLeader() ? Stages.ends(partition) : seen.written;
            if (!now.equals(seen.written)) {
                seen.written = now;
                long end = now.get(0);
                out.println(ms + " " + partition.topicPartition() + " " + end + " " + (end - now.get(1)) + " "
                        + (end - now.get(2)) + " " + partition.partitionState().isr().size());
            }
        });
    }

    private void slow(PrintWriter out, long ms) {
        for (Partition partition : all) {
            if (!partition.isLeader()) {
                led.remove(partition);
                continue;
            }
            Seen seen = led.computeIfAbsent(partition, one -> new Seen());
            List<Long> ends = Stages.ends(partition);
            if (ends.get(0) < seen.end) {
                seen.waiting.clear();
            } else if (ends.get(0) > seen.end) {
                seen.waiting.add(new Append(ends.get(0), ms));
            }
            seen.end = ends.get(0);
            seen.waiting.stream()
                    .filter(append -> append.replicatedMs == 0 && append.end <= ends.get(1))
                    .forEach(append -> append.replicatedMs = ms);
            while (!seen.waiting.isEmpty() && seen.waiting.peek().end <= ends.get(2)) {
                Append done = seen.waiting.poll();
                if (ms - done.ms > SLOW_MS && done.ms - seen.toldMs > SLOW_MS) {
                    seen.toldMs = done.ms;
                    out.println(done.ms + " " + partition.topicPartition() + " "
                            + ((done.replicatedMs == 0 ? ms : done.replicatedMs) - done.ms) + " " + (ms - done.ms));
                }
            }
        }
    }

    private static void stacks(PrintWriter out, long ms) {
        Map<String, Integer> places = new TreeMap<>();
        for (ThreadInfo thread : ManagementFactory.getThreadMXBean().dumpAllThreads(false, false, 24)) {
            StackTraceElement[] stack = thread.getStackTrace();
            String own = Arrays.stream(stack)
                    .filter(frame -> frame.getModuleName() == null)
                    .limit(7)
                    .map(Watch::shortly)
                    .collect(Collectors.joining(" < "));
            if (!own.isEmpty()) {
                String name = thread.getThreadName().replaceAll("[\\d\\s]+", "");
                places.merge(name + " " + thread.getThreadState() + " " + shortly(stack[0]) + " < " + own, 1, Integer::sum);
            }
        }
        places.forEach((place, count) -> out.println(ms + " " + count + " " + place));
    }

    private static String shortly(StackTraceElement frame) {
        return frame.getClassName().substring(frame.getClassName().lastIndexOf('.') + 1) + "." + frame.getMethodName();
    }

    private static void metrics(PrintWriter out, long ms) throws JMException {
        var server = ManagementFactory.getPlatformMBeanServer();
        for (ObjectName name : server.queryNames(new ObjectName("*twinlog*:*"), null)) {
            String[] attributes = Arrays.stream(server.getMBeanInfo(name).getAttributes())
                    .map(MBeanAttributeInfo::getName)
                    .toArray(String[]::new);
            out.println(ms + " " + name + " " + server.getAttributes(name, attributes));
        }
    }
}
