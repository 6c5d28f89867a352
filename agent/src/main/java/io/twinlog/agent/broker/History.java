package io.twinlog.agent.broker;

import io.twinlog.core.call.Done;
import io.twinlog.core.report.Event;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** This cluster's durable record of flips, truncations and gaps. */
public interface History {
    /** Completes once the event is replicated. A later event with the same ID replaces it. */
    CompletableFuture<Done> record(Event event);

    /** Blocks. Oldest first. */
    List<Event> events(String link);

    /** Blocks. Only the events whose ID starts in this way, without the cost of decoding the reports of flips. */
    List<Event> events(String link, String idPrefix);
}
