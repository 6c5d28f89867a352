package io.twinlog.lab.bench;

import static io.twinlog.lab.bench.Figures.percentileMs;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;

import io.twinlog.core.Futures;
import io.twinlog.core.Refusal;
import io.twinlog.lab.bench.Figures.Lag;
import io.twinlog.lab.bench.Producers.Sent;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;

/** Steady traffic, with readers on the standby that note when each record reaches them. */
final class LagRound {
    private static final int RECORDS_PER_S_A_READER = 250_000;
    private static final int MOST_SAMPLES = 1_000_000;
    private static final Duration POLL = Duration.ofMillis(100);
    private static final Duration LIMIT = Duration.ofMinutes(1);

    private final Plan plan;
    private final Site standby;
    private final Producers producers;
    private final long first;
    private final long[] readNanos;
    private final int[] partition;
    private final AtomicInteger unread;

    LagRound(Plan plan, Site standby, Producers producers) {
        int count = plan.recordsPerS() * (Pair.LEAD_IN_S + plan.seconds());
        this.plan = plan;
        this.standby = standby;
        this.producers = producers;
        first = producers.sent();
        readNanos = new long[count];
        partition = new int[count];
        unread = new AtomicInteger(count);
    }

    Lag measure() {
        List<Map.Entry<TopicPartition, Long>> ends =
                new ArrayList<>(standby.ends().entrySet());
        int readers = Math.max(1, plan.recordsPerS() / RECORDS_PER_S_A_READER);
        List<KafkaConsumer<byte[], byte[]>> consumers = IntStream.range(0, ends.size())
                .boxed()
                .collect(groupingBy(
                        i -> i % readers,
                        toMap(i -> ends.get(i).getKey(), i -> ends.get(i).getValue())))
                .values()
                .stream()
                .map(standby::consumer)
                .toList();
        CompletableFuture<Sent> sending =
                Threads.start(() -> producers.steady(plan.recordsPerS(), Pair.LEAD_IN_S + plan.seconds()));
        Threads.each(consumers, this::read);
        Sent sent = Futures.await(sending);
        IntToLongFunction lag = i -> readNanos[i] - sent.acknowledgedNanos()[i];
        double worst = samples().boxed().collect(groupingBy(i -> partition[i])).values().stream()
                .mapToDouble(indexes -> percentileMs(indexes.stream().mapToLong(lag::applyAsLong), 99))
                .max()
                .orElseThrow();
        return new Lag(
                percentileMs(samples().mapToLong(lag), 50),
                percentileMs(samples().mapToLong(lag), 99),
                worst,
                percentileMs(samples().mapToLong(i -> sent.acknowledgedNanos()[i] - sent.dueNanos(i)), 99));
    }

    private void read(KafkaConsumer<byte[], byte[]> consumer) {
        long deadlineNanos =
                System.nanoTime() + LIMIT.plusSeconds(plan.seconds()).toNanos();
        try (consumer) {
            while (unread.get() > 0) {
                var records = consumer.poll(POLL);
                long nowNanos = System.nanoTime();
                records.forEach(record -> {
                    int index = (int) (Data.number(record) - first);
                    readNanos[index] = nowNanos;
                    partition[index] = record.topic().hashCode() * plan.partitions() + record.partition();
                });
                if (unread.addAndGet(-records.count()) > 0 && nowNanos - deadlineNanos > 0) {
                    throw new Refusal(unread + " records never reached a reader; see the logs.");
                }
            }
        }
    }

    /** An odd step takes from every producer. */
    private IntStream samples() {
        int step = readNanos.length / MOST_SAMPLES | 1;
        return IntStream.iterate(Pair.LEAD_IN_S * plan.recordsPerS(), i -> i < readNanos.length, i -> i + step);
    }
}
