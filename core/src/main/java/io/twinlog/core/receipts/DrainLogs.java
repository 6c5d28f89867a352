package io.twinlog.core.receipts;

import io.twinlog.core.Call;

/**
 * To a broker of a writer that waits for its standby: appends nothing more to the logs that are far behind now. That lasts
 * for as long as the call is repeated within {@link Draining#LASTS}.
 */
public record DrainLogs(String link) implements Call<DrainLogs.Left> {
    /** @param bytes what awaits a receipt in those logs */
    public record Left(long bytes) {}
}
