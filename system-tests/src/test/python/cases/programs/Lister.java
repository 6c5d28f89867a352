import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;

/**
 * Lists groups and transactions without a pause, and prints each count. Arguments: the servers, and a client ID or "". With a
 * third, it lists once for each line of input, and is idle in between.
 */
public class Lister {
    @SuppressWarnings("removal")
    public static void main(String[] args) throws InterruptedException, java.io.IOException {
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
            if (args.length > 2 && System.in.read() < 0) {
                return;
            }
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
