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
    MM2_BATCHED;

    boolean isTwinlog() {
        return this == TWINLOG || this == TWINLOG_BATCHED;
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
