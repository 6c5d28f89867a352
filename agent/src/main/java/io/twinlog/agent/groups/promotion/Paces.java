package io.twinlog.agent.groups.promotion;

import io.twinlog.agent.groups.coordinator.Memberships;
import io.twinlog.agent.groups.coordinator.Shard;
import io.twinlog.agent.groups.lossy.Returns;
import io.twinlog.core.groups.Commit;
import io.twinlog.core.groups.Note;
import io.twinlog.core.producers.Recent;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.coordinator.group.Group;
import org.apache.kafka.coordinator.group.classic.ClassicGroup;

/**
 * Knows the members whose heartbeats come so often that a short session tells whether they live. No request of the classic
 * protocol gives that interval. So the writer measures it, and notes each generation in which all of a group's are quick.
 */
final class Paces {
    private static final int MAX_REMEMBERED = 200_000;

    /** The default of the newer protocols, which {@link Regrouping#SHORT_SESSION_MS} outlasts. */
    private static final int QUICK_MS = 5000;

    private enum Pace {
        UNKNOWN,
        QUICK,
        SLOW
    }

    private record Member(int linkGeneration, String id) {}

    private record Beat(long nanos, int groupGeneration, Pace pace) {}

    private final Returns returns;
    private final Recent<Member, Beat> beats = new Recent<>(MAX_REMEMBERED);

    Paces(Returns returns) {
        this.returns = returns;
    }

    /** A heartbeat of the classic protocol has come. */
    void beat(Shard shard, String name, String id) {
        if (!(shard.group(name) instanceof ClassicGroup group)
                || !Memberships.isStable(group)
                || !group.hasMember(id)
                || !shard.takesNotes()) {
            return;
        }
        int generation = group.generationId();
        Pace pace = measure(new Member(shard.link().generation(), id), generation);
        if (isNoted(shard, group)) {
            if (pace == Pace.SLOW) {
                returns.next(shard, name, (later, records) -> later.notes().delete(note(name), records));
            }
        } else if (pace == Pace.QUICK && group.allMemberIds().stream().allMatch(each -> wasQuick(shard, each))) {
            returns.next(shard, name, (later, records) -> later.notes().put(note(name), generation, records));
        }
    }

    /** A rebalance may come with a heartbeat out of turn. */
    private Pace measure(Member member, int generation) {
        long now = System.nanoTime();
        Beat last = beats.get(member);
        Pace pace = last == null ? Pace.UNKNOWN : last.pace();
        if (last != null && last.groupGeneration() == generation) {
            pace = TimeUnit.NANOSECONDS.toMillis(now - last.nanos()) <= QUICK_MS ? Pace.QUICK : Pace.SLOW;
        }
        beats.put(member, new Beat(now, generation, pace));
        return pace;
    }

    private boolean wasQuick(Shard shard, String id) {
        Beat last = beats.get(new Member(shard.link().generation(), id));
        return last != null && last.pace() == Pace.QUICK;
    }

    static boolean isQuick(Shard shard, Group group, String id) {
        return group instanceof ClassicGroup classic
                ? isNoted(shard, classic)
                : !Memberships.isClassic(group, id) && shard.sessions().intervalMs(group) <= QUICK_MS;
    }

    private static boolean isNoted(Shard shard, ClassicGroup group) {
        Commit noted = shard.notes().get(note(group.groupId()));
        return noted != null && noted.offset() == group.generationId();
    }

    private static Note note(String group) {
        return Note.on(Note.Kind.QUICK, group);
    }
}
