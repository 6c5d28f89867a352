import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;

/** Sets the default producer_byte_rate of client IDs. Arguments: servers, rate. */
public class Quota {
    public static void main(String[] args) throws Exception {
        try (Admin admin = Admin.create(Map.of("bootstrap.servers", args[0]))) {
            admin.alterClientQuotas(List.of(new ClientQuotaAlteration(
                            new ClientQuotaEntity(Collections.singletonMap("client-id", null)),
                            List.of(new ClientQuotaAlteration.Op("producer_byte_rate", Double.valueOf(args[1]))))))
                    .all()
                    .get();
        }
    }
}
