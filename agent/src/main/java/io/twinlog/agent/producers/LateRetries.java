package io.twinlog.agent.producers;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Component;
import io.twinlog.agent.log.Batches;
import io.twinlog.agent.log.RemoteTier;
import io.twinlog.core.producers.Recent;
import io.twinlog.core.producers.Sequences.Place;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.NotLeaderOrFollowerException;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.storage.internals.log.BatchMetadata;
import org.apache.kafka.storage.internals.log.ProducerStateEntry;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/**
 * Finds a retried batch that is in the log, but that Kafka has forgotten. Told "out of order", the client would store it
 * again. Kafka remembers a producer's last five batches, and after a restart only the last. A flip can pass the five, since
 * a Java client goes on at the new writer while a request to the old one has yet to time out.
 */
public final class LateRetries implements Component {
    private static final int MAX_REMEMBERED = 10_000;
    private static final long FIRST_SPAN = 1 << 10;
    /** Together the spans reach about eight million records back from the producer's last one. */
    private static final long LAST_SPAN = 1 << 22;

    private static final int REMOTE_BYTES = 1 << 20;

    private final Executor searcher;
    private final Recent<Retry, CompletableFuture<Optional<BatchMetadata>>> searches = new Recent<>(MAX_REMEMBERED);

    /** @param leaderEpoch under another leader in between, the log may have lost what was found */
    private record Retry(TopicPartition partition, int leaderEpoch, long producerId, short epoch, int firstSequence) {
        boolean isOfSameProducer(RecordBatch batch) {
            return batch.producerId() == producerId && batch.producerEpoch() == epoch;
        }
    }

    public LateRetries(Executor searcher) {
        this.searcher = searcher;
    }

    /** Kafka answers with what this returns as for any repeat, so only once the batch is replicated. */
    public static Optional<BatchMetadata> recall(ProducerStateEntry last, RecordBatch sent) throws IOException {
        Broker broker = Broker.running();
        if (broker == null || SequenceGaps.place(last, sent.producerEpoch(), sent.baseSequence()) != Place.BEHIND) {
            return Optional.empty();
        }
        UnifiedLog log = FalseRetries.appendedLog();
        return SequenceGaps.isOrWasLinked(
                        broker.view(), log.topicPartition(), log.latestEpoch().orElse(-1))
                ? broker.service(LateRetries.class).find(log, last, sent)
                : Optional.empty();
    }

    /** A client that numbers its batches anew after an abort must not have one taken for a batch of a transaction that has ended. */
    public static Optional<BatchMetadata> confirm(ProducerStateEntry last, RecordBatch sent, BatchMetadata stored) {
        Broker broker = Broker.running();
        long begun = last.currentTxnFirstOffset().orElse(Long.MAX_VALUE);
        if (broker == null || !sent.isTransactional() || stored.firstOffset() >= begun) {
            return Optional.of(stored);
        }
        UnifiedLog log = FalseRetries.appendedLog();
        int leaderEpoch = log.latestEpoch().orElse(-1);
        if (!SequenceGaps.isOrWasLinked(broker.view(), log.topicPartition(), leaderEpoch)) {
            return Optional.of(stored);
        }
        return last.batchMetadata().stream()
                .filter(later -> later.firstOffset() >= begun
                        && later.firstSeq() == sent.baseSequence()
                        && later.lastSeq() == sent.lastSequence())
                .findFirst();
    }

    /** Runs under the log's lock, so the search is made elsewhere and a later retry gets its outcome. */
    Optional<BatchMetadata> find(UnifiedLog log, ProducerStateEntry last, RecordBatch sent) throws IOException {
        Retry retry = new Retry(
                log.topicPartition(),
                log.latestEpoch().orElse(-1),
                sent.producerId(),
                sent.producerEpoch(),
                sent.baseSequence());
        CompletableFuture<Optional<BatchMetadata>> search = searches.get(retry);
        if (search == null || search.isCompletedExceptionally()) {
            long end = last.lastDataOffset() + 1;
            search = CompletableFuture.supplyAsync(() -> search(log, retry, end), searcher);
            searches.put(retry, search);
        }
        if (!search.isDone() || search.isCompletedExceptionally()) {
            throw new NotLeaderOrFollowerException("This batch may have been stored already.");
        }
        // The same records in a transaction that has ended were sent again on purpose.
        long from = sent.isTransactional() ? last.currentTxnFirstOffset().orElse(Long.MAX_VALUE) : 0;
        Optional<BatchMetadata> stored =
                search.join().filter(batch -> batch.lastSeq() == sent.lastSequence() && batch.firstOffset() >= from);
        return stored.isPresent() && FalseRetries.isSame(log, stored.get(), sent) ? stored : Optional.empty();
    }

    private static Optional<BatchMetadata> search(UnifiedLog log, Retry retry, long before) {
        long end = before;
        for (long span = FIRST_SPAN; span <= LAST_SPAN && end > log.logStartOffset(); end -= span, span *= 2) {
            Optional<RecordBatch> last = lastUpTo(log, retry, Math.max(log.logStartOffset(), end - span), end);
            if (last.isPresent()) {
                return last.filter(batch -> batch.baseSequence() == retry.firstSequence())
                        .map(batch -> new BatchMetadata(
                                batch.lastSequence(),
                                batch.lastOffset(),
                                (int) (batch.lastOffset() - batch.baseOffset()),
                                batch.maxTimestamp()));
            }
        }
        return Optional.empty();
    }

    /** The producer's last batch in a range that does not come after the retried one. Reads only headers. */
    private static Optional<RecordBatch> lastUpTo(UnifiedLog log, Retry retry, long from, long end) {
        RecordBatch last = null;
        for (long next = from, before = -1; next < end && next > before; ) {
            before = next;
            for (RecordBatch batch : Batches.read(
                            log, next, RemoteTier.isOnlyRemote(log, next) ? REMOTE_BYTES : Integer.MAX_VALUE)
                    .batches()) {
                next = batch.nextOffset();
                if (batch.baseOffset() >= end) {
                    break;
                }
                if (retry.isOfSameProducer(batch)
                        && !batch.isControlBatch()
                        && batch.baseSequence() <= retry.firstSequence()) {
                    last = batch;
                }
            }
        }
        return Optional.ofNullable(last);
    }
}
