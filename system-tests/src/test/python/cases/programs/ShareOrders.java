import java.io.*;
import java.util.*;
import java.util.concurrent.*;
import org.apache.kafka.clients.admin.*;
import org.apache.kafka.common.*;

/** Takes lines of VERB GROUP, with a start offset in t-0, "delete" or "list" for a verb. Prints each with its answer. */
public class ShareOrders {
    static final TopicPartition FIRST = new TopicPartition("t", 0);

    public static void main(String[] args) {
        Admin admin = Admin.create(Map.of("bootstrap.servers", args[0]));
        new BufferedReader(new InputStreamReader(System.in)).lines().forEach(line -> {
            String verb = line.split(" ")[0], group = line.split(" ")[1];
            KafkaFuture<?> answer =
                    switch (verb) {
                        case "delete" -> admin.deleteShareGroups(List.of(group)).all();
                        case "list" ->
                            admin.listShareGroupOffsets(Map.of(group, new ListShareGroupOffsetsSpec()))
                                    .partitionsToOffsetInfo(group)
                                    .thenApply(all -> all.get(FIRST) == null
                                            ? "none"
                                            : all.get(FIRST).startOffset());
                        default ->
                            admin.alterShareGroupOffsets(group, Map.of(FIRST, Long.valueOf(verb)))
                                    .all();
                    };
            answer.whenComplete((value, error) -> System.out.println(
                    line + " " + (error != null ? error.getClass().getSimpleName() : value == null ? "ok" : value)));
        });
        Runtime.getRuntime().halt(0);
    }
}
