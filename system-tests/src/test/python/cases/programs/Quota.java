import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;

/** Sets a default quota of client IDs. Arguments: servers, rate, and its name if not producer_byte_rate. */
public class Quota {
    public static void main(String[] args) throws Exception {
        try (Admin admin = Admin.create(Map.of("bootstrap.servers", args[0]))) {
            admin.alterClientQuotas(List.of(new ClientQuotaAlteration(
                            new ClientQuotaEntity(Collections.singletonMap("client-id", null)),
                            List.of(new ClientQuotaAlteration.Op(
                                    args.length > 2 ? args[2] : "producer_byte_rate", Double.valueOf(args[1]))))))
                    .all()
                    .get();
        }
    }
}
