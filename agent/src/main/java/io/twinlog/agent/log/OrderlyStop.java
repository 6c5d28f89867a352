package io.twinlog.agent.log;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Component;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.core.Futures;
import io.twinlog.core.link.Internal;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import net.bytebuddy.asm.Advice;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.image.MetadataDelta;
import org.apache.kafka.metadata.PartitionRegistration;
import org.apache.kafka.metadata.Replicas;
import org.apache.kafka.storage.internals.log.LocalLog;
import org.apache.kafka.storage.internals.log.LogConfig;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Others take a broker in controlled shutdown to have its records on disk, but Kafka syncs only as it ends. So from before
 * that shutdown, this keeps each log synced that the cluster may have to get back from here. Where more than the minimum are
 * in sync there is none, and a rolling restart costs nothing.
 */
public final class OrderlyStop implements Component {
    /** A broker may be stopped because its disk hangs, and must then give up its leaders. */
    private static final long PATIENCE_SECONDS = 10;

    private static volatile @Nullable OrderlyStop stopping;

    private final Broker broker;

    public OrderlyStop(Broker broker) {
        this.broker = broker;
        broker.provide(OrderlyStop.class, this);
    }

    /** Blocks. */
    public void begin() {
        stopping = this;
        sync();
    }

    /** Another replica may have left meanwhile. */
    @Override
    public void afterMetadata(LinkView previous, LinkView view, MetadataDelta delta) {
        if (stopping != null && delta.topicsDelta() != null) {
            sync();
        }
    }

    private void sync() {
        var topics = broker.view().image().topics().topicsByName().keySet();
        var logs = SyncedLogs.replicas(broker, topics.stream())
                .filter(log -> isNeeded(log.topicPartition(), log.config()))
                .filter(log -> log.recoveryPoint() < log.logEndOffset())
                .toList();
        try {
            if (!logs.isEmpty()) {
                Futures.await(CompletableFuture.runAsync(
                                () -> SyncedLogs.sync(broker, logs.stream()),
                                broker.threads().workers())
                        .orTimeout(PATIENCE_SECONDS, TimeUnit.SECONDS));
            }
        } catch (RuntimeException e) {
            LoggerFactory.getLogger(OrderlyStop.class)
                    .warn("The broker stops before it has synced its last replicas: reason={}", Futures.message(e));
        }
    }

    /** Whether Kafka goes on counting this replica as whole once it has left. */
    private boolean isNeeded(TopicPartition name, LogConfig settings) {
        LinkView view = broker.view();
        PartitionRegistration state = view.partitions(name.topic()).get(name.partition());
        return state != null
                && !view.links().isEmpty()
                && (Internal.isInternal(name.topic()) || view.linkOfTopic(name.topic()) != null)
                && (Replicas.contains(state.elr, broker.brokerId())
                        || (Replicas.contains(state.isr, broker.brokerId())
                                && state.isr.length <= settings.minInSyncReplicas));
    }

    public static boolean syncsEachAppend(LocalLog log) {
        OrderlyStop stop = stopping;
        return stop != null && stop.isNeeded(log.topicPartition(), log.config());
    }

    /** Kafka compares this with {@code flush.messages} after each append, under the log's lock. */
    static final class Unsynced {
        private Unsynced() {}

        @Advice.OnMethodExit
        static void exit(@Advice.This LocalLog log, @Advice.Return(readOnly = false) long records) {
            records = OrderlyStop.syncsEachAppend(log) ? Long.MAX_VALUE : records;
        }
    }
}
