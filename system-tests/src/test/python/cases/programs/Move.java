import java.util.*;
import org.apache.kafka.clients.admin.*;
import org.apache.kafka.common.TopicPartition;

/** Moves every partition of a topic to one broker, and waits. Arguments: servers, topic, broker. */
public class Move {
    public static void main(String[] args) throws Exception {
        try (Admin admin = Admin.create(Map.of("bootstrap.servers", args[0]))) {
            var moves = new HashMap<TopicPartition, Optional<NewPartitionReassignment>>();
            for (var partition : admin.describeTopics(List.of(args[1]))
                    .allTopicNames()
                    .get()
                    .get(args[1])
                    .partitions()) {
                moves.put(
                        new TopicPartition(args[1], partition.partition()),
                        Optional.of(new NewPartitionReassignment(List.of(Integer.parseInt(args[2])))));
            }
            admin.alterPartitionReassignments(moves).all().get();
            while (!admin.listPartitionReassignments().reassignments().get().isEmpty()) Thread.sleep(300);
        }
    }
}
