import java.util.*;
import org.apache.kafka.clients.admin.*;
import org.apache.kafka.common.TopicPartition;

/** Asks a broker for the producers of each of its replicas, as `kafka-transactions.sh find-hanging --broker-id` does. */
public class Producers {
    public static void main(String[] args) throws Exception {
        int broker = Integer.parseInt(args[1]);
        try (Admin admin = Admin.create(Map.of("bootstrap.servers", args[0]))) {
            var names = admin.listTopics(new ListTopicsOptions().listInternal(true))
                    .names()
                    .get();
            List<TopicPartition> replicas = new ArrayList<>();
            admin.describeTopics(names)
                    .allTopicNames()
                    .get()
                    .forEach((name, topic) -> topic.partitions().stream()
                            .filter(each -> each.replicas().stream().anyMatch(node -> node.id() == broker))
                            .forEach(each -> replicas.add(new TopicPartition(name, each.partition()))));
            var answers = admin.describeProducers(replicas, new DescribeProducersOptions().brokerId(broker));
            for (TopicPartition replica : replicas) {
                try {
                    answers.partitionResult(replica).get();
                } catch (Exception e) {
                    System.out.println(
                            replica.topic() + ": " + e.getCause().getClass().getSimpleName());
                }
            }
        }
        System.out.println("done");
    }
}
