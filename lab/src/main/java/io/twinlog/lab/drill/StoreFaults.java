package io.twinlog.lab.drill;

import io.twinlog.lab.drill.plan.Layout;
import io.twinlog.lab.drill.plan.Profile;
import io.twinlog.lab.sandbox.Await;
import io.twinlog.lab.sandbox.Cluster;
import io.twinlog.lab.sandbox.RemoteStore;
import io.twinlog.lab.sandbox.Sandbox;
import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Keeps changing how well the remote stores of a tiered drill work, whatever else is going on. The seed chooses how. */
final class StoreFaults implements AutoCloseable {
    private static final List<RemoteStore.Condition> TROUBLES = List.of(
            new RemoteStore.Condition(200, 0),
            new RemoteStore.Condition(0, 30),
            new RemoteStore.Condition(0, 100),
            new RemoteStore.Condition(60_000, 0));
    private static final int SHORTEST_MS = 1_000;
    private static final int LONGEST_MS = 6_000;
    private static final int LOOK_MS = 1_000;

    /** For the next segment to go. */
    private static final Duration FREEING_LIMIT = Duration.ofMinutes(1);

    private final CountDownLatch closed = new CountDownLatch(1);
    private final List<CompletableFuture<Void>> running = new ArrayList<>();

    StoreFaults(Profile profile, Sandbox sandbox, long seed) {
        SplittableRandom all = new SplittableRandom(seed);
        for (Cluster cluster : profile.tiered() ? List.of(sandbox.east(), sandbox.west()) : List.<Cluster>of()) {
            SplittableRandom random = all.split();
            running.add(CompletableFuture.runAsync(
                    () -> trouble(RemoteStore.of(cluster), random), task -> new Thread(task, "store-faults").start()));
        }
    }

    private void trouble(RemoteStore store, SplittableRandom random) {
        try {
            while (!closed.await(2 * random.nextLong(SHORTEST_MS, LONGEST_MS), TimeUnit.MILLISECONDS)) {
                store.set(TROUBLES.get(random.nextInt(TROUBLES.size())));
                closed.await(random.nextLong(SHORTEST_MS, LONGEST_MS), TimeUnit.MILLISECONDS);
                store.set(RemoteStore.Condition.WELL);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** Leaves both stores well. */
    @Override
    public void close() {
        closed.countDown();
        running.forEach(CompletableFuture::join);
    }

    /** Waits until no running broker has a record of the tiered topics on its disk. Kafka uploads one segment of a partition at a time, so a backlog takes long. */
    static void awaitOnlyRemote(Layout layout, Sandbox sandbox) {
        List<Path> disks = Disasters.folders(Stream.of(sandbox.east(), sandbox.west())
                .flatMap(cluster -> cluster.brokers().stream())
                .filter(broker -> sandbox.isRunning(broker.name()))
                .toList());
        Supplier<List<Path>> local = () -> IntStream.range(0, layout.profile().partitions())
                .filter(partition -> layout.profile().tiered() && !layout.compacted(layout.topicOf(partition)))
                .mapToObj(layout::name)
                .flatMap(name -> disks.stream().map(disk -> disk.resolve(name.toString())))
                .flatMap(StoreFaults::segments)
                .toList();
        for (List<Path> left = local.get(); !left.isEmpty(); left = local.get()) {
            int before = left.size();
            Path example = left.get(0);
            Await.until(
                    FREEING_LIMIT,
                    () -> local.get().size() < before,
                    () -> before + " local segments were never freed, such as " + example + ".");
            Faults.sleep(LOOK_MS);
        }
    }

    private static Stream<Path> segments(Path folder) {
        File[] segments = folder.toFile().listFiles(file -> file.getName().endsWith(".log") && file.length() > 0);
        return Stream.ofNullable(segments).flatMap(Stream::of).map(File::toPath);
    }
}
