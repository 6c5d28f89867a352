package io.twinlog.lab.drill.load;

import io.twinlog.lab.drill.plan.Neighbour;
import io.twinlog.lab.drill.plan.Site;
import io.twinlog.lab.drill.record.Clock;
import io.twinlog.lab.drill.record.Event.Ended;
import io.twinlog.lab.drill.record.Event.Outcome;
import io.twinlog.lab.drill.record.NeighboursRecord;
import io.twinlog.lab.sandbox.Await;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.LongDeserializer;
import org.apache.kafka.common.serialization.LongSerializer;

/** Puts each transaction's number in every partition of a neighbour's topic and in its group's offset, and reads all back at the end. */
final class NeighbourPipeline implements Callable<NeighboursRecord> {
    /** So that a flip nearly always meets an open transaction. */
    private static final long OPEN_MS = 200;

    private static final Duration READ_LIMIT = Duration.ofSeconds(60);

    private final Neighbour neighbour;
    private final Bootstraps addresses;
    private final BooleanSupplier running;
    private final List<TopicPartition> partitions;
    private final List<Ended> told = new ArrayList<>();
    private long lastEndUs = Clock.nowUs();

    /** When its newest committed transaction began. */
    volatile long workedUs;

    NeighbourPipeline(Neighbour neighbour, Bootstraps addresses, BooleanSupplier running) {
        this.neighbour = neighbour;
        this.addresses = addresses;
        this.running = running;
        partitions = IntStream.range(0, Neighbour.PARTITIONS)
                .mapToObj(i -> new TopicPartition(neighbour.name(), i))
                .toList();
    }

    @Override
    public NeighboursRecord call() throws InterruptedException {
        try (var own = consumer(neighbour.site(), "group.id", neighbour.name())) {
            while (running.getAsBoolean()) {
                try {
                    produce(own);
                } catch (KafkaException | IllegalStateException e) {
                    note(Outcome.UNKNOWN, e + ", caused by " + e.getCause());
                    TimeUnit.SECONDS.sleep(1);
                }
            }
            Map<TopicPartition, Long> ends = own.endOffsets(partitions);
            List<List<Long>> found = new ArrayList<>(read(neighbour.site(), ends));
            if (neighbour.linked()) {
                found.addAll(read(neighbour.site().other(), ends));
            }
            OffsetAndMetadata offset = own.committed(Set.copyOf(partitions)).get(partitions.get(0));
            return new NeighboursRecord(neighbour, told, found, offset == null ? 0 : Long.parseLong(offset.metadata()));
        }
    }

    private void produce(KafkaConsumer<Long, Long> member) throws InterruptedException {
        Map<String, Object> settings = addresses.settingsFor(addresses.direct(neighbour.site()));
        settings.put("transactional.id", neighbour.name());
        var producer = new KafkaProducer<>(settings, new LongSerializer(), new LongSerializer());
        try {
            if (neighbour.protocol() == 1) {
                TransactionalWorker.keepToFirstProtocol(producer);
            }
            producer.initTransactions();
            while (running.getAsBoolean()) {
                long number = told.size() + 1L;
                Runnable records = () -> {
                    partitions.forEach(
                            to -> producer.send(new ProducerRecord<>(to.topic(), to.partition(), null, number)));
                    producer.flush();
                };
                Runnable offset = () -> producer.sendOffsetsToTransaction(
                        Map.of(partitions.get(0), new OffsetAndMetadata(0, Long.toString(number))),
                        member.groupMetadata());
                producer.beginTransaction();
                (number % 2 == 0 ? records : offset).run();
                TimeUnit.MILLISECONDS.sleep(OPEN_MS);
                (number % 2 == 0 ? offset : records).run();
                producer.commitTransaction();
                workedUs = lastEndUs;
                note(Outcome.COMMITTED, "");
            }
        } finally {
            producer.close(Duration.ZERO);
        }
    }

    private void note(Outcome outcome, String error) {
        long nowUs = Clock.nowUs();
        told.add(new Ended(told.size() + 1L, partitions.size(), outcome, lastEndUs, nowUs, nowUs, error));
        lastEndUs = nowUs;
    }

    /** A transaction that hangs ends the reading short, so that the later ones are missed. */
    private List<List<Long>> read(Site site, Map<TopicPartition, Long> ends) {
        List<List<Long>> found =
                partitions.stream().<List<Long>>map(each -> new ArrayList<>()).toList();
        try (var reader = consumer(site, "isolation.level", "read_committed")) {
            reader.assign(partitions);
            reader.seekToBeginning(partitions);
            Await.within(READ_LIMIT, () -> {
                reader.poll(Duration.ofMillis(200))
                        .forEach(record -> found.get(record.partition()).add(record.value()));
                return ends.entrySet().stream().allMatch(end -> reader.position(end.getKey()) >= end.getValue());
            });
        }
        return found;
    }

    private KafkaConsumer<Long, Long> consumer(Site site, String setting, String value) {
        Map<String, Object> settings = addresses.settingsFor(addresses.direct(site));
        settings.putAll(Map.of("enable.auto.commit", false, setting, value));
        return new KafkaConsumer<>(settings, new LongDeserializer(), new LongDeserializer());
    }
}
