package io.twinlog.lab.bench;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** What stands between the two clusters of a pair. */
public enum Contender {
    /** Nothing: stock Kafka, with an idle standby. */
    STOCK,
    TWINLOG,
    /** Twinlog with a longer time between requests, for about the lag of {@link #MM2_BATCHED}. */
    TWINLOG_BATCHED,
    /** MirrorMaker 2, tuned for low lag. */
    MM2,
    /** MirrorMaker 2, gathering records for 100 ms to save CPU. */
    MM2_BATCHED,
    /** A synchronous link. The other two are asynchronous. */
    TWINLOG_SYNC,
    /** One cluster of stock Kafka: two replicas at each site, of which three must have a write, and leaders in east. */
    STRETCHED;

    boolean isTwinlog() {
        return this == TWINLOG || this == TWINLOG_BATCHED || this == TWINLOG_SYNC;
    }

    boolean waitsForWest() {
        return this == TWINLOG_SYNC || this == STRETCHED;
    }

    boolean isMirrorMaker() {
        return this == MM2 || this == MM2_BATCHED;
    }

    @JsonValue
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
