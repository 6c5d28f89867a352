package io.twinlog.frameworks;

import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.java.tuple.Tuple3;
import org.apache.flink.connector.kafka.source.KafkaSource;
import org.apache.flink.connector.kafka.source.reader.deserializer.KafkaRecordDeserializationSchema;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.util.Collector;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** Counts the input in Flink's state, and prints {@code counted} with each record's partition, offset and count. */
final class FlinkReader implements KafkaRecordDeserializationSchema<Tuple3<Integer, Long, Long>> {
    private static final long serialVersionUID = 1;

    static DataStream<Long> counts(StreamExecutionEnvironment environment, Job job) {
        var source = KafkaSource.<Tuple3<Integer, Long, Long>>builder()
                .setBootstrapServers(job.bootstrapServers())
                .setTopics(job.input())
                .setGroupId(job.name())
                .setDeserializer(new FlinkReader())
                .build();
        return environment
                .fromSource(source, WatermarkStrategy.noWatermarks(), "input")
                .keyBy(record -> record.f0, Types.INT)
                .reduce((before, next) -> Tuple3.of(next.f0, next.f1, before.f2 + next.f2))
                .map(
                        counted -> {
                            Job.say("counted", counted.f0, counted.f1, counted.f2);
                            return counted.f2;
                        },
                        Types.LONG);
    }

    @Override
    public void deserialize(ConsumerRecord<byte[], byte[]> record, Collector<Tuple3<Integer, Long, Long>> out) {
        out.collect(Tuple3.of(record.partition(), record.offset(), 1L));
    }

    @Override
    public TypeInformation<Tuple3<Integer, Long, Long>> getProducedType() {
        return Types.TUPLE(Types.INT, Types.LONG, Types.LONG);
    }
}
