package io.twinlog.core.receipts;

import io.twinlog.core.receipts.Neighbours.BrokerEpoch;
import io.twinlog.core.receipts.Neighbours.ReportSilence;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** The controller's memory of what {@link Neighbours} have just reported. One thread uses it. */
public final class SilenceReports {
    /** A watcher repeats its report at each look. */
    private static final long FRESH_NANOS = Neighbours.LOOK.multipliedBy(5).toNanos();

    private record Report(int watcher, BrokerEpoch silent) {}

    private final Map<Report, Long> reportedNanos = new HashMap<>();

    /** Takes in a report. Returns whether all watchers now agree, and the controller's last heartbeat is no news to them. */
    public boolean confirm(ReportSilence call, long heartbeatNanos, long nowNanos) {
        reportedNanos.values().removeIf(nanos -> nowNanos - nanos > FRESH_NANOS);
        long silentNanos = Math.min(TimeUnit.MILLISECONDS.toNanos(call.silentMs()), Neighbours.SILENCE.toNanos());
        if (nowNanos - heartbeatNanos < silentNanos) {
            return false;
        }
        reportedNanos.put(new Report(call.watcher(), call.silent()), nowNanos);
        return reportedNanos.keySet().stream()
                        .filter(report -> report.silent().equals(call.silent()))
                        .count()
                >= Neighbours.WATCHERS;
    }
}
