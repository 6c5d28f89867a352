package io.twinlog.core.receipts;

import io.twinlog.core.Call;
import io.twinlog.core.call.Done;
import java.util.UUID;

/**
 * To a broker of the writer, in either mode: puts a {@link Brake} on the link's producers.
 *
 * @param forMs from now, and a minute at most. It replaces the last call's time, so 0 lets them go
 */
public record SlowProducers(UUID linkId, long forMs) implements Call<Done> {}
