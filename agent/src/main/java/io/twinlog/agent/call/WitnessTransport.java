package io.twinlog.agent.call;

import io.twinlog.core.call.Address;
import io.twinlog.core.call.Call;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Sends calls to a witness. */
public interface WitnessTransport {
    <R> CompletableFuture<R> call(Address.Witness to, Call<R> call, Duration timeout);
}
