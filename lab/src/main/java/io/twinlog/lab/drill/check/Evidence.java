package io.twinlog.lab.drill.check;

import io.twinlog.lab.drill.plan.Layout;
import io.twinlog.lab.drill.record.Event;
import io.twinlog.lab.drill.record.Timeline;
import java.util.List;
import java.util.stream.Stream;

/** What every check works from, and where it reports. */
record Evidence(Layout layout, Timeline timeline, Excuses excuses, List<Event> general, Findings findings) {
    <T extends Event> Stream<T> general(Class<T> kind) {
        return general.stream().filter(kind::isInstance).map(kind::cast);
    }
}
