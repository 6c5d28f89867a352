package io.twinlog.agent.groups.lossy;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Clients;
import io.twinlog.agent.broker.Component;
import io.twinlog.agent.broker.GroupCoordinators;
import io.twinlog.agent.broker.Health;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.call.Access;
import io.twinlog.agent.fence.Listeners;
import io.twinlog.agent.groups.coordinator.Coordinator;
import io.twinlog.agent.groups.coordinator.Shard;
import io.twinlog.agent.groups.ends.BandEnds;
import io.twinlog.core.Call;
import io.twinlog.core.Futures;
import io.twinlog.core.call.Address;
import io.twinlog.core.groups.Commit;
import io.twinlog.core.groups.GroupMark;
import io.twinlog.core.groups.Note;
import io.twinlog.core.groups.ShareOffsets;
import io.twinlog.core.groups.Slot;
import io.twinlog.core.groups.Start;
import io.twinlog.core.link.Cuts;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Position;
import io.twinlog.core.producers.Recent;
import io.twinlog.core.report.Problem;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.errors.NotLeaderOrFollowerException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.DeleteRecordsRequest;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.network.Request;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Refuses a deletion of records that may rest on a commit which a failover has undone. Clients retry deletions, and Kafka
 * Streams repeats its last one until it hears that it was dismissed. So while a failover is recent, none may pass a group's
 * offset; and Streams' own never passes that of its group. Any other names no group, and its own may be lost without a
 * trace. So a client that may have brought its offset from the old writer deletes no survivor, whoever has read it.
 */
public final class StaleDeletions implements Component {
    private static final Logger LOG = LoggerFactory.getLogger(StaleDeletions.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private static final int MAX_REMEMBERED = 100_000;

    /** For how long after its last refusal a partition is named. */
    private static final Duration NAMED = Duration.ofHours(1);

    private static final int MAX_NAMED = 10;

    /**
     * @param byAnyGroup false if only the group counts whose repartition topic it is
     * @param direct whether it came past the link's following listeners, and so not from a client that crossed by itself
     * @param survivors null unless its offset may be from the old writer
     */
    record Deletion(
            String topic,
            int partition,
            long offset,
            boolean byAnyGroup,
            boolean byStreams,
            boolean direct,
            @Nullable Survivors survivors) {
        boolean mayBeOfLostGroup() {
            return survivors != null && !byStreams;
        }
    }

    /** The log's start, and its cut. */
    record Survivors(long start, long cut) {}

    /** To the broker that leads one partition of the offsets log. */
    record JudgeDeletions(String link, int index, List<Deletion> deletions) implements Call<Judged> {}

    /**
     * @param followed the deletions by Streams that its group has reached
     * @param doubts always empty; a leader of release 0.5.1 needs it as a list
     */
    record Judged(List<String> unread, List<Deletion> followed, List<Doubt> doubts, List<Deletion> reached) {}

    record Doubt(Deletion deletion, String reason) {}

    private final Broker broker;
    private final NoticedFailovers failovers;
    private final Set<Request> admitted = ConcurrentHashMap.newKeySet();
    private final Listeners listeners;

    /** By connection, the generation of the link that it follows in which it last asked this writer for a log's offsets. */
    private final Recent<String, Integer> informed = new Recent<>(MAX_REMEMBERED);

    private final Map<TopicPartition, Long> refusedNanos = new ConcurrentHashMap<>();

    public StaleDeletions(Broker broker) {
        this.broker = broker;
        failovers = new NoticedFailovers(broker, refusedNanos::clear);
        listeners = new Listeners(broker);
        broker.requests().before(ApiKeys.LIST_OFFSETS, request -> {
            Link followed = listeners.followed(request);
            if (followed != null && broker.view().cuts(followed).isPresent()) {
                informed.put(visit(request, followed), followed.generation());
            }
            return false;
        });
        broker.requests().before(ApiKeys.DELETE_RECORDS, this::intercept);
        broker.health().register(this::report);
        broker.calls()
                .serveAsync(
                        JudgeDeletions.class,
                        Access.NODE,
                        (call, caller) -> new Coordinator(
                                        broker,
                                        broker.view().chosen(call.link()).spec(),
                                        call.index())
                                .ask(shard -> judge(shard, call.deletions())));
    }

    @Override
    public void beforeMetadata(LinkView previous, LinkView view) {
        failovers.notice();
    }

    private boolean intercept(Request request) {
        if (admitted.remove(request)) {
            return false;
        }
        LinkView view = broker.view();
        Link named = listeners.followed(request);
        Link followed = named == null ? null : view.link(named.name());
        Cuts cuts = followed == null ? null : Shard.cuts(view, followed);
        if (followed == null || cuts == null || cuts.lossy()) {
            return askCoordinators(request, view, cuts == null ? 0 : cuts.generation());
        }
        var last = broker.service(LastFailovers.class).find(followed);
        if (last.isDone() && !last.isCompletedExceptionally()) {
            return askCoordinators(request, view, last.join().generation());
        }
        onceAnswered(request, last, found -> broker.requests().resume(request));
        return true;
    }

    /** @param failover the generation that began with the last lossy one of the link that the request follows; 0 for none */
    private boolean askCoordinators(Request request, LinkView view, int failover) {
        List<Deletion> doubted = doubted(request, view, failover);
        var coordinators = new TreeMap<>(GroupCoordinators.all(view));
        if (doubted.isEmpty() || coordinators.isEmpty()) {
            return false;
        }
        String link =
                Objects.requireNonNull(view.linkOfTopic(doubted.get(0).topic())).name();
        List<CompletableFuture<Judged>> answers = coordinators.entrySet().stream()
                .map(each -> broker.network()
                        .call(
                                new Address.Broker(each.getValue().leader),
                                new JudgeDeletions(link, each.getKey(), doubted),
                                TIMEOUT))
                .toList();
        onceAnswered(request, Futures.all(answers), judged -> decide(request, doubted, judged));
        return true;
    }

    private <T> void onceAnswered(Request request, CompletableFuture<T> asked, Consumer<T> next) {
        asked.whenCompleteAsync(
                (answer, failure) -> {
                    if (failure == null) {
                        next.accept(answer);
                    } else {
                        broker.requests().fail(request, new NotLeaderOrFollowerException("A coordinator is silent."));
                    }
                },
                broker.threads().workers());
    }

    /** A connection may serve several links, whose generations are unrelated. */
    private static String visit(Request request, @Nullable Link followed) {
        return request.context().connectionId + (followed == null ? "" : "/" + followed.name());
    }

    private List<Deletion> doubted(Request request, LinkView view, int failover) {
        Link followed = listeners.followed(request);
        boolean follows = followed != null;
        boolean uninformed = Objects.requireNonNullElse(informed.get(visit(request, followed)), 0) < failover;
        List<Deletion> doubted = new ArrayList<>();
        for (var topic : request.body(DeleteRecordsRequest.class).data().topics()) {
            Link link = view.linkOfTopic(topic.name());
            Long since = link == null ? null : failovers.nanos(link);
            boolean recent = since != null && System.nanoTime() - since < GroupMark.Failover.RECENT.toNanos();
            boolean byStreams = topic.name().endsWith("-repartition") && Clients.isFrameworkAdmin(request.context());
            if (link == null || !mayDelete(request, topic.name())) {
                continue;
            }
            boolean direct = !follows && !link.spec().followingListeners().isEmpty();
            for (var partition : topic.partitions()) {
                int index = partition.partitionIndex();
                if (!uninformed) {
                    refusedNanos.remove(new TopicPartition(topic.name(), index));
                }
                Survivors survivors = uninformed
                        ? survivors(view, link, new TopicPartition(topic.name(), index), partition.offset(), failover)
                        : null;
                // A negative offset asks for the end of the log, and so rests on no commit.
                if (partition.offset() > 0 && (recent || (byStreams && since != null) || survivors != null)) {
                    doubted.add(new Deletion(
                            topic.name(), index, partition.offset(), recent, byStreams, direct, survivors));
                }
            }
        }
        return doubted;
    }

    /** Null if nothing would be deleted, or the log has moved past its cut. */
    private @Nullable Survivors survivors(
            LinkView view, Link link, TopicPartition partition, long offset, int failover) {
        var log = broker.server().replicaManager().localLog(partition);
        if (log.isEmpty()) {
            return null;
        }
        long start = log.get().logStartOffset();
        if (failover < link.generation()) {
            var led = broker.server().replicaManager().onlinePartition(partition);
            Position end = led.isEmpty() ? null : BandEnds.of(led.get(), failover - 1);
            // The epochs give the log's start for any cut that it has reached, and for a log that is newer.
            return end == null || offset <= start || start >= end.offset() ? null : new Survivors(start, end.offset());
        }
        Position cut = view.cuts(link)
                .map(cuts -> cuts.positions().get(LinkView.id(log.get())))
                .orElse(null);
        return cut == null || offset <= start || start > cut.offset() ? null : new Survivors(start, cut.offset());
    }

    private boolean mayDelete(Request request, String topic) {
        return broker.requests()
                .apis()
                .authHelper()
                .authorize(request.context(), AclOperation.DELETE, ResourceType.TOPIC, topic);
    }

    private static Judged judge(Shard shard, List<Deletion> deletions) {
        Judged judged = new Judged(new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
        List<String> groups = shard.allNames();
        Map<Slot, String> unplaced = unplaced(shard);
        for (Deletion deletion : deletions) {
            Slot slot = new Slot(deletion.topic(), deletion.partition());
            Shard topics = shard.ofTopic(slot.topic());
            boolean recent = deletion.byAnyGroup()
                    && topics != null
                    && mayBeRecent(topics.mark(), topics.link().generation(), System.currentTimeMillis());
            Map<String, Long> offsets = new HashMap<>();
            for (String group : groups) {
                Commit commit = shard.offset(group, slot);
                if (commit != null) {
                    offsets.put(group, commit.offset());
                }
            }
            judge(deletion, recent, offsets, unplaced.get(slot), judged);
        }
        return judged;
    }

    /** @param unplaced a group that had begun in the partition, and has no offset */
    static void judge(
            Deletion deletion, boolean recent, Map<String, Long> offsets, @Nullable String unplaced, Judged judged) {
        String where = " in " + deletion.topic() + "-" + deletion.partition();
        if (unplaced != null && recent && !deletion.direct()) {
            judged.unread().add("group " + unplaced + " had begun, and has no offset" + where);
        }
        offsets.forEach((group, offset) -> {
            boolean owns = deletion.byStreams() && deletion.topic().startsWith(group + "-");
            if (offset < deletion.offset() && (owns || recent)) {
                judged.unread().add("group " + group + " is at " + offset + where);
            } else if (owns) {
                judged.followed().add(deletion);
            }
        });
        if (deletion.mayBeOfLostGroup()) {
            judged.unread().add("nothing shows whose offset " + deletion.offset() + " is" + where);
        }
    }

    /** A broker that has restarted knows only that the failover came before. The mark has its time, once it is written. */
    static boolean mayBeRecent(@Nullable GroupMark mark, int generation, long nowMs) {
        GroupMark.Failover failover = mark == null ? null : mark.failover();
        return failover == null || failover.generation() < generation || failover.isRecent(nowMs);
    }

    /** For each partition, a group that began there before the failover, which may have undone its first commit. */
    private static Map<Slot, String> unplaced(Shard shard) {
        Map<Slot, String> groups = new HashMap<>();
        for (Note note : shard.notes().all()) {
            Start start = note.kind() == Note.Kind.START ? shard.notes().start(note.group(), note.subject()) : null;
            if (start != null
                    && start.generation() < shard.link().generation()
                    && shard.offset(note.group(), note.subject()) == null) {
                groups.put(note.subject(), ShareOffsets.owner(note.group()));
            }
        }
        return groups;
    }

    /** Why the deletions are refused; empty if they are not. */
    static List<String> reasons(List<Deletion> doubted, List<Judged> answers) {
        List<String> reasons = new ArrayList<>();
        List<Deletion> unfounded =
                new ArrayList<>(doubted.stream().filter(Deletion::byStreams).toList());
        for (Judged answer : answers) {
            reasons.addAll(answer.unread());
            unfounded.removeAll(answer.followed());
        }
        unfounded.forEach(
                deletion -> reasons.add("no group has read " + deletion.topic() + "-" + deletion.partition()));
        return reasons;
    }

    private void decide(Request request, List<Deletion> doubted, List<Judged> answers) {
        List<String> reasons = reasons(doubted, answers);
        doubted.stream()
                .filter(Deletion::mayBeOfLostGroup)
                .forEach(each ->
                        refusedNanos.put(new TopicPartition(each.topic(), each.partition()), System.nanoTime()));
        if (reasons.isEmpty()) {
            admitted.add(request);
            broker.requests().resume(request);
        } else {
            LOG.warn(
                    "Refused a deletion of records, which may rest on a commit that the failover undid: {}",
                    reasons.get(0));
            broker.requests().fail(request, new PolicyViolationException(reasons.get(0)));
        }
    }

    /** Only the refusals that do not end by themselves. */
    private void report(Link link, Health.Report report) {
        refusedNanos.values().removeIf(nanos -> System.nanoTime() - nanos > NAMED.toNanos());
        List<String> names = refusedNanos.keySet().stream()
                .filter(partition -> link.spec().coversTopic(partition.topic()))
                .map(TopicPartition::toString)
                .sorted()
                .limit(MAX_NAMED)
                .toList();
        if (!names.isEmpty() && link.phase().writerSide()) {
            report.problems()
                    .add(
                            new Problem(
                                    "deletions_refused",
                                    false,
                                    "Deletions of records may rest on commits that the failover lost, and are refused, as in "
                                            + String.join(", ", names) + ".",
                                    "Once every application has read past a partition's cut, delete to there through a direct listener."));
        }
    }
}
