package io.twinlog.agent.migration;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.sync.Intake;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.Refusal;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.migration.Cutover;
import io.twinlog.core.migration.Migration;
import io.twinlog.core.migration.SourceRange;
import io.twinlog.core.sync.Names;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** This cluster's part in a cut-over. */
record OwnDestination(
        Broker broker,
        Intake intake,
        StoredMigration state,
        SourceCluster source,
        CopiedMetadata metadata,
        LocalOffsets offsets)
        implements Cutover.Destination {

    @Override
    public @Nullable Migration stored() {
        return state.read();
    }

    @Override
    public void store(Migration current, Migration next) {
        if (next.step() == Migration.Step.ABORTED) {
            metadata.dropAcls(current);
        }
        if (next.step() == Migration.Step.FENCING) {
            // For lifting it by hand, should this cluster be lost.
            LoggerFactory.getLogger(OwnDestination.class).info("Before its fence, the source has {}", next.fence());
        }
        state.replace(current.at(), next);
    }

    @Override
    public Migration prepare(Migration migration) {
        intake.retireSharedProducers(migration.spec().sourceClusterId());
        CopiedMetadata.Result result = metadata.follow(migration);
        if (!result.migration().equals(migration)) {
            return result.migration();
        }
        if (!result.problems().isEmpty()) {
            throw new Refusal(Names.first(result.problems()));
        }
        if (!result.settled()) {
            throw new NoAnswer("topics, settings or ACLs are still being copied");
        }
        return migration;
    }

    @Override
    public void reach(Migration migration, Map<PartitionId, SourceRange> ranges, boolean exactly) {
        Map<UUID, String> names = migration.names();
        Attempts.untilNone(() -> {
            CopyReport report = CopyReport.gather(broker, migration);
            if (exactly && !report.spoilt().isEmpty()) {
                throw new Refusal(
                        "A topic must be copied again (" + Names.first(report.troubles()) + "); repeat the command.");
            }
            Map<PartitionId, Inflow.Extent> extents = report.extents();
            List<String> behind = new ArrayList<>();
            ranges.forEach((id, range) -> {
                Inflow.Extent copy = extents.get(id);
                if (copy == null || !(exactly ? copy.isExactly(range) : copy.reaches(range))) {
                    behind.add(names.get(id.topic()) + "-" + id.index());
                }
            });
            return Optional.of(behind)
                    .filter(some -> !some.isEmpty())
                    .map(some -> "the copies of " + Names.some(some) + " are behind"
                            + (report.troubles().isEmpty() ? "" : "; " + Names.first(report.troubles())));
        });
    }

    @Override
    public void sync(Migration migration) {
        SyncedCopies.everywhere(broker, migration);
    }

    @Override
    public void takeOffsets(Migration migration, boolean last) {
        Map<String, List<GroupOffset>> groups =
                new SourceGroups(source).read(migration.spec().choice().groups(), migration::copies, last);
        groups.replaceAll((group, all) ->
                all.stream().filter(offset -> migration.copies(offset.topic())).toList());
        groups.values().removeIf(List::isEmpty);
        Set<String> live = offsets.spread(migration, groups);
        if (!live.isEmpty()) {
            throw new Refusal("These groups have members on this cluster, so their offsets cannot be copied: "
                    + Names.some(live) + "; stop those members until the cut-over has ended.");
        }
    }
}
