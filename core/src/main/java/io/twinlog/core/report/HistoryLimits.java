package io.twinlog.core.report;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Bounds a history. Each kind of event has a limit of its own, so that a frequent kind cannot push the flips out. */
public final class HistoryLimits {
    public static final int FLIPS = 100;
    public static final int OTHERS = 500;

    private HistoryLimits() {}

    /**
     * @param events the oldest first
     * @param needed those that stay whatever their age
     */
    public static List<Event> excess(List<Event> events, Predicate<Event> needed) {
        Map<List<String>, Integer> newer = new HashMap<>();
        List<Event> excess = new ArrayList<>();
        for (int i = events.size() - 1; i >= 0; i--) {
            Event event = events.get(i);
            int rank = newer.merge(List.of(event.link(), event.kind()), 1, Integer::sum);
            if (rank > (event.report() == null ? OTHERS : FLIPS) && !needed.test(event)) {
                excess.add(event);
            }
        }
        return excess;
    }
}
