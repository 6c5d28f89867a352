package io.twinlog.agent.fence;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Receipts;
import io.twinlog.agent.broker.Withdrawals;
import io.twinlog.core.Futures;
import io.twinlog.core.link.Internal;
import io.twinlog.core.link.Link;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import kafka.cluster.Partition;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.DescribeProducersResponseData.PartitionResponse;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.DescribeProducersResponse;
import org.apache.kafka.network.Request;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/** Kafka describes a partition's producers as of its log's end, so on a synchronous link the answer waits for that to cross. */
final class ProducerDescriptions {
    private static final long PAUSE_MILLIS = 50;

    private final Broker broker;

    ProducerDescriptions(Broker broker) {
        this.broker = broker;
    }

    void register() {
        broker.requests().gate(ApiKeys.DESCRIBE_PRODUCERS, this::pass);
    }

    private CompletableFuture<AbstractResponse> pass(Request request, AbstractResponse response) {
        List<CompletableFuture<PartitionResponse>> parts = new ArrayList<>();
        for (var topic : ((DescribeProducersResponse) response).data().topics()) {
            Link link = broker.view().linkOfTopic(topic.name());
            if (topic.name().startsWith(Internal.PREFIX)) {
                // No client writes these. Kafka's tools ask about every topic that is listed, and give up at a refusal.
                topic.partitions().stream()
                        .filter(part -> part.errorCode() == Errors.TOPIC_AUTHORIZATION_FAILED.code())
                        .forEach(part -> part.setErrorCode(Errors.NONE.code()).setErrorMessage(null));
            } else if (link != null && link.phase().writerSide()) {
                topic.partitions().stream()
                        .filter(part -> part.errorCode() == Errors.NONE.code())
                        .forEach(part -> parts.add(onceCrossed(link, topic.name(), part)));
            }
        }
        return Futures.all(parts).thenApply(all -> response);
    }

    private CompletableFuture<PartitionResponse> onceCrossed(Link link, String topic, PartitionResponse part) {
        return crossed(link, new TopicPartition(topic, part.partitionIndex()))
                .orTimeout(CoordinatorGate.LIMIT.toMillis(), TimeUnit.MILLISECONDS)
                .handle((crossed, failure) -> failure == null
                        ? part
                        : part.setActiveProducers(List.of())
                                .setErrorCode(Withdrawals.error(ApiKeys.DESCRIBE_PRODUCERS)
                                        .code()));
    }

    private CompletableFuture<Void> crossed(Link link, TopicPartition name) {
        var replica = broker.server().replicaManager().onlinePartition(name);
        var log = broker.server().replicaManager().localLog(name);
        long end = log.isDefined() ? log.get().logEndOffset() : Long.MAX_VALUE;
        if (log.isEmpty() || replica.exists(Partition::isLeader)) {
            return broker.service(Receipts.class).crossed(link, name, end);
        }
        CompletableFuture<Void> crossed = new CompletableFuture<>();
        awaitWatermark(log.get(), end, crossed);
        return crossed;
    }

    /** A follower gets no receipts, but the watermark that it is told has waited for them. */
    private static void awaitWatermark(UnifiedLog log, long end, CompletableFuture<Void> reached) {
        if (log.highWatermark() >= end) {
            reached.complete(null);
        } else if (!reached.isDone()) {
            CompletableFuture.delayedExecutor(PAUSE_MILLIS, TimeUnit.MILLISECONDS, Runnable::run)
                    .execute(() -> awaitWatermark(log, end, reached));
        }
    }
}
