package io.twinlog.core.call;

import io.twinlog.core.Call;
import org.jspecify.annotations.Nullable;

/**
 * The protocol that a cluster or a witness speaks. A release keeps every call and field of earlier protocols, and uses
 * its own only with those that speak it.
 *
 * @param release of a witness, from 0.3.0 on
 */
public record ProtocolVersion(int version, @Nullable String release) {
    /** Release 0.1.0, which does not serve {@link AskVersion}. */
    public static final int FIRST = 1;

    /** Release 0.3.0. */
    public static final int THIRD = 3;

    /** Release 0.3.1. */
    public static final int FOURTH = 4;

    /** Release 0.5.0. */
    public static final int FIFTH = 5;

    public static final int LATEST = FIFTH;

    public ProtocolVersion(int version) {
        this(version, null);
    }

    /** To a witness, or to any broker, which answers for its whole cluster. */
    public record AskVersion() implements Call<ProtocolVersion> {}
}
