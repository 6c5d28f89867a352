package io.twinlog.core.point;

import io.twinlog.core.link.PartitionId;
import io.twinlog.core.point.Selection.Place;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Tells which history an input was read in, where its offset does not. All that was read before its offset came to the
 * standby lies within any beat that is asked for afterwards.
 */
final class InputEpochs {
    private final LongSupplier nanos;
    private Map<PartitionId, Integer> lastEpochs = Map.of();
    private long askedAtNanos;
    private Map<Place, Long> seenBefore = Map.of();
    private Map<Place, Long> seen = new HashMap<>();

    InputEpochs(LongSupplier nanos) {
        this.nanos = nanos;
    }

    void add(long beatAskedAtNanos, Map<PartitionId, Integer> epochs) {
        askedAtNanos = beatAskedAtNanos;
        lastEpochs = epochs;
    }

    /** Forgets the inputs that the last pass did not ask about. */
    void nextPass() {
        seenBefore = seen;
        seen = new HashMap<>();
    }

    /** No record that the input read has a later epoch than this; null until a beat has told. */
    @Nullable
    Integer atMost(Place input, PartitionId read) {
        long since = seen.computeIfAbsent(input, place -> seenBefore.getOrDefault(place, nanos.getAsLong()));
        return askedAtNanos - since > 0 ? lastEpochs.get(read) : null;
    }
}
