package io.twinlog.agent.groups.lossy;

import io.twinlog.agent.broker.Clients;
import io.twinlog.agent.groups.coordinator.CommitRequest;
import io.twinlog.agent.groups.coordinator.Coordinator;
import io.twinlog.agent.groups.coordinator.Memberships;
import io.twinlog.agent.groups.coordinator.Shard;
import io.twinlog.agent.groups.standby.Copies;
import io.twinlog.core.call.Done;
import io.twinlog.core.groups.GroupMark;
import io.twinlog.core.groups.Note;
import io.twinlog.core.groups.Start;
import io.twinlog.core.link.EpochBands;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.regex.Pattern;
import org.apache.kafka.common.requests.RequestContext;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.group.Group;
import org.apache.kafka.coordinator.group.classic.ClassicGroup;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows the old writer's members on their way back. One may join again in the background, with its old ID, while its
 * application is still at work. So its commits count only once it has polled again: it shows that by
 * fetching its offsets, or by taking its new partitions.
 */
public final class Returns {

    /** A classic member's is longer. */
    private static final Pattern MODERN_ID = Pattern.compile("[\\w-]{22}");

    private static final Logger LOG = LoggerFactory.getLogger(Returns.class);

    private final Coordinator.Finder coordinators;

    public Returns(Coordinator.Finder coordinators) {
        this.coordinators = coordinators;
    }

    /**
     * A request has come in a member's name. What this notes is written before that member can join again.
     *
     * @param keepsId whether it would join under the same ID, as in the newer protocols
     */
    public void heardFrom(Shard shard, String name, String memberId, boolean keepsId) {
        Group group = shard.group(name);
        if (memberId.isEmpty()
                || Memberships.knows(group, memberId)
                || shard.dismissal() == null
                || !shard.takesNotes()) {
            return;
        }
        List<Note> wanted = new ArrayList<>();
        boolean recent = shard.recentDismissal() != null;
        if (recent) {
            wanted.add(Note.on(Note.Kind.RETURNED, name));
        }
        if (keepsId && (recent || group == null || group instanceof ClassicGroup)) {
            wanted.add(Note.dismissed(name, memberId));
        }
        wanted.removeIf(note -> shard.notes().get(note) != null);
        if (!wanted.isEmpty()) {
            next(
                    shard,
                    name,
                    (later, records) -> wanted.forEach(note -> later.notes().put(note, records)));
        }
    }

    /** A member that seeks by itself never fetches its offsets. */
    public void tookPartitions(Shard shard, RequestContext client, String group, String memberId) {
        Note note = Note.dismissed(group, memberId);
        if (!Clients.takesPartitionsInBackground(client)
                && Memberships.knows(shard.group(group), memberId)
                && shard.notes().get(note) != null) {
            next(shard, group, (later, records) -> later.notes().delete(note, records));
        }
    }

    /**
     * Whether a commit may be of work that its member was given before it was dismissed. A new epoch shows nothing, since a
     * member can read on before it hears of its dismissal.
     */
    static boolean mayBeOldWork(Shard shard, CommitRequest request) {
        return shard.dismissal() != null
                && !request.memberId().isEmpty()
                && shard.notes().get(Note.dismissed(request.group(), request.memberId())) != null;
    }

    /**
     * Under the consumer protocol, Java learns of its dismissal only from a heartbeat. If a commit failed before that, its
     * application would seek back to an offset of the old log, and read the new one from there.
     */
    public static boolean awaitsHeartbeat(Shard shard, RequestContext client, CommitRequest request) {
        return request.byMember()
                && !request.transactional()
                && shard.recentDismissal() != null
                && shard.takesNotes()
                && !Memberships.knows(shard.group(request.group()), request.memberId())
                && MODERN_ID.matcher(request.memberId()).matches()
                && Clients.isJava(client)
                // That would repeat it without its ID, as a stranger's. A stream thread leaves when it is refused.
                && !Clients.isJavaBefore4(client)
                && !Clients.isStreamThread(client)
                && shard.notes().get(Note.dismissed(request.group(), request.memberId())) == null;
    }

    /** A Java member whose poll is overdue leaves by itself, so it is never heard here. It still commits, under its ID. */
    static boolean leftUnheard(Shard shard, RequestContext client, CommitRequest request) {
        return Clients.isJava(client)
                && !request.byMember()
                && !request.memberId().isEmpty()
                && !Memberships.knows(shard.group(request.group()), request.memberId())
                && lacksNewEpoch(shard, request);
    }

    /** Whether a failover has cut one of its topics, and no epoch is from after that. */
    private static boolean lacksNewEpoch(Shard shard, CommitRequest request) {
        boolean cut = false;
        for (CommitRequest.Entry entry : request.entries()) {
            GroupMark.Failover failover = shard.failoverOf(entry.slot().topic());
            if (failover != null && EpochBands.bandOf(entry.position().leaderEpoch()) >= failover.generation()) {
                return false;
            }
            cut |= failover != null;
        }
        return cut;
    }

    /** @param memberId null from a client that does not give it, which is then known by its client ID */
    static void fetchedOffsets(
            Shard shard, String group, @Nullable String memberId, String clientId, List<CoordinatorRecord> records) {
        List<String> ids = memberId == null || memberId.isEmpty()
                ? Memberships.idsOf(shard.group(group), clientId)
                : List.of(memberId);
        ids.forEach(id -> shard.notes().delete(Note.dismissed(group, id), records));
    }

    /** A group that the failover kept turns out to commit. Its members go back to where they began, like any others. */
    void dismissKept(Shard shard, String name) {
        next(shard, name, (later, records) -> {
            later.notes().owe(name, start -> start.state() == Start.State.KEPT, records);
            if (!records.isEmpty()) {
                LOG.info(
                        "Dismissing the members of group {}, whose first commit counts work from before a failover",
                        name);
                Copies.dismissMembers(later, name::equals, records);
                later.notes().put(Note.on(Note.Kind.RETURNED, name), records);
            }
        });
    }

    /** The present operation is Kafka's, or is about to be refused. This one follows it. */
    public void next(Shard shard, String group, BiConsumer<Shard, List<CoordinatorRecord>> operation) {
        Coordinator coordinator = coordinators.of(shard.link(), group);
        if (coordinator != null) {
            coordinator.submit((later, records) -> {
                if (later.takesNotes()) {
                    operation.accept(later, records);
                }
                return Done.DONE;
            });
        }
    }
}
