import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.common.config.ConfigResource;

/** Keeps changing a topic's retention, and prints "altered" or the failure. Arguments: the servers and the topic. */
public class Reconfigurer {
    public static void main(String[] args) throws InterruptedException {
        Admin admin = Admin.create(Map.of("bootstrap.servers", args[0]));
        var topic = new ConfigResource(ConfigResource.Type.TOPIC, args[1]);
        for (long retentionMs = 100_000_000; ; retentionMs++) {
            var change = new AlterConfigOp(new ConfigEntry("retention.ms", "" + retentionMs), AlterConfigOp.OpType.SET);
            try {
                admin.incrementalAlterConfigs(Map.of(topic, List.of(change)))
                        .all()
                        .get();
                System.out.println("altered");
            } catch (ExecutionException failed) {
                System.out.println(failed.getCause());
            }
            Thread.sleep(50);
        }
    }
}
