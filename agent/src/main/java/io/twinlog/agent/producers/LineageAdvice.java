package io.twinlog.agent.producers;

import java.nio.ByteBuffer;
import net.bytebuddy.asm.Advice;
import org.apache.kafka.coordinator.transaction.TransactionLog;
import org.apache.kafka.coordinator.transaction.TxnTransitMetadata;
import org.jspecify.annotations.Nullable;

/** The advice that joins the transaction log's records to {@link StoredLineages}. */
@SuppressWarnings("UnusedVariable")
final class LineageAdvice {
    private LineageAdvice() {}

    static final class Write {
        @Advice.OnMethodExit
        static void exit(@Advice.Argument(0) TxnTransitMetadata entry, @Advice.Return(readOnly = false) byte[] value) {
            value = StoredLineages.append(entry, value);
        }
    }

    static final class Read {
        @Advice.OnMethodExit
        static void exit(
                @Advice.Argument(1) @Nullable ByteBuffer value, @Advice.Return TransactionLog.ReadResult read) {
            StoredLineages.read(read, value);
        }
    }
}
