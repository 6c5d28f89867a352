package io.twinlog.agent.readiness;

import io.twinlog.agent.controller.RefusedChange;
import io.twinlog.core.link.Link;
import io.twinlog.core.report.Problem;
import io.twinlog.core.sync.Names;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.image.MetadataImage;

/** Names the changes that a client keeps asking of a standby, since they would go through right after a flip. */
final class Reconcilers {
    /** Several of the periods at which such tools run. */
    private static final Duration RECENT = Duration.ofMinutes(15);

    private Reconcilers() {}

    static Optional<Problem> problem(MetadataImage image, Link link, long nowMillis) {
        List<String> changes = RefusedChange.in(image.configs().configMapForResource(RefusedChange.RESOURCE)).stream()
                .filter(change -> change.isOf(link) && change.repeated())
                .filter(change -> nowMillis - change.lastMillis() < RECENT.toMillis())
                .map(change -> change.what() + (change.principal() == null ? "" : " (" + change.principal() + ")"))
                .toList();
        return changes.isEmpty() || !link.phase().mirrors()
                ? Optional.empty()
                : Optional.of(new Problem(
                        Problem.REFUSED_CHANGES,
                        false,
                        "The standby keeps refusing these changes, and a flip would let them through: "
                                + Names.some(changes) + ".",
                        "Stop the tool that asks for them, or make its files match the writer. This goes "
                                + RECENT.toMinutes() + " minutes after the last refusal."));
    }
}
