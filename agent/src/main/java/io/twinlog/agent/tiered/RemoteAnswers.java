package io.twinlog.agent.tiered;

import io.twinlog.agent.log.UnknownProducers;
import java.io.IOException;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.server.storage.log.FetchIsolation;
import org.apache.kafka.storage.internals.log.FetchDataInfo;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/** Kafka sends a remote segment's records unchecked, since it uploads only stable ones. A truncation or a recovery point can unsettle those. */
final class RemoteAnswers {
    private RemoteAnswers() {}

    /** The part of a read that its reader may have. */
    static FetchDataInfo bound(
            UnifiedLog log, FetchIsolation isolation, FetchDataInfo read, BooleanSupplier untruncated)
            throws IOException {
        boolean known = !UnknownProducers.include(log);
        long end =
                switch (isolation) {
                    case TXN_COMMITTED -> known ? log.lastStableOffset() : 0;
                    case HIGH_WATERMARK -> log.fetchOffsetSnapshot().highWatermark().messageOffset;
                    case LOG_END -> log.logEndOffset();
                };
        int bytes = 0;
        for (RecordBatch batch : read.records.batches()) {
            bytes += batch.baseOffset() < end ? batch.sizeInBytes() : 0;
        }
        return new FetchDataInfo(
                read.fetchOffsetMetadata,
                read.records.slice(0, untruncated.getAsBoolean() ? bytes : 0),
                read.firstEntryIncomplete,
                read.abortedTransactions);
    }
}
