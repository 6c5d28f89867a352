import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListTopicsOptions;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.common.TopicPartition;

/** Moves every partition of a cluster to one broker, and waits for that. Arguments: servers, broker. */
public class Drain {
    public static void main(String[] args) throws Exception {
        try (Admin admin = Admin.create(Map.of("bootstrap.servers", args[0]))) {
            var target = Optional.of(new NewPartitionReassignment(List.of(Integer.parseInt(args[1]))));
            var names =
                    admin.listTopics(new ListTopicsOptions().listInternal(true)).names();
            var moves = new HashMap<TopicPartition, Optional<NewPartitionReassignment>>();
            for (var topic :
                    admin.describeTopics(names.get()).allTopicNames().get().values()) {
                topic.partitions().forEach(one -> moves.put(new TopicPartition(topic.name(), one.partition()), target));
            }
            admin.alterPartitionReassignments(moves).all().get();
            while (!admin.listPartitionReassignments().reassignments().get().isEmpty()) {
                Thread.sleep(300);
            }
        }
    }
}
