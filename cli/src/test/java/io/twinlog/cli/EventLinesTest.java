package io.twinlog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.report.Event;
import io.twinlog.core.report.Suffix;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class EventLinesTest {
    @Test
    void theBrokersPartsOfOneLossMakeOneLine() {
        List<Event> events = new ArrayList<>();
        for (int broker = 0; broker < 48; broker++) {
            events.add(cut(broker, broker));
        }
        events.add(cut(3_600_000, 0));
        events.add(new Event("f", 3_600_001, "main", 1, "failover", "Became the writer.", List.of(), null));

        assertThat(EventLines.of(events))
                .map(Event::summary)
                .containsExactly("Dropped, in 48 partitions.", "Dropped, in 1 partition.", "Became the writer.");
    }

    private static Event cut(long timeMs, int partition) {
        return new Event(
                "c",
                timeMs,
                "main",
                1,
                "cut",
                "Dropped, in 1 partition.",
                List.of(new Suffix("t", partition, 1, 2)),
                null);
    }
}
