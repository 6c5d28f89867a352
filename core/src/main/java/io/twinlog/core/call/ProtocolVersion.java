package io.twinlog.core.call;

import io.twinlog.core.Call;
import io.twinlog.core.Refusal;
import org.jspecify.annotations.Nullable;

/**
 * The protocol that a cluster or a witness speaks. A release keeps every call and field that the release before it uses, and uses
 * its own only with those that speak it.
 *
 * @param release of a witness
 */
public record ProtocolVersion(int version, @Nullable String release) {
    /** The Kafka feature whose highest level is the latest protocol that a node speaks. */
    public static final String FEATURE = "twinlog.version";

    /** Release 0.1.0, which does not serve {@link AskVersion}. */
    public static final int FIRST = 1;

    /** Release 0.5.1. */
    public static final int SIXTH = 6;

    /** Release 0.6.0. */
    public static final int SEVENTH = 7;

    /** The earliest that this release runs beside. */
    public static final int OLDEST = SIXTH;

    public static final String OLDEST_RELEASE = "0.5.1";

    public static final int LATEST = SEVENTH;

    public ProtocolVersion(int version) {
        this(version, null);
    }

    public static Refusal tooOld(String where) {
        return new Refusal("A release of Twinlog before " + OLDEST_RELEASE + " runs on " + where
                + ", and this one cannot run beside it; upgrade to " + OLDEST_RELEASE + " first.");
    }

    /** To a witness, or to any broker, which answers for its whole cluster. */
    public record AskVersion() implements Call<ProtocolVersion> {}
}
