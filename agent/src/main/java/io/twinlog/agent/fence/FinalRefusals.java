package io.twinlog.agent.fence;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.broker.Write;
import io.twinlog.agent.log.Internals;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Phase;
import io.twinlog.core.producers.Sequences;
import java.util.Collections;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import kafka.cluster.Partition;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.requests.DeleteRecordsRequest;
import org.apache.kafka.network.Request;
import org.apache.kafka.storage.internals.log.ProducerStateEntry;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/**
 * Finds the parts of a request that a cluster which does not write may refuse for good. A client takes that to mean that
 * nothing was done, so it must also hold for earlier tries, which this cluster may have taken while it was the writer.
 *
 * <p>After a final refusal in any partition, an idempotent producer numbers its other open batches anew. One that is stored
 * would then pass for new after the next flip. So a producer that may have written anywhere is never refused for good.
 */
public final class FinalRefusals {
    private final Broker broker;
    private final Listeners listeners;
    private final long startedMs = System.currentTimeMillis();

    /** Of each deletion of records, as judged on its arrival. */
    private final Map<Request, Set<TopicPartition>> untried = Collections.synchronizedMap(new WeakHashMap<>());

    FinalRefusals(Broker broker, Listeners listeners) {
        this.broker = broker;
        this.listeners = listeners;
    }

    void register() {
        broker.provide(FinalRefusals.class, this);
        broker.requests().before(ApiKeys.DELETE_RECORDS, this::deleting);
    }

    /** Once, as a deletion's answer leaves. */
    Predicate<TopicPartition> of(Request request) {
        Set<TopicPartition> judged = untried.remove(request);
        return name -> judged != null && judged.contains(name) && mayRefuse(request);
    }

    Predicate<TopicPartition> of(Write write) {
        return name -> write.has(name, Write.Note.UNTRIED) && mayRefuse(write.request());
    }

    private boolean mayRefuse(Request request) {
        return broker.links().stream().anyMatch(Fence::isFinal) && listeners.followed(request) == null;
    }

    /** On arrival, since Kafka drops the records before it answers. */
    public void judge(Write write) {
        if (!mayRefuse(write.request())) {
            return;
        }
        write.forEachPart((name, records) -> {
            if (isUntried(
                    name,
                    (link, log) -> records != null
                            && records.firstBatch() instanceof DefaultRecordBatch batch
                            && mayBeStored(link, log, batch))) {
                write.note(name, Write.Note.UNTRIED);
            }
        });
    }

    private boolean deleting(Request request) {
        for (var topic : request.body(DeleteRecordsRequest.class).data().topics()) {
            for (var asked : topic.partitions()) {
                TopicPartition name = new TopicPartition(topic.name(), asked.partitionIndex());
                if (isUntried(name, (link, log) -> isDeletedUpTo(log, asked.offset()))) {
                    untried.computeIfAbsent(request, first -> new HashSet<>()).add(name);
                }
            }
        }
        return false;
    }

    private static boolean isDeletedUpTo(UnifiedLog log, long offset) {
        long start = log.logStartOffset();
        return start > 0 && start == (offset == DeleteRecordsRequest.HIGH_WATERMARK ? log.highWatermark() : offset);
    }

    /** Any broker but the leader sends the client there. */
    private boolean isUntried(TopicPartition name, BiPredicate<Link, UnifiedLog> mayBeDone) {
        Link link = broker.view().linkOfTopic(name.topic());
        if (link == null || !Fence.isFinal(link)) {
            return false;
        }
        var log = broker.server().replicaManager().onlinePartition(name).flatMap(Partition::leaderLogIfLocal);
        return log.isDefined() && !mayBeDone.test(link, log.get());
    }

    private boolean mayBeStored(Link link, UnifiedLog log, DefaultRecordBatch batch) {
        if (!batch.hasProducerId()) {
            return false;
        }
        LinkView view = broker.view();
        long nextId = view.image().producerIds().nextProducerId();
        if (!batch.isTransactional() && !view.newProducers().include(batch.producerId(), nextId)) {
            return true;
        }
        // Until it has rejoined, a log that lost power may lack a batch that had crossed.
        if (link.phase() != Phase.FOLLOWING && batch.baseTimestamp() < startedMs) {
            return true;
        }
        synchronized (Internals.lock(log)) {
            return log.producerStateManager()
                    .lastEntry(batch.producerId())
                    .filter(producer -> mayRepeat(producer, batch))
                    .isPresent();
        }
    }

    /** A transactional producer numbers nothing anew: a refusal aborts all that it has open. */
    private static boolean mayRepeat(ProducerStateEntry producer, DefaultRecordBatch batch) {
        return !batch.isTransactional()
                || (producer.producerEpoch() == batch.producerEpoch()
                        && producer.batchMetadata().stream()
                                .anyMatch(stored -> !Sequences.isBefore(stored.lastSeq(), batch.baseSequence())));
    }
}
