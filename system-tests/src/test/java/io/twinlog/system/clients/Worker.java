package io.twinlog.system.clients;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.errors.StreamsUncaughtExceptionHandler.StreamThreadExceptionResponse;
import org.apache.kafka.streams.kstream.Consumed;
import org.apache.kafka.streams.kstream.Produced;

/** One Java client on a thread of its own, which takes one step after another and closes it in the end. */
final class Worker {
    static final String TOPIC = "orders";
    static final String RESULTS = "results";
    private static final Duration PAUSE = Duration.ofSeconds(8);

    enum Kind {
        IDEMPOTENT,
        PLAIN,
        TRANSACTIONAL,
        CLASSIC,
        CONSUMER,
        /** An idempotent producer that pauses for longer than a keeper holds a quiet client. */
        SELDOM,
        /** An idempotent producer that does not await its answers, so that no socket to a leader is ever idle. */
        BUSY,
        /** A classic consumer that works on each poll's records for a second, with its sockets idle. */
        SLOW,
        /** A classic consumer that asks for its partitions' ends after each poll. */
        MEASURING,
        STREAMS,
        STREAMS_ONCE
    }

    final String name;
    final Kind kind;
    /** A producer's step N writes "NAME N", to the partitions in turn. */
    final AtomicInteger steps = new AtomicInteger();

    final AtomicInteger polls = new AtomicInteger();
    final Queue<Exception> errors = new ConcurrentLinkedQueue<>();
    final CompletableFuture<Void> ended;
    private final List<String> topics;
    private final int partitions;
    private final AtomicLong longestNanos = new AtomicLong();
    private volatile CompletableFuture<?> pause = CompletableFuture.completedFuture(null);
    private volatile long stepNanos = System.nanoTime();
    private final CountDownLatch stopped = new CountDownLatch(1);

    Worker(String name, Kind kind, int partitions, Map<String, Object> common) {
        this(name, kind, List.of(TOPIC), partitions, common);
    }

    /** A producer writes the topics in turn. */
    Worker(String name, Kind kind, List<String> topics, int partitions, Map<String, Object> common) {
        this.topics = topics;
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
        stopped.countDown();
    }

    /** A producer stays open, and writes nothing until then. */
    void pauseUntil(CompletableFuture<?> end) {
        pause = end;
    }

    private boolean stopsWithin(Duration time) {
        try {
            return stopped.await(time.toMillis(), TimeUnit.MILLISECONDS);
        } catch (InterruptedException e) {
            return true;
        }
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
            case CLASSIC, CONSUMER, SLOW, MEASURING -> {
                settings.putIfAbsent("group.id", name);
                settings.put("group.protocol", kind == Kind.CONSUMER ? "consumer" : "classic");
                read(settings);
                return;
            }
            case PLAIN -> settings.put("enable.idempotence", "false");
            case TRANSACTIONAL -> settings.put("transactional.id", name);
            case STREAMS, STREAMS_ONCE -> {
                process(settings);
                return;
            }
            case IDEMPOTENT, SELDOM, BUSY -> {}
        }
        // This paces it.
        settings.put("linger.ms", kind == Kind.BUSY ? "20" : "50");
        try (var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
            if (kind == Kind.TRANSACTIONAL) {
                producer.initTransactions();
            }
            do {
                pause.join();
                write(producer);
            } while (!stopsWithin(kind == Kind.SELDOM ? PAUSE : Duration.ZERO));
        }
    }

    private void write(KafkaProducer<String, String> producer) {
        if (kind == Kind.BUSY) {
            producer.send(new ProducerRecord<>(TOPIC, UUID.randomUUID().toString(), name), (stored, failure) -> {
                if (failure == null) {
                    stepped();
                } else {
                    errors.add(failure);
                }
            });
            stopsWithin(Duration.ofMillis(5));
            return;
        }
        if (kind == Kind.TRANSACTIONAL) {
            producer.beginTransaction();
        }
        try {
            CompletableFuture<Exception> sent = new CompletableFuture<>();
            producer.send(
                    new ProducerRecord<>(
                            topics.get(steps.get() / partitions % topics.size()),
                            steps.get() % partitions,
                            null,
                            name + " " + steps.get()),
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

    private void process(Map<String, Object> settings) {
        Properties properties = new Properties();
        properties.putAll(settings);
        properties.put("application.id", name);
        properties.put("processing.guarantee", kind == Kind.STREAMS ? "at_least_once" : "exactly_once_v2");
        StreamsBuilder topology = new StreamsBuilder();
        topology.stream(topics, Consumed.with(Serdes.String(), Serdes.String()))
                .peek((key, value) -> stepped())
                .to(RESULTS, Produced.with(Serdes.String(), Serdes.String()));
        try (KafkaStreams streams = new KafkaStreams(topology.build(), properties)) {
            streams.setUncaughtExceptionHandler(failure -> {
                errors.add(new ExecutionException(failure));
                return StreamThreadExceptionResponse.REPLACE_THREAD;
            });
            streams.start();
            stopsWithin(Duration.ofDays(1));
        }
    }

    private void read(Map<String, Object> settings) {
        try (var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
            consumer.subscribe(topics);
            while (!stopsWithin(Duration.ofSeconds(kind == Kind.SLOW ? 1 : 0))) {
                polls.incrementAndGet();
                if (!consumer.poll(Duration.ofMillis(100)).isEmpty()) {
                    stepped();
                }
                if (kind == Kind.MEASURING) {
                    consumer.endOffsets(consumer.assignment());
                }
            }
        }
    }
}
