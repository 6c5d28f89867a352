package io.twinlog.agent.broker;

import io.twinlog.core.call.Done;
import io.twinlog.core.report.Event;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** This cluster's durable record of flips, truncations and gaps. */
public interface History {
    /** Completes once the event is replicated. A later event with the same ID replaces it. */
    CompletableFuture<Done> record(Event event);

    /** Blocks. The events whose ID starts in this way, oldest first. The others are not decoded. */
    List<Event> events(String link, String idPrefix);
}
