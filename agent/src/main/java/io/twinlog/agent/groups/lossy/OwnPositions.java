package io.twinlog.agent.groups.lossy;

import io.twinlog.agent.broker.Clients;
import io.twinlog.agent.groups.coordinator.Admission;
import io.twinlog.agent.groups.coordinator.CommitRequest;
import io.twinlog.agent.groups.coordinator.Shard;
import io.twinlog.agent.groups.ends.BandEnds;
import io.twinlog.core.groups.Commit;
import io.twinlog.core.groups.GroupMark;
import io.twinlog.core.groups.Note;
import io.twinlog.core.groups.Slot;
import io.twinlog.core.link.Cuts;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Position;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.common.requests.RequestContext;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;

/**
 * A consumer that is no member cannot be dismissed, and goes on from its own position. The failover may have lost what it
 * made of the records between its group's offset and there. So that offset stands until a client has resumed from it.
 */
public final class OwnPositions {
    /** For how long after its last refusal a group is named. */
    private static final Duration NAMED = Duration.ofHours(1);

    private OwnPositions() {}

    /** Where a generation ends that the present cuts do not tell of. */
    interface EarlierCuts {
        long of(BandEnds.Question question);
    }

    /** Whether a client that has not read the group's offsets is refused. It then stays so, through any later flip. */
    static boolean refuses(Shard shard, RequestContext client, CommitRequest request, Returns returns, BandEnds ends) {
        List<BandEnds.Question> unknown = new ArrayList<>();
        EarlierCuts earlier = question -> {
            Position end = ends.get(question);
            if (end == null) {
                unknown.add(question);
            }
            return end == null ? Long.MAX_VALUE : end.offset();
        };
        List<Note> doubted = request.entries().stream()
                .filter(entry -> !hasResumed(shard, client, request.group(), entry.slot()))
                .filter(entry -> mayPassLostResults(
                        shard, request.group(), entry.slot(), entry.position().offset(), earlier))
                .map(entry -> note(request.group(), entry.slot()))
                .toList();
        ends.require(unknown);
        if (!doubted.stream().allMatch(note -> shard.notes().isYoungerThan(note, NAMED.toMillis() / 2))) {
            returns.next(
                    shard,
                    request.group(),
                    (later, records) -> doubted.forEach(note -> later.notes().put(note, records)));
        }
        return !doubted.isEmpty();
    }

    /** A consumer that is no member is given these offsets. Its first commit may come on another connection. */
    static void resumed(
            Shard shard, RequestContext client, String group, List<Slot> slots, List<CoordinatorRecord> records) {
        for (Slot slot : slots) {
            if (mayPassLostResults(shard, group, slot, Long.MAX_VALUE, any -> Long.MAX_VALUE)
                    && !hasResumed(shard, client, group, slot)) {
                shard.notes().put(note(group, slot).as(Note.Kind.RESUMED), name(client), records);
            }
        }
    }

    private static boolean hasResumed(Shard shard, RequestContext client, String group, Slot slot) {
        Commit noted = shard.notes().get(note(group, slot).as(Note.Kind.RESUMED));
        return noted != null && noted.offset() == name(client);
    }

    private static long name(RequestContext client) {
        return Integer.toUnsignedLong(
                Objects.hash(client.principal.toString(), Clients.id(client), client.clientAddress.getHostAddress()));
    }

    private static boolean mayPassLostResults(Shard shard, String group, Slot slot, long offset, EarlierCuts earlier) {
        if (shard.notes().get(note(group, slot)) != null || UnprovenOffsets.holds(shard, group, slot)) {
            return true;
        }
        Shard its = shard.ofTopic(slot.topic());
        Cuts cuts = its == null ? null : its.cuts();
        PartitionId partition = shard.partition(slot, Commit.NO_TOPIC_ID);
        if (its == null || !its.followsFlip() || partition == null) {
            return false;
        }
        Commit stored = shard.offset(group, slot);
        // A group whose every commit is lost looks like a new one, and those must not be doubted for ever.
        if (stored == null ? offset <= 0 || its.recentFailover() == null : offset < stored.offset()) {
            return false;
        }
        long from = stored == null ? 0 : stored.offset();
        if (cuts != null && cuts.lossy() && !mayHaveMovedIn(its, cuts, partition)) {
            Position cut = cuts.positions().get(partition);
            long survivorsEnd = cuts.pending().contains(partition) ? Long.MAX_VALUE : cut == null ? 0 : cut.offset();
            return (stored == null || its.precedesMark(group, slot)) && from < survivorsEnd;
        }
        // A later flip has written every offset again, each with the time of its commit.
        GroupMark.Failover failover = its.failover();
        return failover != null
                && (stored == null || stored.timestampMs() < failover.wallMillis())
                && from
                        < earlier.of(new BandEnds.Question(
                                partition, failover.generation() - 1, its.link().generation()));
    }

    /** For a commit that is stored. */
    public static void release(Shard shard, CommitRequest request, Admission admission) {
        List<CoordinatorRecord> records = new ArrayList<>();
        for (CommitRequest.Entry entry : request.entries()) {
            shard.notes().delete(note(request.group(), entry.slot()), records);
            shard.notes().delete(note(request.group(), entry.slot()).as(Note.Kind.RESUMED), records);
            shard.notes().delete(UnprovenOffsets.note(request.group(), entry.slot()), records);
        }
        records.forEach(admission::alsoWrite);
    }

    /** The groups that were refused lately. */
    public static Set<String> refused(Shard shard) {
        return shard.notes().all().stream()
                .filter(note ->
                        note.kind() == Note.Kind.REFUSED && shard.notes().isYoungerThan(note, NAMED.toMillis()))
                .map(Note::group)
                .collect(Collectors.toSet());
    }

    private static Note note(String group, Slot slot) {
        return new Note(Note.Kind.REFUSED, group, slot);
    }

    private static boolean mayHaveMovedIn(Shard topics, Cuts cuts, PartitionId partition) {
        return topics.link().state().moves() > 0
                && cuts.positions().get(partition) == null
                && !cuts.pending().contains(partition);
    }
}
