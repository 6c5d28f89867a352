package io.twinlog.agent.migration;

import io.twinlog.core.NoAnswer;
import io.twinlog.core.Refusal;
import io.twinlog.core.link.Position;
import io.twinlog.core.migration.Migration;
import io.twinlog.core.migration.Migration.Step;
import io.twinlog.core.migration.MigrationCalls;
import io.twinlog.core.sync.Names;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.kafka.common.KafkaException;

/** Puts together what {@code migrate status} shows. */
final class MigrationStatus {
    private MigrationStatus() {}

    static MigrationCalls.Status of(Migration stored, MigrationDriver driver, boolean measure) {
        Migration migration = stored;
        Step step = stored.step();
        List<String> problems = new ArrayList<>(driver.problems());
        if (step == Step.ABORTED && stored.fence() != null) {
            problems.add("The source may still be fenced; if it returns, run 'twinlog migrate abort' again.");
        }
        if (step == Step.ABORTED && stored.lifted() != null) {
            problems.add(
                    "The source may yet carry out a request for the fence, so this cluster lifts any that it sees on those topics;"
                            + " run 'twinlog migrate forget' once all of its brokers answer, and before another cluster migrates them.");
        }
        Migration.Order order = stored.order();
        if (order != null && !order.unsettled().isEmpty()) {
            problems.add("The source was told to abort the transactions of "
                    + Names.some(order.unsettled().keySet()) + ", and has not shown whether they committed first.");
        }
        if (measure) {
            DroppedRecords.problem(driver.destination.broker()).ifPresent(problems::add);
        }
        Set<String> unfenced = Set.of();
        MigrationDriver.Lag lag = null;
        try {
            if (measure && step == Step.OPEN) {
                migration = driver.watch(stored);
                unfenced = driver.unfenced(stored);
                List<String> committing = driver.committing(stored);
                if (!committing.isEmpty()) {
                    problems.add("The source's offsets of " + Names.some(committing)
                            + " have changed since the cut-over, and are not copied;"
                            + " stop those groups there, and set their offsets here before they start.");
                }
            } else if (measure && step != Step.ABORTED) {
                lag = driver.lag(stored);
            }
        } catch (NoAnswer | Refusal | KafkaException e) {
            problems.add("The source cannot be measured: " + e.getMessage());
        }
        if (!unfenced.isEmpty()) {
            problems.add(
                    "The source has lost part of its fence on " + Names.some(unfenced)
                            + ", and may take records again; stop their producers there, or if that was meant, run 'twinlog migrate forget'.");
        }
        if (lag != null && !lag.troubles().isEmpty()) {
            problems.add("Copying is held up at " + Names.first(lag.troubles()));
        }
        lag = step == Step.OPEN ? new MigrationDriver.Lag(0, 0L, List.of()) : lag;
        Migration.Outcome outcome = migration.outcome();

        return new MigrationCalls.Status(
                step,
                migration.spec().choice().source(),
                migration.topics().keySet(),
                lag == null ? null : lag.records(),
                lag == null ? null : lag.timeLeftMs(),
                step.hasEnded() ? null : driver.obstacle(step),
                migration.failure(),
                problems,
                Stream.of(
                                migration.spec().notices().stream(),
                                driver.destination.acls().notices().stream(),
                                driver.destination.offsets().notices())
                        .flatMap(some -> some)
                        .distinct()
                        .toList(),
                outcome == null ? List.of() : cuts(migration.names(), outcome),
                order == null ? Set.of() : order.seenAborted(),
                outcome == null ? null : outcome.pauseMs(),
                outcome == null ? List.of() : growth(migration.names(), outcome),
                !unfenced.isEmpty());
    }

    private static List<MigrationCalls.Cut> cuts(Map<UUID, String> names, Migration.Outcome outcome) {
        List<MigrationCalls.Cut> cuts = new ArrayList<>();
        outcome.cuts()
                .byPartition()
                .forEach((id, cut) -> cuts.add(new MigrationCalls.Cut(
                        Objects.requireNonNull(names.get(id.topic())), id.index(), cut.offset())));
        cuts.sort(Comparator.comparing(MigrationCalls.Cut::topic).thenComparing(MigrationCalls.Cut::partition));
        return cuts;
    }

    private static List<MigrationCalls.Growth> growth(Map<UUID, String> names, Migration.Outcome outcome) {
        List<MigrationCalls.Growth> grown = new ArrayList<>(outcome.strays());
        outcome.grown().byPartition().forEach((id, end) -> {
            Position cut = outcome.cuts().get(id);
            grown.add(new MigrationCalls.Growth(
                    Objects.requireNonNull(names.get(id.topic())),
                    id.index(),
                    cut == null ? 0 : cut.offset(),
                    end.offset()));
        });
        grown.sort(Comparator.comparing(MigrationCalls.Growth::topic).thenComparing(MigrationCalls.Growth::partition));
        return grown;
    }
}
