package io.twinlog.frameworks;

import java.nio.charset.StandardCharsets;
import java.util.List;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.functions.MapFunction;
import org.apache.flink.api.common.state.ListStateDescriptor;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.connector.source.util.ratelimit.RateLimiterStrategy;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.connector.base.DeliveryGuarantee;
import org.apache.flink.connector.datagen.source.DataGeneratorSource;
import org.apache.flink.connector.kafka.sink.KafkaRecordSerializationSchema;
import org.apache.flink.connector.kafka.sink.KafkaSink;
import org.apache.flink.runtime.state.FunctionInitializationContext;
import org.apache.flink.runtime.state.FunctionSnapshotContext;
import org.apache.flink.streaming.api.checkpoint.CheckpointedFunction;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.sink.v2.DiscardingSink;
import org.apache.kafka.clients.producer.ProducerRecord;

/**
 * Counts from zero into each partition of its topic, through an exactly-once sink. It prints {@code restarted} with the
 * checkpoint that it has gone back to.
 */
final class FlinkApplication {
    private static final long CHECKPOINT_MS = 1000;
    private static final int RECORDS_A_SECOND = 60;

    private FlinkApplication() {}

    static void run(Job job) throws Exception {
        var environment = StreamExecutionEnvironment.createLocalEnvironment(1, configuration(job));
        environment.enableCheckpointing(CHECKPOINT_MS);
        var counter = new DataGeneratorSource<>(
                count -> count, Long.MAX_VALUE, RateLimiterStrategy.perSecond(RECORDS_A_SECOND), Types.LONG);
        var counts = environment.fromSource(counter, WatermarkStrategy.noWatermarks(), "counter");
        String topic = job.name();
        KafkaRecordSerializationSchema<Long> records = (count, context, timestamp) -> new ProducerRecord<>(
                topic,
                (int) (count % Job.PARTITIONS),
                new byte[0],
                Long.toString(count / Job.PARTITIONS).getBytes(StandardCharsets.UTF_8));
        counts.sinkTo(KafkaSink.<Long>builder()
                .setBootstrapServers(job.bootstrapServers())
                .setDeliveryGuarantee(DeliveryGuarantee.EXACTLY_ONCE)
                .setTransactionalIdPrefix(job.name())
                // Flink's default of an hour is more than Kafka's default allows.
                .setProperty("transaction.timeout.ms", "900000")
                .setRecordSerializer(records)
                .build());
        // The union makes the reader go back to its checkpoint whenever the sink does.
        counts.union(FlinkReader.counts(environment, job))
                .rebalance()
                .map(new SlowState())
                .sinkTo(new DiscardingSink<>());
        environment.execute();
    }

    private static Configuration configuration(Job job) {
        Configuration configuration = new Configuration();
        List.of(
                        "rest.bind-address",
                        "rest.address",
                        "jobmanager.bind-host",
                        "jobmanager.rpc.address",
                        "taskmanager.bind-host",
                        "taskmanager.host")
                .forEach(name -> configuration.setString(name, "127.0.0.1"));
        List.of("io.tmp.dirs", "web.tmpdir")
                .forEach(name -> configuration.setString(name, job.folder().toString()));
        configuration.setString("rest.bind-port", "0");
        // A failed send ends the sink's task manager. The spare ones stand in for those that a scheduler would start.
        configuration.setString("minicluster.number-of-taskmanagers", "6");
        configuration.setString(
                "execution.checkpointing.dir", job.folder().toUri().toString());
        configuration.setString("taskmanager.memory.network.min", "8m");
        configuration.setString("taskmanager.memory.network.max", "8m");
        return configuration;
    }

    /** Takes most of each interval to store its state, for which time the sink's last transaction waits to commit. */
    private static final class SlowState implements MapFunction<Long, Long>, CheckpointedFunction {
        private static final long serialVersionUID = 1;
        private static final long STORE_MS = 700;

        @Override
        public Long map(Long count) {
            return count;
        }

        @Override
        public void snapshotState(FunctionSnapshotContext context) throws InterruptedException {
            Thread.sleep(STORE_MS);
        }

        @Override
        public void initializeState(FunctionInitializationContext context) throws Exception {
            // A task without state is not told of the checkpoint.
            context.getOperatorStateStore()
                    .getListState(new ListStateDescriptor<>("some", Types.LONG))
                    .update(List.of(0L));
            context.getRestoredCheckpointId().ifPresent(checkpoint -> Job.say("restarted", checkpoint));
        }
    }
}
