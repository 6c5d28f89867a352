package io.twinlog.core.receipts;

import io.twinlog.core.Call;
import io.twinlog.core.call.Done;

/** What a standby has yet to copy from some of the writer's logs, and how fast it does. */
public record Arrears(long bytes, double bytesPerSecond) {
    /** Halving the writes ends so much within two minutes. */
    private static final int NEAR_SECONDS = 60;

    private static final double NEAR_SHARE = 0.5;
    private static final double FAR_SHARE = 0.9;

    /** From a broker of a degraded writer to each of the others, while its standby is far behind. From release 0.5.1. */
    public record TellArrears(String link, int broker, Arrears arrears) implements Call<Done> {}

    Arrears plus(Arrears other) {
        return new Arrears(bytes + other.bytes, bytesPerSecond + other.bytesPerSecond);
    }

    /** The part of the line that new writes may have. */
    double share() {
        return bytes <= NEAR_SECONDS * bytesPerSecond ? NEAR_SHARE : FAR_SHARE;
    }
}
