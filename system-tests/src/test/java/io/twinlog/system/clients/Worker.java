package io.twinlog.system.clients;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** One Java client on a thread of its own, which takes one step after another and closes it in the end. */
final class Worker {
    static final String TOPIC = "orders";

    enum Kind {
        IDEMPOTENT,
        PLAIN,
        TRANSACTIONAL,
        CLASSIC,
        CONSUMER
    }

    final String name;
    final Kind kind;
    /** A producer's step N writes "NAME N", to the partitions in turn. */
    final AtomicInteger steps = new AtomicInteger();

    final Queue<Exception> errors = new ConcurrentLinkedQueue<>();
    final CompletableFuture<Void> ended;
    private final int partitions;
    private final AtomicLong longestNanos = new AtomicLong();
    private volatile long stepNanos = System.nanoTime();
    private volatile boolean stops;

    Worker(String name, Kind kind, int partitions, Map<String, Object> common) {
        this.name = name;
        this.kind = kind;
        this.partitions = partitions;
        Map<String, Object> settings = new HashMap<>(common);
        settings.put("client.id", name);
        ended = CompletableFuture.runAsync(() -> work(settings), task -> {
            Thread thread = new Thread(task, name);
            thread.setDaemon(true);
            thread.start();
        });
    }

    void stop() {
        stops = true;
    }

    /** The longest time without a step since this was last asked. */
    Duration takeLongestGap() {
        return Duration.ofNanos(Math.max(longestNanos.getAndSet(0), System.nanoTime() - stepNanos));
    }

    private void stepped() {
        long now = System.nanoTime();
        longestNanos.accumulateAndGet(now - stepNanos, Math::max);
        stepNanos = now;
        steps.incrementAndGet();
    }

    private void work(Map<String, Object> settings) {
        switch (kind) {
            case CLASSIC, CONSUMER -> {
                settings.putAll(Map.of("group.id", name, "group.protocol", kind.name()));
                read(settings);
                return;
            }
            case PLAIN -> settings.put("enable.idempotence", "false");
            case TRANSACTIONAL -> settings.put("transactional.id", name);
            case IDEMPOTENT -> {}
        }
        // This paces it.
        settings.put("linger.ms", "50");
        try (var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
            if (kind == Kind.TRANSACTIONAL) {
                producer.initTransactions();
            }
            while (!stops) {
                write(producer);
            }
        }
    }

    private void write(KafkaProducer<String, String> producer) {
        if (kind == Kind.TRANSACTIONAL) {
            producer.beginTransaction();
        }
        try {
            CompletableFuture<Exception> sent = new CompletableFuture<>();
            producer.send(
                    new ProducerRecord<>(TOPIC, steps.get() % partitions, null, name + " " + steps.get()),
                    (stored, failure) -> sent.complete(failure));
            if (sent.join() != null) {
                throw new KafkaException(sent.join());
            }
            if (kind == Kind.TRANSACTIONAL) {
                repeatAtTimeouts(producer::commitTransaction);
            }
            stepped();
        } catch (KafkaException e) {
            errors.add(e);
            if (kind == Kind.TRANSACTIONAL) {
                repeatAtTimeouts(producer::abortTransaction);
            }
        }
    }

    private void repeatAtTimeouts(Runnable ending) {
        while (true) {
            try {
                ending.run();
                return;
            } catch (TimeoutException e) {
                errors.add(e);
            }
        }
    }

    private void read(Map<String, Object> settings) {
        try (var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
            consumer.subscribe(List.of(TOPIC));
            while (!stops) {
                if (!consumer.poll(Duration.ofMillis(100)).isEmpty()) {
                    stepped();
                }
            }
        }
    }
}
