package io.twinlog.cli.verify;

import io.twinlog.cli.Remote;
import io.twinlog.client.Endpoint;
import io.twinlog.core.Futures;
import io.twinlog.core.Refusal;
import io.twinlog.core.call.NoAnswer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.internal.MemoryRecords;

/**
 * Compares a link's partitions on both clusters. It works in rounds: look up the leaders, read as far as both copies
 * go, and try again with what is left, since leaders move and one copy is usually a little behind.
 */
public final class Verifier {
    private static final int THREADS = 16;
    private static final int MOST_PARTITIONS_A_REQUEST = 500;
    private static final Duration ROUND_PAUSE = Duration.ofMillis(200);
    private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(2);

    private record Leaders(Endpoint here, Endpoint there) {}

    private final Remote local;
    private final Remote peer;
    private final String peerClusterId;
    private final Consumer<String> progress;
    private final List<Comparison> all = new ArrayList<>();

    public Verifier(Remote local, Remote peer, String peerClusterId, Consumer<String> progress) {
        this.local = local;
        this.peer = peer;
        this.peerClusterId = peerClusterId;
        this.progress = progress;
    }

    /** @param patience how long to wait with no progress, before what one copy lacks counts as a difference */
    public Verdict verify(Predicate<String> topics, Duration patience) throws InterruptedException {
        ExecutorService pool = Executors.newFixedThreadPool(THREADS);
        ScheduledExecutorService ticker = Executors.newSingleThreadScheduledExecutor();
        try {
            Side here = here();
            Side there = there();
            plan(here, there, topics);
            ticker.scheduleAtFixedRate(
                    this::tell, PROGRESS_INTERVAL.toMillis(), PROGRESS_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
            long progressNanos = System.nanoTime();
            while (true) {
                long before = sum(one -> one.offsets);
                round(here, there, pool);
                progressNanos = sum(one -> one.offsets) > before ? System.nanoTime() : progressNanos;
                if (open().isEmpty() || System.nanoTime() - progressNanos > patience.toNanos()) {
                    open().forEach(Comparison::giveUp);
                    return verdict();
                }
                Thread.sleep(ROUND_PAUSE.toMillis());
                here = here();
                there = there();
            }
        } finally {
            pool.shutdownNow();
            ticker.shutdownNow();
        }
    }

    private Side here() {
        Side here = new Side("this cluster", local);
        if (here.clusterId().equals(peerClusterId)) {
            throw new Refusal("This listener sends its clients on to the other cluster, which would be compared with"
                    + " itself; give a direct listener as --bootstrap-server.");
        }
        return here;
    }

    private Side there() {
        Side there = new Side("the other cluster", peer);
        if (!there.clusterId().equals(peerClusterId)) {
            throw new Refusal(
                    "The other cluster's address leads to cluster %s, not to %s; give one of its direct listeners as --peer-bootstrap-server."
                            .formatted(there.clusterId(), peerClusterId));
        }
        return there;
    }

    private void plan(Side here, Side there, Predicate<String> topics) {
        Set<String> compacted = new HashSet<>(here.compacted(topics));
        compacted.addAll(there.compacted(topics));
        Stream.concat(here.partitions(topics), there.partitions(topics))
                .distinct()
                .sorted(Comparator.comparing(TopicPartition::topic).thenComparingInt(TopicPartition::partition))
                .forEach(partition -> all.add(new Comparison(partition, compacted.contains(partition.topic()))));
    }

    private void round(Side here, Side there, ExecutorService pool) {
        Map<Leaders, List<Comparison>> groups = new HashMap<>();
        for (Comparison one : open()) {
            Endpoint ours = here.leader(one.partition);
            Endpoint theirs = there.leader(one.partition);
            if (!here.has(one.partition) || !there.has(one.partition)) {
                one.blocked("it is missing on " + (here.has(one.partition) ? there : here).name);
            } else if (!here.topicId(one.partition).equals(there.topicId(one.partition))) {
                one.blocked("the topic has another ID on each cluster");
                one.giveUp();
            } else if (ours == null || theirs == null) {
                one.blocked("it has no leader on " + (ours == null ? here : there).name);
            } else {
                groups.computeIfAbsent(new Leaders(ours, theirs), key -> new ArrayList<>())
                        .add(one);
            }
        }
        List<CompletableFuture<Void>> work = new ArrayList<>();
        int shares = Math.max(1, THREADS / Math.max(1, groups.size()));
        groups.forEach((leaders, group) -> {
            int size = Math.min(MOST_PARTITIONS_A_REQUEST, (group.size() + shares - 1) / shares);
            for (int from = 0; from < group.size(); from += size) {
                List<Comparison> part = group.subList(from, Math.min(from + size, group.size()));
                work.add(CompletableFuture.runAsync(() -> read(here, there, leaders, part), pool));
            }
        });
        Futures.await(Futures.all(work));
    }

    private static void read(Side here, Side there, Leaders leaders, List<Comparison> group) {
        try {
            var ours = here.ranges(leaders.here(), group);
            var theirs = there.ranges(leaders.there(), group);
            List<Comparison> reading = new ArrayList<>();
            for (Comparison one : group) {
                Comparison.Range ourRange = ours.get(one.partition);
                Comparison.Range theirRange = theirs.get(one.partition);
                if (ourRange != null && theirRange != null) {
                    one.bound(ourRange, theirRange);
                    reading.add(one);
                }
            }
            for (boolean moved = true; moved; ) {
                reading.removeIf(one -> !one.wantsRecords());
                moved = !reading.isEmpty()
                        && compare(reading, here.fetch(leaders.here(), reading), there.fetch(leaders.there(), reading));
            }
        } catch (NoAnswer e) {
            group.forEach(one -> one.blocked("it could not be read: " + e.getMessage()));
        }
    }

    /** One that only one copy could serve waits for the next round, or it could use up every fetch. */
    private static boolean compare(
            List<Comparison> reading,
            Map<TopicPartition, MemoryRecords> ours,
            Map<TopicPartition, MemoryRecords> theirs) {
        boolean moved = false;
        for (Comparison one : List.copyOf(reading)) {
            MemoryRecords here = ours.getOrDefault(one.partition, MemoryRecords.EMPTY);
            MemoryRecords there = theirs.getOrDefault(one.partition, MemoryRecords.EMPTY);
            try {
                if (one.compare(here, there)) {
                    moved = true;
                } else if (!moved && (here.sizeInBytes() > 0 || there.sizeInBytes() > 0)) {
                    moved = reading.remove(one);
                }
            } catch (KafkaException e) {
                one.differ(one.position(), "a batch cannot be read: " + e.getMessage());
            }
        }
        return moved;
    }

    private List<Comparison> open() {
        return all.stream().filter(one -> !one.done()).toList();
    }

    private void tell() {
        progress.accept("Compared %,d offsets (%,d MB) so far."
                .formatted(sum(one -> one.offsets), sum(one -> one.bytes) / 1_000_000));
    }

    private Verdict verdict() {
        List<Difference> differences =
                all.stream().flatMap(one -> Stream.ofNullable(one.difference())).toList();
        return new Verdict(
                differences.isEmpty(),
                all.size(),
                sum(one -> one.offsets),
                sum(one -> one.bytes),
                sum(one -> one.compaction.oneSided),
                sum(one -> one.compaction.unproven),
                differences);
    }

    private long sum(ToLongFunction<Comparison> figure) {
        return all.stream().mapToLong(figure).sum();
    }
}
