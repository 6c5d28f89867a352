package io.twinlog.core.beat;

import io.twinlog.core.Call;
import io.twinlog.core.link.Positions;
import org.jspecify.annotations.Nullable;

/**
 * How far a standby is behind, by the stream of positions.
 *
 * @param lagMs the age of the oldest record that may not be replicated; null if that is not known
 * @param written where the writer's logs end
 * @param copied how far the same are replicated here
 */
public record Backlog(@Nullable Long lagMs, Positions written, Positions copied) {
    public static final Backlog UNKNOWN = new Backlog(null, Positions.NONE, Positions.NONE);

    /** To the standby's driver, which asks nobody. From release 0.5.0. */
    public record AskBacklog(String link) implements Call<Backlog> {}

    public boolean isWithin(long ms) {
        return lagMs != null && lagMs <= ms;
    }
}
