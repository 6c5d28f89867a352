package io.twinlog.frameworks;

import java.util.Collections;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.StreamsConfig;
import org.apache.kafka.streams.kstream.Consumed;
import org.apache.kafka.streams.kstream.Grouped;
import org.apache.kafka.streams.kstream.Materialized;
import org.apache.kafka.streams.kstream.Produced;
import org.apache.kafka.streams.processor.api.ContextualProcessor;
import org.apache.kafka.streams.processor.api.Record;
import org.apache.kafka.streams.state.Stores;

/** Copies its input through a repartition topic and a store. It writes a value once for each time that it has counted it. */
final class StreamsApplication {
    private StreamsApplication() {}

    static void start(Job job, String guarantee) {
        StreamsBuilder builder = new StreamsBuilder();
        builder.stream(job.input(), Consumed.with(Serdes.String(), Serdes.String()))
                .process(KeyByPlace::new)
                .groupByKey(Grouped.with(Serdes.String(), Serdes.String()))
                .count(Materialized.<String, Long>as(Stores.persistentKeyValueStore("counts"))
                        .withCachingDisabled())
                .toStream()
                .flatMapValues((key, count) -> Collections.nCopies(count.intValue(), key.split(" ")[1]))
                .to(
                        job.name(),
                        Produced.with(
                                Serdes.String(),
                                Serdes.String(),
                                (topic, key, value, all) -> Optional.of(Set.of(Integer.parseInt(key.split(" ")[0])))));
        KafkaStreams streams = new KafkaStreams(
                builder.build(),
                new StreamsConfig(Map.of(
                        "bootstrap.servers", job.bootstrapServers(),
                        "application.id", job.name(),
                        "state.dir", job.folder().toString(),
                        "processing.guarantee", guarantee)));
        streams.setStateListener((state, previous) -> {
            if (state == KafkaStreams.State.PENDING_ERROR) {
                Job.say("failed", state);
            }
        });
        streams.start();
    }

    private static final class KeyByPlace extends ContextualProcessor<String, String, String, String> {
        @Override
        public void process(Record<String, String> input) {
            context()
                    .forward(input.withKey(
                            context().recordMetadata().orElseThrow().partition() + " " + input.value()));
        }
    }
}
