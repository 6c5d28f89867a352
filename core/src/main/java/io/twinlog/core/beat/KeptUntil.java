package io.twinlog.core.beat;

import io.twinlog.core.Call;
import org.jspecify.annotations.Nullable;

/**
 * The moment before which a failover keeps all that the writer acknowledged, on every topic of the link. It loses at
 * most what was acknowledged from then until the writer's last lease ended. Its times are null if it is not known.
 *
 * @param ageMs how long ago that was
 * @param wallMs the same moment by the standby's wall clock, for reports only
 * @param startsAgeMs the copies have deleted all records that the writer had deleted this long ago, as far as beats show
 */
public record KeptUntil(@Nullable Long ageMs, @Nullable Long wallMs, long startsAgeMs) {
    public static final KeptUntil UNKNOWN = new KeptUntil(null, null);

    /** The name of {@code ageMs} among the figures of a status. */
    public static final String FIGURE = "kept_age_ms";

    public KeptUntil(@Nullable Long ageMs, @Nullable Long wallMs) {
        this(ageMs, wallMs, 0);
    }

    public KeptUntil withStarts(long age) {
        return new KeptUntil(ageMs, wallMs, age);
    }

    /** To the standby's driver, which answers at once, also during and after the promotion. */
    public record AskKeptUntil(String link) implements Call<KeptUntil> {}
}
