package io.twinlog.lab.drill.load;

import io.twinlog.core.Refusal;
import io.twinlog.lab.drill.plan.Neighbour;
import io.twinlog.lab.drill.record.Clock;
import io.twinlog.lab.drill.record.NeighboursRecord;
import io.twinlog.lab.sandbox.Await;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.apache.kafka.clients.admin.NewTopic;

/** Runs the pipelines that a flip of the drill's link must leave alone. */
public final class Neighbours implements AutoCloseable {
    private static final Duration LIMIT = Duration.ofMinutes(2);

    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final Map<Neighbour, NeighbourPipeline> pipelines = new LinkedHashMap<>();
    private final List<Future<NeighboursRecord>> records = new ArrayList<>();
    private volatile boolean running = true;

    public void start(List<Neighbour> neighbours, Bootstraps addresses) {
        for (Neighbour neighbour : neighbours) {
            NewTopic topic = new NewTopic(neighbour.name(), Neighbour.PARTITIONS, Topics.REPLICAS);
            Topics.create(addresses, neighbour.site(), List.of(topic), 1);
            pipelines.put(neighbour, new NeighbourPipeline(neighbour, addresses, () -> running));
        }
        pipelines.values().forEach(pipeline -> records.add(threads.submit(pipeline)));
        awaitWork();
    }

    /** Stops them once each has committed again. */
    public List<NeighboursRecord> finish() throws InterruptedException {
        awaitWork();
        running = false;
        List<NeighboursRecord> all = new ArrayList<>();
        try {
            for (Future<NeighboursRecord> record : records) {
                all.add(record.get());
            }
        } catch (ExecutionException e) {
            throw new Refusal("A neighbour's records or offset could not be read: " + e.getCause());
        }
        return all;
    }

    private void awaitWork() {
        long sinceUs = Clock.nowUs();
        Supplier<List<String>> idle = () -> pipelines.entrySet().stream()
                .filter(each -> each.getValue().workedUs <= sinceUs)
                .map(each -> each.getKey().name())
                .toList();
        Await.until(LIMIT, () -> idle.get().isEmpty(), () -> "These neighbours commit nothing: " + idle.get());
    }

    @Override
    public void close() {
        running = false;
        threads.shutdownNow();
    }
}
