package io.twinlog.agent.groups.lossy;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.groups.coordinator.Coordinator;
import io.twinlog.agent.groups.coordinator.Memberships;
import io.twinlog.agent.groups.coordinator.Notes;
import io.twinlog.agent.groups.coordinator.Shard;
import io.twinlog.agent.groups.ends.LostStarts.End;
import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.call.Address;
import io.twinlog.core.groups.Commit;
import io.twinlog.core.groups.Note;
import io.twinlog.core.groups.Start;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkSpec;
import io.twinlog.core.link.PartitionId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;

/**
 * Notes the {@link Start} of members that took their positions before a link had their group or topic, or under an earlier
 * release. They ask for no offset again, so the partition's present end stands in for where they began. They may
 * be behind it, so a failover that dismisses them leads them to the log's start.
 */
public final class RunningMembers {
    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    private record Unnoted(Note note, PartitionId partition, int generation, int holder) {}

    /** @param generation its topic's, from before the end was asked for */
    private record Reached(long end, int generation) {}

    private final Broker broker;

    /** The links under which each coordinator's members all have a start. */
    private final Map<Coordinator, List<LinkSpec>> reviewed = new ConcurrentHashMap<>();

    private final Set<Coordinator> underWay = ConcurrentHashMap.newKeySet();

    public RunningMembers(Broker broker) {
        this.broker = broker;
    }

    /** A coordinator that fails, or that met a silent leader, is reviewed again the next time. */
    public void review(Collection<Coordinator> coordinators) {
        reviewed.keySet().retainAll(new HashSet<>(coordinators));
        LinkView view = broker.view();
        List<LinkSpec> links = view.links().stream().map(Link::spec).toList();
        for (Coordinator coordinator : coordinators) {
            Link link = coordinator.link(view);
            if (link == null || links.equals(reviewed.get(coordinator))) {
                continue;
            }
            if (link.phase().mirrors()) {
                // The writer's notes cross.
                reviewed.put(coordinator, links);
            } else if (underWay.add(coordinator)) {
                note(coordinator, link.generation()).whenComplete((complete, failure) -> {
                    if (failure == null && complete) {
                        reviewed.put(coordinator, links);
                    }
                    underWay.remove(coordinator);
                });
            }
        }
    }

    private CompletableFuture<Boolean> note(Coordinator coordinator, int generation) {
        return CompletableFuture.completedFuture(coordinator)
                .thenCompose(same -> coordinator.ask(this::unnoted))
                .thenComposeAsync(this::ends, broker.threads().workers())
                .thenCompose(ends ->
                        coordinator.submitIfNeeded((shard, records) -> store(shard, generation, ends, records)));
    }

    private List<Unnoted> unnoted(Shard shard) {
        if (!shard.takesNotes() || shard.recentFailover() != null) {
            throw new NoAnswer("no start can be noted yet");
        }
        List<Unnoted> found = new ArrayList<>();
        Notes notes = shard.notes();
        for (String group : shard.names()) {
            // Until it has asked for its offsets, a member that returns is owed a place that has no note.
            if (notes.isReturning(group)) {
                throw new NoAnswer("group " + group + " is returning from a failover");
            }
            Memberships.holders(shard.group(group), broker.view().image().topics())
                    .forEach((slot, member) -> {
                        PartitionId partition = shard.reaches(slot) ? shard.partition(slot, Commit.NO_TOPIC_ID) : null;
                        if (partition != null
                                && shard.offset(group, slot) == null
                                && notes.start(group, slot) == null) {
                            found.add(new Unnoted(
                                    Note.start(group, slot), partition, shard.generationOf(slot), member.hashCode()));
                        }
                    });
        }
        return found;
    }

    private CompletableFuture<Map<PartitionId, Reached>> ends(List<Unnoted> unnoted) {
        var topics = broker.view().image().topics();
        Map<Integer, List<PartitionId>> byLeader = new HashMap<>();
        unnoted.stream().map(Unnoted::partition).distinct().forEach(id -> {
            var partition = topics.getPartition(LinkView.kafkaId(id.topic()), id.index());
            if (partition != null && partition.leader >= 0) {
                byLeader.computeIfAbsent(partition.leader, same -> new ArrayList<>())
                        .add(id);
            }
        });
        List<CompletableFuture<List<End>>> answers = new ArrayList<>();
        byLeader.forEach((leader, its) -> answers.add(broker.network()
                .call(new Address.Broker(leader), new Resets.FindStableEnds(its), TIMEOUT)
                .handle((found, silent) -> silent == null ? found.ends() : List.<End>of())));
        return Futures.all(answers).thenApply(all -> {
            Map<PartitionId, Integer> generations = new HashMap<>();
            unnoted.forEach(each -> generations.put(each.partition(), each.generation()));
            Map<PartitionId, Reached> ends = new HashMap<>();
            all.forEach(some -> some.forEach(end -> ends.put(
                    end.partition(), new Reached(end.offset(), generations.getOrDefault(end.partition(), 0)))));
            return ends;
        });
    }

    /** Returns whether none is left. */
    private boolean store(
            Shard shard, int generation, Map<PartitionId, Reached> ends, List<CoordinatorRecord> records) {
        boolean complete = true;
        for (Unnoted each : unnoted(shard)) {
            Reached end = shard.link().generation() == generation ? ends.get(each.partition()) : null;
            if (end == null) {
                complete = false;
            } else {
                Start start = new Start(
                        end.end(),
                        end.generation(),
                        Start.State.HELD,
                        each.holder(),
                        each.partition().topic(),
                        System.currentTimeMillis());
                shard.notes().put(each.note(), start.toCommit(), records);
                shard.notes().put(each.note().as(Note.Kind.PREDATES), start.notedMs(), records);
            }
        }
        Neighbours.meet(shard, records);
        return complete;
    }
}
