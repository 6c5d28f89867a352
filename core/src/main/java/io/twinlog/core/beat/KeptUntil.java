package io.twinlog.core.beat;

import io.twinlog.core.Call;
import org.jspecify.annotations.Nullable;

/**
 * The moment before which a failover keeps all that the writer acknowledged, on every topic of the link. It loses at
 * most what was acknowledged from then until the writer's last lease ended. Both fields are null if it is not known.
 *
 * @param ageMs how long ago that was
 * @param wallMs the same moment by the standby's wall clock, for reports only
 */
public record KeptUntil(@Nullable Long ageMs, @Nullable Long wallMs) {
    public static final KeptUntil UNKNOWN = new KeptUntil(null, null);

    /** The name of {@code ageMs} among the figures of a status. */
    public static final String FIGURE = "kept_age_ms";

    /** To the standby's driver, which answers at once, also during and after the promotion. */
    public record AskKeptUntil(String link) implements Call<KeptUntil> {}
}
