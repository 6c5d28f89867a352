package io.twinlog.lab.drill.load;

import io.twinlog.lab.drill.plan.Client;
import io.twinlog.lab.drill.plan.Client.Role;
import io.twinlog.lab.drill.plan.Layout;
import io.twinlog.lab.drill.record.Event;
import io.twinlog.lab.drill.record.Event.Ended;
import io.twinlog.lab.drill.record.Event.Outcome;
import io.twinlog.lab.drill.record.Event.Read;
import io.twinlog.lab.drill.record.Event.Sent;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/** When each partition, group and transactional producer last got something done. */
final class Progress implements Consumer<Event> {
    private final Map<Object, Long> lastUs = new ConcurrentHashMap<>();
    private final Layout layout;

    Progress(Layout layout) {
        this.layout = layout;
    }

    @Override
    public void accept(Event event) {
        if (event instanceof Sent sent
                && sent.acknowledged()
                && Client.ownerOf(sent.id()).role() == Role.PROBE) {
            lastUs.put(layout.name(sent.partition()), sent.sentUs());
        } else if (event instanceof Read read && read.reader().site().isEmpty()) {
            lastUs.put(read.reader(), read.atUs());
        } else if (event instanceof Ended end && end.outcome() == Outcome.COMMITTED) {
            lastUs.put(Client.ownerOf(end.transaction()), end.beganUs());
        }
    }

    /** Those who were once at work, but not since this time. */
    List<String> idleSince(long sinceUs) {
        return lastUs.entrySet().stream()
                .filter(entry -> entry.getValue() <= sinceUs)
                .map(entry -> entry.getKey().toString())
                .toList();
    }
}
