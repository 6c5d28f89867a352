import java.util.*;
import java.util.concurrent.Callable;
import org.apache.kafka.clients.admin.Admin;

/** Keeps listing and describing one share group, and prints each outcome. */
public class ShareWatcher {
    public static void main(String[] args) {
        Admin admin = Admin.create(Map.of("bootstrap.servers", args[0]));
        repeat(() -> admin.listGroups().all().get().stream()
                        .anyMatch(group -> group.groupId().equals(args[1]))
                ? "listed"
                : "unlisted");
        repeat(() -> admin.describeShareGroups(List.of(args[1]))
                .all()
                .thenApply(all -> "described")
                .get());
    }

    static void repeat(Callable<String> call) {
        new Timer()
                .schedule(
                        new TimerTask() {
                            @Override
                            public void run() {
                                try {
                                    System.out.println(call.call());
                                } catch (Exception e) {
                                    System.out.println(e.getCause().getClass().getSimpleName());
                                }
                            }
                        },
                        0,
                        50);
    }
}
