package io.twinlog.lab.drill.load;

import io.twinlog.lab.drill.plan.Client;
import io.twinlog.lab.drill.record.Clock;
import io.twinlog.lab.drill.record.Event.Committed;
import io.twinlog.lab.drill.record.Event.Unanswered;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** A group of one librdkafka consumer. Every other one stays seconds behind, so that it holds what it has fetched at each flip. */
final class LibrdkafkaGroup extends Worker {
    private static final int LAG_MS = 4000;
    private static final long PAUSE_MS = 200;

    private final Map<Integer, Long> reached = new ConcurrentHashMap<>();
    private volatile long lastReadUs;

    LibrdkafkaGroup(Stage stage, Client client) {
        super(stage, client);
    }

    @Override
    void work() throws InterruptedException {
        String topics = Arrays.stream(stage.layout.topicsOfGroup(client.index()))
                .mapToObj(stage.layout::topicName)
                .collect(Collectors.joining(","));
        try (Librdkafka consumer = new Librdkafka(stage, client, "consumer", this::heard)) {
            consumer.tell(topics, client.index() % 2 == 0 ? LAG_MS : 0);
            while (!stage.finalEnds.isDone() && consumer.isRunning()) {
                TimeUnit.MILLISECONDS.sleep(PAUSE_MS);
            }
            lastReadUs = Clock.nowUs();
            while (Clock.nowUs() - lastReadUs < Drain.STUCK_US && !atEnd()) {
                TimeUnit.MILLISECONDS.sleep(PAUSE_MS);
            }
            consumer.finish();
        }
    }

    private boolean atEnd() {
        long[] ends = stage.finalEnds.join();
        return stage.layout
                .partitionsOf(client)
                .allMatch(partition -> reached.getOrDefault(partition, 0L) >= ends[partition]);
    }

    private void heard(String[] words) {
        int partition = stage.layout.number(words[1], Integer.parseInt(words[2]));
        long offset = Long.parseLong(words[3]);
        long nowUs = Clock.nowUs();
        switch (words[0]) {
            case "read" -> {
                ByteBuffer value = ByteBuffer.wrap(Base64.getDecoder().decode(words[5]));
                stage.events.accept(Payload.read(partition, client, offset, Integer.parseInt(words[4]), value));
                lastReadUs = nowUs;
                ready = true;
            }
            case "end" -> reached.put(partition, offset);
            case "committed" ->
                stage.events.accept(new Committed(partition, client, offset, nowUs - Long.parseLong(words[4]), nowUs));
            default -> stage.events.accept(new Unanswered(partition, client, offset, nowUs));
        }
    }
}
