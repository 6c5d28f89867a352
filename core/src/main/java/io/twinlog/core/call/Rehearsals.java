package io.twinlog.core.call;

import io.twinlog.core.Call;
import io.twinlog.core.report.RehearsalReport;
import org.jspecify.annotations.Nullable;

/** The calls of {@code twinlog rehearsal}, to the standby. A null link name means the only link. */
public interface Rehearsals {
    /**
     * @param portOffset how far above its broker's ports each node of the clone listens
     * @param keepFreeBytes the free space under which it ends; 0 to choose by each disk
     */
    record StartRehearsal(@Nullable String link, long expireAfterMs, int portOffset, long keepFreeBytes)
            implements Call<RehearsalReport> {}

    /** @param id null for the latest */
    record ReportRehearsal(@Nullable String link, @Nullable String id) implements Call<RehearsalReport> {}

    record DiscardRehearsal(@Nullable String link) implements Call<RehearsalReport> {}
}
