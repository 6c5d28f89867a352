package io.twinlog.agent.producers;

import io.twinlog.core.link.EpochBands;
import io.twinlog.core.producers.Recent;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.server.storage.log.FetchIsolation;
import org.apache.kafka.storage.internals.log.EpochEntry;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/**
 * Finds a retried batch that crossed the cut, but is no longer among the five that Kafka remembers of its producer. A Java
 * client goes on at the new writer while that batch's request to the old one has yet to time out.
 */
final class LateRetries {
    private static final int MAX_REMEMBERED = 10_000;
    private static final long FIRST_SPAN = 1 << 10;
    /** Together the spans reach about eight million records back. */
    private static final long LAST_SPAN = 1 << 22;

    private final Executor searcher;
    private final Recent<Retry, CompletableFuture<Optional<RecordBatch>>> searches = new Recent<>(MAX_REMEMBERED);

    record Retry(TopicPartition partition, int generation, long producerId, short epoch, int firstSequence) {
        boolean isOfSameProducer(RecordBatch batch) {
            return batch.producerId() == producerId && batch.producerEpoch() == epoch;
        }
    }

    LateRetries(Executor searcher) {
        this.searcher = searcher;
    }

    /** Runs under the log's lock, so the search is made elsewhere and a later retry gets its outcome. */
    CompletableFuture<Optional<RecordBatch>> find(UnifiedLog log, Retry retry) {
        CompletableFuture<Optional<RecordBatch>> search = searches.get(retry);
        if (search == null || search.isCompletedExceptionally()) {
            search = CompletableFuture.supplyAsync(() -> search(log, retry), searcher);
            searches.put(retry, search);
        }
        return search;
    }

    /** The batch was unanswered at the cut, so it lies shortly before it. */
    private static Optional<RecordBatch> search(UnifiedLog log, Retry retry) {
        long end = log.leaderEpochCache().epochEntries().stream()
                .filter(entry -> EpochBands.bandOf(entry.epoch()) >= retry.generation())
                .mapToLong(EpochEntry::startOffset)
                .reduce(log.highWatermark(), Math::min);
        try {
            for (long span = FIRST_SPAN; span <= LAST_SPAN && end > log.logStartOffset(); end -= span, span *= 2) {
                Optional<RecordBatch> last = lastUpTo(log, retry, Math.max(log.logStartOffset(), end - span), end);
                if (last.isPresent()) {
                    return last.filter(batch -> batch.baseSequence() == retry.firstSequence());
                }
            }
            return Optional.empty();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The producer's last batch in a range that does not come after the retried one. Reads only headers. */
    private static Optional<RecordBatch> lastUpTo(UnifiedLog log, Retry retry, long from, long end) throws IOException {
        RecordBatch last = null;
        for (long next = from, before = -1; next < end && next > before; ) {
            before = next;
            for (RecordBatch batch : log.read(next, Integer.MAX_VALUE, FetchIsolation.HIGH_WATERMARK, true)
                    .records
                    .batches()) {
                next = batch.nextOffset();
                if (batch.baseOffset() >= end) {
                    break;
                }
                if (retry.isOfSameProducer(batch) && batch.baseSequence() <= retry.firstSequence()) {
                    last = batch;
                }
            }
        }
        return Optional.ofNullable(last);
    }
}
