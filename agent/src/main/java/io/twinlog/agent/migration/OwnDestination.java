package io.twinlog.agent.migration;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.sync.Intake;
import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.Refusal;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.migration.Cutover;
import io.twinlog.core.migration.MigratedAccess;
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
        CopiedAcls acls,
        CopiedOffsets offsets)
        implements Cutover.Destination {

    @Override
    public @Nullable Migration stored() {
        return state.read();
    }

    @Override
    public void store(Migration current, Migration next) {
        if (next.step() == Migration.Step.ABORTED) {
            acls.apply(current, MigratedAccess.Plan.NONE);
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
            throw new NoAnswer("topics or settings are still being copied");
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
    public void fenceClashingProducers(Migration migration) {
        if (!intake.maySharedProducersMeet(migration.spec().sourceClusterId())) {
            return;
        }
        try {
            intake.fenceClashing(CopiedProducers.everywhere(broker, migration));
        } catch (Refusal e) {
            // Behind the fence, a coordinator that is moving must not end the cut-over.
            throw migration.fence() == null ? e : new NoAnswer(Futures.message(e));
        }
    }

    @Override
    public void sync(Migration migration) {
        SyncedCopies.everywhere(broker, migration);
    }

    @Override
    public void takeAccess(Migration migration) {
        List<String> problems = acls.apply(migration, acls.plan(migration));
        if (!problems.isEmpty()) {
            throw new Refusal(Names.first(problems));
        }
    }

    /** Each answer must be whole, since a group that is missed here skips records. */
    @Override
    public Map<String, Integer> takeOffsets(Migration migration, boolean last) {
        SourceGroups theirs = new SourceGroups(source);
        Set<SourceLayout.Route> coordinators = theirs.requireCoordinators();
        Map<String, List<GroupOffset>> groups = read(migration, offsets.groups(migration), last);
        // A group that moves from one coordinator to another may be listed by neither.
        if (!theirs.requireCoordinators().equals(coordinators)) {
            throw new NoAnswer(SourceGroups.MOVING);
        }
        spread(migration, groups, !last);
        return GroupOffset.digests(groups, migration.topics().keySet());
    }

    /** While copying. A group keeps its offsets until its own coordinator says that they are gone. */
    void followOffsets(Migration migration) {
        spread(migration, read(migration, offsets.groups(migration), false), false);
    }

    private Map<String, List<GroupOffset>> read(Migration migration, Set<String> copied, boolean stable) {
        Map<String, List<GroupOffset>> groups =
                new SourceGroups(source).read(migration.spec().choice().groups(), copied, migration::copies, stable);
        // The offsets of a hidden topic are left out, as if they had been deleted.
        source.whole(migration.topics().keySet());
        groups.replaceAll((group, all) ->
                all.stream().filter(offset -> migration.copies(offset.topic())).toList());
        groups.entrySet().removeIf(group -> group.getValue().isEmpty() && !copied.contains(group.getKey()));
        return groups;
    }

    private void spread(Migration migration, Map<String, List<GroupOffset>> groups, boolean renew) {
        Set<String> live = offsets.spread(migration, groups, renew);
        groups.keySet().removeAll(live);
        acls.offsetsTaken(groups);
        if (!live.isEmpty()) {
            throw new Refusal("These groups have members on this cluster, so their offsets cannot be copied: "
                    + Names.some(live) + "; stop those members until the cut-over has ended.");
        }
    }
}
