package io.twinlog.core.store;

import io.twinlog.core.Refusal;
import org.jspecify.annotations.Nullable;

/** Bytes or text that are not what they should be. */
public final class Malformed extends Refusal {
    private static final long serialVersionUID = 1L;

    public Malformed(Class<?> type, @Nullable String cause) {
        super("Cannot read a " + type.getSimpleName() + ": " + cause
                + "; check that every node runs a compatible Twinlog release.");
    }
}
