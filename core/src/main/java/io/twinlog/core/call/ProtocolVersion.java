package io.twinlog.core.call;

/**
 * The protocol that a cluster or a witness speaks. A release keeps every call and field of earlier protocols, and uses
 * its own only with those that speak it.
 */
public record ProtocolVersion(int version) {
    /** Release 0.1.0, which does not serve {@link AskVersion}. */
    public static final int FIRST = 1;

    /** Release 0.3.0. */
    public static final int THIRD = 3;

    public static final int LATEST = THIRD;

    /** To a witness, or to any broker, which answers for its whole cluster. */
    public record AskVersion() implements Call<ProtocolVersion> {}
}
