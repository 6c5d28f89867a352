package io.twinlog.core.sim;

import io.twinlog.core.Call;
import io.twinlog.core.beat.Backlog;
import io.twinlog.core.beat.KeptUntil;
import io.twinlog.core.beat.LevelStarts;
import io.twinlog.core.call.LinkChecks;
import io.twinlog.core.call.Operator;
import io.twinlog.core.call.ProtocolVersion;
import io.twinlog.core.call.Steps;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Links;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Position;
import io.twinlog.core.link.Positions;
import io.twinlog.core.link.Shadow;
import io.twinlog.core.link.Transfer;
import io.twinlog.core.move.MoveCalls;
import io.twinlog.core.move.Usage;
import io.twinlog.core.sim.LinksWorld.Flaw;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;

/** Stands in for the components of a {@link LinksBroker}. Only a move's steps have anything to do. */
record LinksSteps(LinksWorld world, LinksBroker broker) {
    private static final PartitionId COMMITS = new PartitionId(Shadow.TRANSACTIONS.pointId(), 0);

    Object answer(Call<?> call) {
        if (call instanceof Steps.ConfirmFence fence
                && broker.links().stream().map(Link::at).noneMatch(fence.link()::equals)) {
            throw SimNetwork.SILENCE;
        }
        if (call instanceof MoveCalls.SurveyNames) {
            return new Usage(Set.copyOf(LinksWorld.TOPICS), Map.of(), Set.of(), Map.of(), List.of());
        }
        if (call instanceof MoveCalls.BringToRest rest) {
            return rest(rest);
        }
        if (call instanceof MoveCalls.ListReached asked) {
            return reached(asked);
        }
        if (call instanceof Steps.InspectForLink) {
            return new Steps.Inspection(
                    broker.cluster.id,
                    0,
                    List.of(),
                    Map.of(LinkChecks.PROTOCOL, String.valueOf(ProtocolVersion.LATEST)));
        }
        if (call instanceof LevelStarts.ReachEnds) {
            return new LevelStarts(0, Positions.NONE);
        }
        if (call instanceof ProtocolVersion.AskVersion) {
            return new ProtocolVersion(ProtocolVersion.LATEST, null);
        }
        return ofFlip(call);
    }

    private static Object ofFlip(Call<?> call) {
        if (call instanceof Operator.Status) {
            return SimSteps.status(0);
        }
        if (call instanceof KeptUntil.AskKeptUntil) {
            return new KeptUntil(0L, 0L);
        }
        if (call instanceof Backlog.AskBacklog) {
            return Backlog.UNKNOWN;
        }
        if (call instanceof Steps.DigestTopics) {
            return new Steps.TopicsDigest("same");
        }
        if (call instanceof Steps.ListGaps) {
            return new Steps.Gaps(List.of());
        }
        if (call instanceof Steps.TakeFinalPoint) {
            return Positions.NONE;
        }
        if (call instanceof Steps.ListCopies) {
            return new Steps.Copies(Positions.NONE, true);
        }
        if (call instanceof Steps.CutPartitions) {
            return new Steps.Cut(Positions.NONE, List.of(), List.of());
        }
        return call instanceof Steps.ReconcileTopics || call instanceof Steps.ReconcilePartitions
                ? new Steps.Reconciled(Set.of(), List.of())
                : SimSteps.withoutFindings(call, LinksCluster.BROKER_IDS);
    }

    private MoveCalls.Rest rest(MoveCalls.BringToRest call) {
        boolean careless = world.flaw == Flaw.ANY_VIEW_OF_THE_WRITER_CLOSES;
        Transfer transfer = Links.transfer(careless ? broker.cluster.image.links() : broker.links())
                .filter(seen -> seen.id().equals(call.transfer()) && seen.stage() == call.stage())
                .orElseThrow(() -> SimNetwork.SILENCE);
        Map<PartitionId, Position> ends = new HashMap<>();
        String led = LinksWorld.TOPICS.get(broker.id);
        if (transfer.closes() && transfer.movesTopic(led)) {
            ends.put(partition(), new Position(broker.cluster.records.getOrDefault(led, 0L), 0));
            ends.put(COMMITS, new Position(broker.cluster.commits, 0));
        }
        return new MoveCalls.Rest(List.of(), new Positions(ends), 0);
    }

    private MoveCalls.Reached reached(MoveCalls.ListReached call) {
        String led = LinksWorld.TOPICS.get(broker.id);
        Link link = broker.view.link(call.link());
        Map<PartitionId, Long> held = new HashMap<>();
        if (link != null && link.spec().coversTopic(led)) {
            held.put(
                    partition(),
                    world.flaw == Flaw.COPIES_MAY_LAG ? Long.MAX_VALUE : broker.cluster.records.getOrDefault(led, 0L));
        }
        boolean isTarget = call.ends().byPartition().size() == 1;
        held.put(
                COMMITS,
                isTarget && world.flaw == Flaw.TARGETS_SHADOW_MAY_LAG
                        ? Long.MAX_VALUE
                        : broker.cluster.shadows.getOrDefault(call.link(), 0L));
        Set<PartitionId> reached = new HashSet<>(call.ends().byPartition().keySet());
        reached.removeIf(id -> held.getOrDefault(id, -1L) < call.ends().get(id).offset());
        return new MoveCalls.Reached(reached);
    }

    private PartitionId partition() {
        return new PartitionId(new UUID(1, broker.id), 0);
    }
}
