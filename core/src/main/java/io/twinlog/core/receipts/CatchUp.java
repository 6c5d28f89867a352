package io.twinlog.core.receipts;

import java.time.Duration;
import java.util.Optional;

/** How long a standby needs to become level. The three amounts have one unit, such as records or bytes. */
public record CatchUp(double backlog, double writtenPerS, double copiedPerS) {
    /** Producers are slowed only if that makes the standby level so soon. */
    public static final Duration LONGEST = Duration.ofSeconds(60);

    public static CatchUp of(double backlog, double writtenPerS, double copiedPerS) {
        return new CatchUp(backlog, writtenPerS, copiedPerS);
    }

    /** Empty if it never would. */
    public Optional<Duration> unaided() {
        return gaining(copiedPerS - writtenPerS);
    }

    /** The same with the producers at half their rate. */
    public Optional<Duration> halved() {
        return gaining(copiedPerS - writtenPerS / 2);
    }

    public boolean isSoonUnaided() {
        return isSoon(unaided());
    }

    public boolean isSoonHalved() {
        return isSoon(halved());
    }

    private static boolean isSoon(Optional<Duration> needed) {
        return needed.filter(time -> time.compareTo(LONGEST) <= 0).isPresent();
    }

    private Optional<Duration> gaining(double perS) {
        return perS > 0 ? Optional.of(Duration.ofMillis((long) (1000 * backlog / perS))) : Optional.empty();
    }
}
