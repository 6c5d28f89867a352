package io.twinlog.cli.verify;

import io.twinlog.cli.Remote;
import io.twinlog.client.Endpoint;
import io.twinlog.core.Futures;
import io.twinlog.core.Refusal;
import io.twinlog.core.call.LocalCluster;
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
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Compares a link's partitions on both clusters. It works in rounds: look up the leaders, read as far as both copies
 * go, and try again with what is left, since leaders move and one copy is usually a little behind.
 */
public final class Verifier {
    /** Each has a fetch under way on both clusters, and needs room for the answers. */
    private static final int THREADS =
            (int) Math.max(4, Math.min(64, Runtime.getRuntime().maxMemory() / (64 << 20)));

    private static final int MOST_PARTITIONS_A_REQUEST = 500;
    private static final Duration ROUND_PAUSE = Duration.ofMillis(200);
    private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(2);

    /**
     * @param listed the link's own list of topics. Kafka's leaves out those that the caller may not see
     * @param sinceMs where to start by the records' timestamps; null for the whole logs
     */
    public record Scope(
            Predicate<String> topics,
            Supplier<List<LocalCluster.Topic>> listed,
            Share share,
            @Nullable Long sinceMs,
            boolean writesHere) {}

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
    public Verdict verify(Scope scope, Duration patience) throws InterruptedException {
        ExecutorService pool = Executors.newFixedThreadPool(THREADS);
        ExecutorService farSide = Executors.newFixedThreadPool(THREADS);
        ScheduledExecutorService ticker = Executors.newSingleThreadScheduledExecutor();
        try {
            Side here = here();
            Side there = there();
            Heads heads = plan(here, there, scope);
            ticker.scheduleAtFixedRate(
                    this::tell, PROGRESS_INTERVAL.toMillis(), PROGRESS_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
            long progressNanos = System.nanoTime();
            while (true) {
                long before = sum(one -> one.steps);
                round(new Reading(here, there, scope.sinceMs(), heads, farSide), pool);
                progressNanos = sum(one -> one.steps) > before ? System.nanoTime() : progressNanos;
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
            farSide.shutdownNow();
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

    private Heads plan(Side here, Side there, Scope scope) {
        Predicate<String> topics = scope.topics();
        List<LocalCluster.Topic> listed = scope.listed().get().stream()
                .filter(topic -> topics.test(topic.name()))
                .toList();
        Stream.of(here, there)
                .forEach(side -> side.requireVisible(listed.stream().map(LocalCluster.Topic::name)));
        Stream<TopicPartition> expected = listed.stream()
                .flatMap(topic -> IntStream.range(0, topic.partitions())
                        .mapToObj(index -> new TopicPartition(topic.name(), index)));
        Map<String, Side.Cleanup> ours = here.cleanups(topics);
        Map<String, Side.Cleanup> theirs = there.cleanups(topics);
        Set<String> compacted = Stream.concat(ours.entrySet().stream(), theirs.entrySet().stream())
                .filter(topic -> topic.getValue().compacts())
                .map(Map.Entry::getKey)
                .collect(Collectors.toCollection(HashSet::new));
        // A topic's gaps stay when its policy changes.
        Stream.of(here, there).forEach(side -> compacted.addAll(side.cleaned()));
        Stream.of(expected, here.partitions(topics), there.partitions(topics))
                .flatMap(some -> some)
                .distinct()
                .filter(scope.share()::has)
                .sorted(Comparator.comparing(TopicPartition::topic).thenComparingInt(TopicPartition::partition))
                .forEach(partition -> all.add(new Comparison(partition, compacted.contains(partition.topic()))));
        return new Heads(scope.writesHere(), scope.writesHere() ? ours : theirs);
    }

    private void round(Reading reading, ExecutorService pool) {
        Side here = reading.here();
        Side there = reading.there();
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
        int shares = THREADS / Math.max(1, groups.size()) + 1;
        groups.forEach((leaders, group) -> {
            int size = Math.min(MOST_PARTITIONS_A_REQUEST, (group.size() + shares - 1) / shares);
            for (int from = 0; from < group.size(); from += size) {
                List<Comparison> part = group.subList(from, Math.min(from + size, group.size()));
                work.add(CompletableFuture.runAsync(() -> reading.read(leaders.here(), leaders.there(), part), pool));
            }
        });
        Futures.await(Futures.all(work));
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
                0,
                differences);
    }

    private long sum(ToLongFunction<Comparison> figure) {
        return all.stream().mapToLong(figure).sum();
    }
}
