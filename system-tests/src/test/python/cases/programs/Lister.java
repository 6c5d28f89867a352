import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;

/** Lists groups and transactions without a pause, and prints each count. Arguments: the servers, and a client ID or "". */
public class Lister {
    @SuppressWarnings("removal")
    public static void main(String[] args) throws InterruptedException {
        Admin admin = Admin.create(Map.of(
                "bootstrap.servers",
                args[0],
                "client.id",
                args[1],
                "request.timeout.ms",
                10_000,
                "default.api.timeout.ms",
                10_000));
        for (boolean groups = true; ; groups = !groups) {
            try {
                System.out.println((groups
                                ? admin.listConsumerGroups().all()
                                : admin.listTransactions().all())
                        .get()
                        .size());
            } catch (ExecutionException failed) {
                System.out.println(failed.getCause());
                Thread.sleep(20);
            }
        }
    }
}
