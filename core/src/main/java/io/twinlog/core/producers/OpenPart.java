package io.twinlog.core.producers;

import io.twinlog.core.report.AbortedTransaction;
import java.util.List;

/**
 * What one log shows of a transaction that is open in it. Times are by the clocks of that log's leaders.
 *
 * @param earlier the producer's last markers before it, of its epoch, oldest first
 * @param sinceMs no marker after this time is left out
 * @param inherited whether it began before the flip that brought its topic here
 */
public record OpenPart(AbortedTransaction transaction, List<Marker> earlier, long sinceMs, boolean inherited) {
    /** @param endsRecords false if no record precedes it, so that it may only repeat the last */
    public record Marker(long timeMs, boolean endsRecords) {}
}
