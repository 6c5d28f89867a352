package io.twinlog.agent.call;

import io.twinlog.core.Call;
import io.twinlog.core.call.Address;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Sends calls to a witness. */
public interface WitnessTransport {
    <R> CompletableFuture<R> call(Address.Witness to, Call<R> call, Duration timeout);
}
