import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.TopicPartitionReplica;

/** Moves a broker's replicas between its disks: those of topics that match go to the second, the rest to the first.
 * Arguments: servers, broker, pattern, first, second. */
public class Dirs {
    public static void main(String[] args) throws Exception {
        int broker = Integer.parseInt(args[1]);
        try (Admin admin = Admin.create(Map.of("bootstrap.servers", args[0]))) {
            while (true) {
                var moves = new HashMap<TopicPartitionReplica, String>();
                admin.describeLogDirs(List.of(broker))
                        .allDescriptions()
                        .get()
                        .get(broker)
                        .forEach((dir, held) -> held.replicaInfos().keySet().forEach(p -> {
                            String wanted = p.toString().matches(args[2]) ? args[4] : args[3];
                            if (!wanted.equals(dir))
                                moves.put(new TopicPartitionReplica(p.topic(), p.partition(), broker), wanted);
                        }));
                if (moves.isEmpty()) return;
                admin.alterReplicaLogDirs(moves).all().get();
                Thread.sleep(1500);
            }
        }
    }
}
