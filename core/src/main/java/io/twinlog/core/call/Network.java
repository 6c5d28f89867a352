package io.twinlog.core.call;

import io.twinlog.core.Call;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Sends calls. */
public interface Network {
    /**
     * Sends a call once. The future ends within the timeout, on any thread. It fails with a {@link io.twinlog.core.Refusal}
     * if the other side declined, and otherwise with a {@link NoAnswer}: the call may then have taken effect or not.
     */
    <R> CompletableFuture<R> call(Address to, Call<R> call, Duration timeout);
}
