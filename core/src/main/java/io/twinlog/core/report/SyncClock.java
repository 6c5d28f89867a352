package io.twinlog.core.report;

import io.twinlog.core.Futures;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Remembers the last success and the last error of one kind of sync. Any thread may use it. */
public final class SyncClock {
    private final String kind;
    private final LongSupplier nanos;
    private volatile @Nullable Long successAt;
    private volatile @Nullable String error;

    public SyncClock(String kind, LongSupplier nanos) {
        this.kind = kind;
        this.nanos = nanos;
    }

    public void succeeded() {
        successAt = nanos.getAsLong();
        error = null;
    }

    public void failed(Throwable failure) {
        error = Futures.message(failure);
    }

    public SyncHealth health() {
        Long at = successAt;
        return new SyncHealth(kind, at == null ? null : TimeUnit.NANOSECONDS.toMillis(nanos.getAsLong() - at), error);
    }
}
