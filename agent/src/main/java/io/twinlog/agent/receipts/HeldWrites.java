package io.twinlog.agent.receipts;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.network.Pipelining;
import io.twinlog.agent.producers.SequenceGaps;
import io.twinlog.core.link.Link;
import io.twinlog.core.receipts.Waits.Need;
import io.twinlog.core.receipts.Waits.Outcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.ProduceResponse.PartitionResponse;
import org.apache.kafka.network.Request;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import scala.Function1;
import scala.runtime.BoxedUnit;

/**
 * Holds the answer to a write with {@code acks=all}, once Kafka would give it, until a receipt covers the write. A retry
 * of a stored batch comes with the original's offsets, and so waits for the same receipt.
 */
final class HeldWrites {
    private static final Logger LOG = LoggerFactory.getLogger(HeldWrites.class);

    /** Kafka takes one batch for each partition of a request. */
    private record Write(TopicIdPartition partition, long records) {}

    private final Broker broker;
    private final Ledgers ledgers;
    /** The request that this thread is handling. */
    private final ThreadLocal<@Nullable Request> handling = new ThreadLocal<>();

    HeldWrites(Broker broker, Ledgers ledgers) {
        this.broker = broker;
        this.ledgers = ledgers;
        broker.requests().before(ApiKeys.PRODUCE, request -> {
            handling.set(request);
            return false;
        });
    }

    /** Runs before a client's records are appended, and returns what Kafka is to call with its answer. */
    Function1<Map<TopicIdPartition, PartitionResponse>, BoxedUnit> appending(
            long timeoutMs,
            scala.collection.Map<TopicIdPartition, MemoryRecords> records,
            Function1<Map<TopicIdPartition, PartitionResponse>, BoxedUnit> respond) {
        if (broker.links().isEmpty()) {
            return respond;
        }
        // Of every topic, since one may begin to be held before Kafka answers.
        List<Write> writes = new ArrayList<>(records.size());
        records.foreach(each -> {
            RecordBatch batch = each._2().firstBatch();
            // A transaction's commit waits for all of it.
            return batch != null
                    && !batch.isTransactional()
                    && writes.add(new Write(each._1(), batch.nextOffset() - batch.baseOffset()));
        });
        long deadlineNanos = System.nanoTime() + Duration.ofMillis(timeoutMs).toNanos();
        Request request = overlapping(records);
        return answers -> {
            if (request != null && SequenceGaps.dependsOnRefusals(request.context()) && refusesNone(answers)) {
                readPast(request);
            }
            hold(writes, answers, deadlineNanos, () -> respond.apply(answers));
            return BoxedUnit.UNIT;
        };
    }

    /** Only the answer is left, so the connection's next request need not wait for a receipt. */
    void appended(scala.collection.Map<TopicIdPartition, MemoryRecords> records) {
        Request request = overlapping(records);
        handling.set(null);
        if (request != null && !SequenceGaps.dependsOnRefusals(request.context())) {
            readPast(request);
        }
    }

    /** The request, if its answer will be held. Kafka appends a transaction's records later, on any thread. */
    private @Nullable Request overlapping(scala.collection.Map<TopicIdPartition, MemoryRecords> records) {
        return records.exists(each -> ledgers.holder(each._1().topic()) != null)
                        && !records.exists(each -> isTransactional(each._2()))
                ? handling.get()
                : null;
    }

    private void readPast(Request request) {
        Pipelining.readPast(broker.requests().apis().requestChannel(), request);
    }

    private static boolean refusesNone(Map<TopicIdPartition, PartitionResponse> answers) {
        return answers.values().stream().allMatch(answer -> answer.error == Errors.NONE);
    }

    private static boolean isTransactional(MemoryRecords records) {
        RecordBatch first = records.firstBatch();
        return first != null && first.isTransactional();
    }

    private void hold(
            List<Write> writes,
            Map<TopicIdPartition, PartitionResponse> answers,
            long deadlineNanos,
            Runnable respond) {
        List<CompletableFuture<?>> waits = new ArrayList<>();
        for (Write write : writes) {
            String topic = write.partition().topic();
            Link link = ledgers.holder(topic);
            PartitionResponse answer = link == null ? null : answers.get(write.partition());
            if (link != null && answer != null && answer.error == Errors.NONE) {
                TopicPartition name = write.partition().topicPartition();
                long end = answer.baseOffset < 0 ? ledgers.highWatermark(name) : answer.baseOffset + write.records();
                waits.add(ledgers.await(
                                link,
                                name,
                                new Need(held -> held.selectsTopic(topic), receipt -> receipt.kept() >= end),
                                Duration.ofNanos(deadlineNanos - System.nanoTime()))
                        .thenAccept(outcome -> answer.error = error(outcome)));
            }
        }
        if (waits.isEmpty()) {
            respond.run();
            return;
        }
        CompletableFuture.allOf(waits.toArray(CompletableFuture[]::new))
                .thenRun(respond)
                .exceptionally(failure -> {
                    LOG.error("Could not answer a write that had waited for the standby", failure);
                    return null;
                });
    }

    /** As when Kafka's own replicas are late, the write may be stored all the same, and producers retry it. */
    private static Errors error(Outcome outcome) {
        return switch (outcome) {
            case RELEASED -> Errors.NONE;
            case TIMED_OUT -> Errors.REQUEST_TIMED_OUT;
            case ABANDONED -> Errors.NOT_LEADER_OR_FOLLOWER;
        };
    }
}
