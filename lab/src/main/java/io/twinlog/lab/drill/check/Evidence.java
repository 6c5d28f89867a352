package io.twinlog.lab.drill.check;

import io.twinlog.lab.drill.plan.Layout;
import io.twinlog.lab.drill.record.Event;
import io.twinlog.lab.drill.record.Event.Ended;
import io.twinlog.lab.drill.record.Timeline;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What every check works from, and where it reports. */
record Evidence(
        Layout layout,
        Timeline timeline,
        Excuses excuses,
        List<Event> general,
        Map<Long, Ended> ended,
        Findings findings) {
    static Evidence of(Layout layout, Timeline timeline, List<Event> general, Findings findings) {
        Map<Long, Ended> ended = general.stream()
                .filter(Ended.class::isInstance)
                .map(Ended.class::cast)
                .collect(Collectors.toMap(Ended::transaction, end -> end));
        return new Evidence(layout, timeline, new Excuses(timeline), general, ended, findings);
    }

    <T extends Event> Stream<T> general(Class<T> kind) {
        return general.stream().filter(kind::isInstance).map(kind::cast);
    }
}
