package io.twinlog.lab.drill.load;

import io.twinlog.core.Refusal;
import io.twinlog.lab.drill.load.Share.Assignment;
import io.twinlog.lab.drill.load.Share.Order;
import io.twinlog.lab.drill.plan.Layout;
import io.twinlog.lab.drill.plan.Profile;
import io.twinlog.lab.drill.record.Clock;
import io.twinlog.lab.sandbox.Await;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Function;
import org.apache.kafka.common.utils.Utils;

/** This machine's shards of a drill's clients. The first runs in this process, and each other in one of its own. */
public final class Load implements Closeable {
    private final List<Share> shares = new ArrayList<>();
    private final Bootstraps addresses;
    private final Meeting meeting;

    public Load(Profile profile, Bootstraps addresses, List<Shard> shards, long seed, Function<Shard, Path> directory)
            throws IOException {
        this.addresses = addresses;
        meeting = new Meeting(new Layout(profile), shards);
        for (Shard shard : shards) {
            Assignment assignment = new Assignment(profile, addresses, shard, seed, directory.apply(shard));
            shares.add(shares.isEmpty() ? new Crew(assignment) : new CrewProcess(assignment));
        }
    }

    /** Returns once every client is connected and at work. */
    public void start() {
        order(Order.START);
    }

    /** As after a migration. Only for a load of one shard. */
    public void restartAt(Bootstraps addresses) {
        shares.forEach(share -> ((Crew) share).restartAt(addresses));
    }

    public void probe(boolean on) {
        order(on ? Order.START_PROBES : Order.STOP_PROBES);
    }

    /** Waits until every partition, group and transactional producer has worked since now. */
    public void awaitAllAtWork(Duration limit) {
        long sinceUs = Clock.nowUs();
        Await.until(
                limit,
                () -> shares.stream().allMatch(share -> share.idleSince(sinceUs).isEmpty()),
                () -> {
                    List<String> idle = shares.stream()
                            .flatMap(share -> share.idleSince(sinceUs).stream())
                            .toList();
                    return "%d partitions and clients got nothing done in the %d s after %s, such as %s."
                            .formatted(
                                    idle.size(),
                                    limit.toSeconds(),
                                    Clock.format(sinceUs),
                                    idle.stream().limit(10).toList());
                });
    }

    /** Stops the writers, lets every reader reach the end, and then reads both clusters afresh. */
    public void finish() {
        finish(() -> {});
    }

    public void finish(Runnable beforeReading) {
        for (Order stop : List.of(Order.STOP_SOURCES, Order.STOP_PIPELINE)) {
            order(stop);
            meeting.after(stop, addresses);
        }
        beforeReading.run();
        order(Order.READ_TO_END);
    }

    /** Reads what has been written since {@link #finish}. */
    public void readReplayed() {
        order(Order.READ_REPLAYED);
    }

    private void order(Order order) {
        List<Callable<Order>> tasks = shares.stream()
                .<Callable<Order>>map(share -> () -> {
                    share.obey(order);
                    return order;
                })
                .toList();
        ExecutorService threads = Executors.newCachedThreadPool();
        try {
            for (Future<Order> done : threads.invokeAll(tasks)) {
                done.get();
            }
        } catch (ExecutionException e) {
            throw e.getCause() instanceof Refusal refusal ? refusal : new IllegalStateException(e.getCause());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new Refusal("The load was interrupted; run the drill again.");
        } finally {
            threads.shutdown();
        }
    }

    @Override
    public void close() throws IOException {
        Utils.closeAll(shares.toArray(Closeable[]::new));
    }
}
