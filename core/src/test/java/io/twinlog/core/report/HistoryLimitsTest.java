package io.twinlog.core.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HistoryLimitsTest {
    @Test
    void aFrequentKindLosesItsOldestEventsAndPushesNoOtherOut() {
        List<Event> events =
                new ArrayList<>(List.of(event("created", "main", "link-created"), event("other", "b", "gap")));
        IntStream.range(0, HistoryLimits.OTHERS + 3).forEach(i -> events.add(event("gap" + i, "main", "gap")));

        assertThat(HistoryLimits.excess(events, event -> event.id().equals("gap1")))
                .map(Event::id)
                .containsExactlyInAnyOrder("gap0", "gap2");
    }

    private static Event event(String id, String link, String kind) {
        return new Event(id, 0, link, 1, kind, "", List.of(), null);
    }
}
