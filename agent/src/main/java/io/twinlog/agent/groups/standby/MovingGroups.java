package io.twinlog.agent.groups.standby;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.GroupCoordinators;
import io.twinlog.agent.groups.coordinator.Coordinator;
import io.twinlog.agent.groups.coordinator.Shard;
import io.twinlog.core.Futures;
import io.twinlog.core.groups.Commit;
import io.twinlog.core.groups.GroupMark;
import io.twinlog.core.groups.Note;
import io.twinlog.core.groups.ShareOffsets;
import io.twinlog.core.groups.Slot;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Transfer;
import io.twinlog.core.move.Usage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;

/** The part of this broker's group coordinators, on the writer, when names move between links. Its methods block. */
public final class MovingGroups {
    private MovingGroups() {}

    public static List<Usage> survey(Broker broker, Link link) {
        return each(broker, link, coordinator -> coordinator.ask(MovingGroups::survey));
    }

    private static Usage survey(Shard shard) {
        Map<String, Set<String>> groups = new HashMap<>();
        Set<String> sharing = new HashSet<>();
        for (String name : shard.allNames()) {
            if (!ShareOffsets.isHolder(name)) {
                groups.put(
                        name,
                        Stream.concat(shard.slots(name).stream().map(Slot::topic), shard.subscriptions(name))
                                .collect(Collectors.toSet()));
            }
            if (shard.isShareGroup(name) && !groups.getOrDefault(name, Set.of()).isEmpty()) {
                sharing.add(name);
            }
        }
        List<String> obstacles = shard.recentDismissal() == null
                ? List.of()
                : List.of(
                        "consumers may still be on their way back from a lossy failover; try again five minutes after that");
        return new Usage(Set.of(), groups, sharing, Map.of(), obstacles);
    }

    /** The groups with moving offsets in an open transaction, which its own coordinator may have forgotten. */
    public static List<String> inTransactions(Broker broker, Link source, Transfer transfer) {
        return each(
                        broker,
                        source,
                        coordinator -> coordinator.ask(shard -> shard.groupsInTransactions(
                                (group, topic) -> transfer.movesGroup(group) || transfer.movesTopic(topic))))
                .stream()
                .flatMap(Set::stream)
                .toList();
    }

    /** Once it returns, the commits that were let in before are in the logs too. The source keeps its notes, in case the names stay. */
    public static void handOver(Broker broker, Link source, Link target, Transfer transfer) {
        each(
                broker,
                source,
                coordinator -> coordinator.submit((from, records) -> {
                    Shard to = from.of(target);
                    if (to != null) {
                        copyNotes(from, to, transfer, records);
                        copyFailover(from, to, records);
                    }
                    return records.size();
                }));
    }

    private static void copyNotes(Shard from, Shard to, Transfer transfer, List<CoordinatorRecord> records) {
        for (Note note : to.notes().all()) {
            if (isOfMoving(note, transfer) && from.notes().get(note) == null) {
                to.notes().delete(note, records);
            }
        }
        for (Note note : from.notes().all()) {
            Commit value = from.notes().get(note);
            Commit present = to.notes().get(note);
            boolean wanted = note.kind() == Note.Kind.LOST_TAIL ? present == null : isOfMoving(note, transfer);
            if (value != null && wanted && !value.equals(present)) {
                to.notes().put(note, value, records);
            }
        }
    }

    private static boolean isOfMoving(Note note, Transfer transfer) {
        return !note.group().isEmpty() && transfer.movesGroup(ShareOffsets.owner(note.group()));
    }

    /** A consumer's commits are judged by the last lossy failover, however long ago that was. */
    private static void copyFailover(Shard from, Shard to, List<CoordinatorRecord> records) {
        GroupMark.Failover theirs = from.failover();
        GroupMark own = to.mark();
        GroupMark.Failover known = to.failover();
        if (theirs != null && own != null && (known == null || known.generation() < theirs.generation())) {
            records.add(to.marking(new GroupMark(own.writer(), own.generation(), theirs)));
            to.neighbours().stream()
                    .filter(groups ->
                            groups.takesNotes() && !groups.notes().hasAnswered(to.link(), theirs.generation()))
                    .forEach(groups -> groups.notes().passOver(to.link(), records));
        }
    }

    private static <T> List<T> each(Broker broker, Link link, Function<Coordinator, CompletableFuture<T>> operation) {
        List<CompletableFuture<T>> all = new ArrayList<>();
        GroupCoordinators.all(broker.view()).forEach((index, partition) -> {
            if (partition.leader == broker.brokerId()) {
                all.add(operation.apply(new Coordinator(broker, link.spec(), index)));
            }
        });
        return Futures.await(Futures.all(all));
    }
}
