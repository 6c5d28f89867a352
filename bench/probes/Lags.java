import io.twinlog.lab.drill.plan.Client;
import io.twinlog.lab.drill.plan.Layout;
import io.twinlog.lab.drill.plan.Profiles;
import io.twinlog.lab.drill.record.Event;
import io.twinlog.lab.drill.record.RecordingFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Says who was late where, from a drill's records: Lags PROFILE EVIDENCE. A line has a Unix time, which begins 5 s, a
 * partition, a sender's role or a reader, the most ms from schedule to answer or from answer to read or result, and the
 * records. Those under 3 s are left out.
 */
public final class Lags {
    private static final long STEP_US = 5_000_000;
    private static final long LATE_US = 3_000_000;

    private record Result(Client pipeline, long source, long us) {}

    public static void main(String[] arguments) throws IOException {
        Layout layout = new Layout(Profiles.load(arguments[0]));
        Map<Long, Event.Sent> inputs = new ConcurrentHashMap<>();
        Queue<Result> results = new ConcurrentLinkedQueue<>();
        RecordingFiles.soFar(Path.of(arguments[1])).forEachPartition(layout.profile().partitions(), (number, events) -> {
            Map<Long, Long> answered = new HashMap<>();
            Map<Long, Long> transactions = new HashMap<>();
            Map<String, long[]> worst = new TreeMap<>();
            String name = layout.name(number).toString();
            for (Event event : events) {
                if (event instanceof Event.Sent sent && sent.acknowledged()) {
                    answered.put(sent.id(), sent.doneUs());
                    if (layout.topicOf(number) == Layout.INPUT_TOPIC) {
                        inputs.put(sent.id(), sent);
                    } else if (sent.transaction() != 0) {
                        transactions.put(sent.transaction(), sent.doneUs());
                    }
                    note(worst, name + " write:" + Client.ownerOf(sent.id()).role(), sent.sentUs(), sent.doneUs());
                }
            }
            for (Event event : events) {
                if (event instanceof Event.Read read && answered.containsKey(read.id())) {
                    note(worst, name + " read:" + read.reader(), answered.get(read.id()), read.atUs());
                } else if (event instanceof Event.Made made) {
                    Long us = (layout.topicOf(number) == Layout.OUTPUT_TOPIC ? transactions : answered).get(made.transaction());
                    if (us != null) {
                        results.add(new Result(Client.ownerOf(made.transaction()), made.source(), us));
                    }
                } else if (event instanceof Event.OutOfRange out) {
                    note(worst, name + " expired:" + out.reader(), out.atUs() - LATE_US, out.atUs());
                }
            }
            print(worst);
        });
        Map<String, long[]> worst = new TreeMap<>();
        for (Result result : results) {
            Event.Sent input = inputs.get(result.source());
            if (input != null) {
                note(worst, layout.name(input.partition()) + " result:" + result.pipeline(), input.doneUs(), result.us());
            }
        }
        print(worst);
    }

    private static void print(Map<String, long[]> worst) {
        StringBuilder lines = new StringBuilder();
        worst.forEach((key, late) -> lines.append(key + " " + late[0] / 1_000 + " " + late[1] + "\n"));
        System.out.print(lines);
    }

    private static void note(Map<String, long[]> worst, String what, long fromUs, long untilUs) {
        if (untilUs - fromUs >= LATE_US) {
            long[] late = worst.computeIfAbsent(untilUs / STEP_US * STEP_US / 1_000_000 + " " + what, key -> new long[2]);
            late[0] = Math.max(late[0], untilUs - fromUs);
            late[1]++;
        }
    }
}
