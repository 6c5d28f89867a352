package io.twinlog.core.status;

import io.twinlog.core.report.Problem;
import java.util.Map;
import java.util.Optional;

/** How many of the writer's clients the standby could not call, if their region went silent. */
public final class UncalledClients {
    public static final String CALLABLE = "callable_clients";
    public static final String UNCALLABLE = "uncallable_clients";

    private UncalledClients() {}

    static Optional<Problem> problem(Map<String, Long> figures) {
        long left = figures.getOrDefault(UNCALLABLE, 0L);
        return left == 0
                ? Optional.empty()
                : Optional.of(
                        new Problem(
                                "clients-uncallable",
                                false,
                                "%d of %d working clients could not be called out of a silent region. Only Java 4.4's can, if they started after the link and have not turned enable.metrics.push off."
                                        .formatted(left, left + figures.getOrDefault(CALLABLE, 0L)),
                                "See that the others have the manual's settings for a silent region, beginning with request.timeout.ms=5000, or socket.timeout.ms=5000 for librdkafka."));
    }
}
