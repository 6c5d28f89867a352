package io.twinlog.lab.bench;

import io.twinlog.core.Refusal;
import io.twinlog.lab.sandbox.Await;
import io.twinlog.lab.sandbox.Sandbox;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;

/** A topic with a few hot partitions, which is filled outside the link and then joins it. */
final class FirstCopy implements AutoCloseable {
    static final String TOPIC = "first-copy";
    private static final Duration LIMIT = Duration.ofMinutes(3);

    private final Sandbox sandbox;
    private final Site writer;
    private final Site standby;
    private final int records;

    FirstCopy(Sandbox sandbox, Plan plan) {
        List<TopicPartition> partitions = IntStream.range(0, 2 * plan.brokers())
                .mapToObj(index -> new TopicPartition(TOPIC, index))
                .toList();
        this.sandbox = sandbox;
        writer = new Site(Pair.connection(sandbox, sandbox.east().direct()), partitions);
        standby = new Site(Pair.connection(sandbox, sandbox.west().direct()), partitions);
        records = plan.records(plan.backlogMb());
        writer.createTopics();
        try (Producers producers = new Producers(
                Pair.connection(sandbox, sandbox.east().direct()),
                new Data(partitions, plan.recordBytes()),
                plan.recordsPerS())) {
            producers.burst(records);
        }
    }

    void begin() {
        sandbox.twinlog(Sandbox.EAST, "link", "alter", "--exclude-topics", "none");
    }

    /** Returns the seconds that it waited. */
    double awaitEnd() {
        long startNanos = System.nanoTime();
        Await.until(LIMIT, () -> standby.records() == records, () -> "The first copy did not end; see the logs.");
        return (System.nanoTime() - startNanos) / 1e9;
    }

    void checkAndDiscard() {
        if (!writer.digests().equals(standby.digests())) {
            throw new Refusal("The first copy differs from its source; see " + sandbox.dir() + ".");
        }
        writer.discard(true);
    }

    @Override
    public void close() {
        writer.close();
        standby.close();
    }
}
