import java.util.*;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.quota.*;

/** Sets a user's quota, or counts all quotas. Arguments: servers, and set or read. */
public class QuotaCall {
    public static void main(String[] args) throws Exception {
        try (Admin admin = Admin.create(Map.of("bootstrap.servers", args[0], "default.api.timeout.ms", 120_000))) {
            admin.describeCluster().clusterId().get();
            var change = new ClientQuotaAlteration(
                    new ClientQuotaEntity(Map.of(ClientQuotaEntity.USER, "greedy")),
                    List.of(new ClientQuotaAlteration.Op("producer_byte_rate", 1e6)));
            var answer = args[1].equals("set")
                    ? admin.alterClientQuotas(List.of(change)).all().thenApply(done -> "set")
                    : admin.describeClientQuotas(ClientQuotaFilter.all())
                            .entities()
                            .thenApply(all -> String.valueOf(all.size()));
            System.out.println("asked");
            System.out.println("answered " + answer.get());
        }
    }
}
