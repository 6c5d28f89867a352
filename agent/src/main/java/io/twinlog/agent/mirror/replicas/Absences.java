package io.twinlog.agent.mirror.replicas;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.log.Attachments;
import io.twinlog.agent.log.Leader;
import io.twinlog.agent.log.Logs;
import io.twinlog.agent.log.Moves;
import io.twinlog.agent.mirror.copy.Plan.Past;
import io.twinlog.agent.mirror.copy.Tap;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Store;
import io.twinlog.core.link.EpochBands;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.StateCodec;
import io.twinlog.core.mirror.Lineage;
import io.twinlog.core.store.Json;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import kafka.cluster.Partition;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.image.TopicImage;
import org.apache.kafka.metadata.LeaderRecoveryState;
import org.apache.kafka.metadata.PartitionRegistration;
import org.apache.kafka.metadata.Replicas;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import scala.jdk.javaapi.CollectionConverters;

/**
 * Keeps dropped records from coming back through a replica that was away. After a cut or a rejoin it would truncate by
 * itself as a follower, but it may be elected first. That its leader copied the log again it would never notice. So the
 * leader leaves a note in the metadata log, which the replica applies before it leads or follows, and removes once it is
 * in sync. Notes outlive their link.
 */
public final class Absences {
    private static final Logger LOG = LoggerFactory.getLogger(Absences.class);

    private final Broker broker;
    private volatile @Nullable Index index;

    /**
     * @param band the logs describe all that the bands below this one wrote
     * @param emptied whether the logs were emptied instead
     * @param unseen whether the leader dropped nothing, and only cannot see what else the replica holds. Following
     *     settles that, so the note counts only in an unclean election
     */
    public record Note(int band, List<Past> logs, boolean emptied, boolean unseen) {
        public Note(int band, List<Past> logs, boolean emptied) {
            this(band, logs, emptied, false);
        }

        Note with(List<Past> others) {
            return new Note(band, others, emptied, unseen);
        }
    }

    /** The notes in a view for the replicas that were asked about, one for each partition. */
    private record Index(LinkView view, Map<Integer, Map<PartitionId, List<Note>>> byReplica) {}

    public Absences(Broker broker) {
        this.broker = broker;
    }

    /** Blocks until there is a note for each follower of these leaders that is out of sync. */
    public void note(Link link, int band, Collection<Leader> leaders, Function<Leader, Past> past) {
        Map<Integer, Set<PartitionId>> noted = new HashMap<>();
        Map<Leader, List<Integer>> absent = new HashMap<>();
        for (Leader leader : leaders) {
            absent.put(
                    leader,
                    leader.absentFollowers().stream()
                            .filter(follower -> !noted.computeIfAbsent(follower, id -> noted(link, id, band))
                                    .contains(leader.id()))
                            .toList());
        }
        store(link, absent, past, logs -> new Note(band, logs, false));
    }

    /** Blocks until these followers of each leader have a note that its log was emptied. */
    void noteEmptied(Link link, Map<Leader, List<Integer>> absent) {
        store(
                link,
                absent,
                leader -> new Past(leader.id(), new Lineage(0, 0, List.of())),
                logs -> new Note(0, logs, true));
    }

    /** Blocks until each follower of these leaders that is out of sync has a note to start from nothing. */
    public void emptyAbsent(Link link, List<Leader> leaders) {
        Map<Leader, List<Integer>> absent = new HashMap<>();
        leaders.forEach(leader -> absent.put(
                leader,
                leader.absentFollowers().stream()
                        .filter(follower -> of(follower, leader.id()).stream().noneMatch(Note::emptied))
                        .toList()));
        noteEmptied(link, absent);
    }

    /** Blocks until every follower has a note: one that is in sync now may be dead, and never truncate. */
    public void noteTruncated(Link link, Map<Leader, Past> sources) {
        Map<Leader, List<Integer>> followers = new HashMap<>();
        sources.keySet().forEach(leader -> followers.put(leader, leader.followers()));
        store(link, followers, leader -> Objects.requireNonNull(sources.get(leader)), logs -> new Note(0, logs, false));
    }

    /**
     * Blocks until each absent follower of these copies has a note of the writer's present history. It may have died
     * with records that no other replica got, and that the writer has lost since.
     */
    void noteUnseen(Link link, Collection<Tap> taps) {
        Map<Leader, List<Integer>> absent = new HashMap<>();
        Map<Leader, Past> sources = new HashMap<>();
        for (Tap tap : taps) {
            Leader leader = tap.copy().leader;
            int epoch = tap.route().sourceEpoch();
            Lineage source = tap.source().log().lineage();
            absent.put(leader, unseenFollowers(leader, epoch));
            sources.put(
                    leader,
                    new Past(
                            leader.id(),
                            new Lineage(leader.log().logStartOffset(), source.end(), source.eras()),
                            epoch));
        }
        store(
                link,
                absent,
                leader -> Objects.requireNonNull(sources.get(leader)),
                logs -> new Note(0, logs, false, true));
    }

    /** The absent followers that have no note of the history which the writer has in an epoch. */
    public List<Integer> unseenFollowers(Leader leader, int sourceEpoch) {
        return leader.absentFollowers().stream()
                .filter(follower -> unseenBelow(follower, leader.id()).noneMatch(epoch -> epoch == sourceEpoch))
                .toList();
    }

    private IntStream unseenBelow(int replica, PartitionId id) {
        return of(replica, id).stream()
                .filter(Note::unseen)
                .mapToInt(note -> note.logs().get(0).belowEpoch());
    }

    private void store(
            Link link,
            Map<Leader, List<Integer>> absent,
            Function<Leader, Past> past,
            Function<List<Past>, Note> note) {
        Map<Integer, List<Past>> byFollower = new TreeMap<>();
        absent.forEach((leader, followers) -> followers.forEach(follower ->
                byFollower.computeIfAbsent(follower, id -> new ArrayList<>()).add(past.apply(leader))));
        Map<String, String> attachments = new HashMap<>();
        byFollower.forEach((follower, logs) -> Attachments.notes(logs, note)
                .forEach(json -> attachments.put(StateCodec.NOTES + follower + "." + UUID.randomUUID(), json)));
        Attachments.store(broker, link, attachments);
    }

    private Set<PartitionId> noted(Link link, int follower, int band) {
        return notesFor(broker.view(), link.name(), follower).values().stream()
                .filter(note -> note.band() == band)
                .flatMap(note -> note.logs().stream().map(Past::partition))
                .collect(Collectors.toSet());
    }

    private static Map<String, Note> notesFor(LinkView view, String owner, int replica) {
        Map<String, Note> notes = new HashMap<>();
        for (String name : view.attachmentNames(owner)) {
            if (name.startsWith(StateCodec.NOTES + replica + ".")) {
                view.attachment(owner, name, Note.class).ifPresent(note -> notes.put(name, note));
            }
        }
        return notes;
    }

    private static List<String> owners(LinkView view) {
        return Stream.concat(view.links().stream().map(Link::name), Stream.of(StateCodec.CLUSTER))
                .toList();
    }

    /** This broker's notes for one of its logs. */
    public List<Note> of(UnifiedLog log) {
        return of(broker.brokerId(), LinkView.id(log)).stream()
                .filter(note -> !note.unseen() || isElectedUncleanly(log))
                .toList();
    }

    private boolean isElectedUncleanly(UnifiedLog log) {
        PartitionRegistration state = Logs.registration(broker, log.topicPartition());
        return state != null
                && state.leader == broker.brokerId()
                && state.leaderRecoveryState == LeaderRecoveryState.RECOVERING;
    }

    private List<Note> of(int replica, PartitionId id) {
        LinkView view = broker.view();
        Index known = index;
        if (known == null || known.view() != view) {
            known = new Index(view, new ConcurrentHashMap<>());
            index = known;
        }
        return known.byReplica()
                .computeIfAbsent(replica, absent -> byPartition(view, replica))
                .getOrDefault(id, List.of());
    }

    private static Map<PartitionId, List<Note>> byPartition(LinkView view, int replica) {
        Map<PartitionId, List<Note>> byPartition = new HashMap<>();
        for (String owner : owners(view)) {
            for (Note note : notesFor(view, owner, replica).values()) {
                note.logs()
                        .forEach(past -> byPartition
                                .computeIfAbsent(past.partition(), id -> new ArrayList<>())
                                .add(note.with(List.of(past))));
            }
        }
        return byPartition;
    }

    /** Runs in each new epoch of a follower, before it fetches. */
    public void beforeFollowing(Partition partition, PartitionRegistration state) {
        UnifiedLog log = partition.log().getOrElse(() -> null);
        if (log == null || log.logEndOffset() == 0 || hasCaughtUp(log, state)) {
            return;
        }
        List<Note> notes = of(log);
        if (notes.stream().anyMatch(note -> note.emptied() || lacksHead(log, note))) {
            LOG.info(
                    "{} was copied again while this replica was away, so it starts from nothing", log.topicPartition());
            stopFetching(partition);
            Moves.interrupt(broker.server().replicaManager(), partition);
            // Kafka raises a follower's start to its leader's, but never lowers it.
            partition.truncateFullyAndStartAt(0, true, Optional.empty());
            partition.truncateFullyAndStartAt(0, false, Optional.empty());
            return;
        }
        if (log.isEmpty()) {
            return;
        }
        // A leader whose first batches of an epoch were compacted away would place that epoch's start too late.
        long keepBelow = keepBelow(log, notes);
        if (keepBelow < log.logEndOffset()) {
            stopFetching(partition);
            Moves.interrupt(broker.server().replicaManager(), partition);
            long offset = Truncations.followerOffset(broker, log, keepBelow);
            partition.truncateTo(offset, true);
            partition.truncateTo(offset, false);
        }
    }

    private static boolean lacksHead(UnifiedLog log, Note note) {
        return !hasFollowed(log, note) && note.logs().get(0).lineage().start() < log.logStartOffset();
    }

    /** With records of a later epoch, it has followed a later leader. */
    private static boolean hasFollowed(UnifiedLog log, Note note) {
        return Logs.end(log).leaderEpoch()
                >= Math.max(
                        EpochBands.firstEpoch(note.band()), note.logs().get(0).belowEpoch());
    }

    /** Kafka stops the last epoch's fetcher only later, and its append would follow the change with a gap. */
    private void stopFetching(Partition partition) {
        broker.server()
                .replicaManager()
                .replicaFetcherManager()
                .removeFetcherForPartitions(CollectionConverters.asScala(Set.of(partition.topicPartition())));
    }

    /**
     * One that is in sync has applied its notes. So has one that Kafka may still elect cleanly, unless it became that before
     * the copy was whole: it stays eligible only while the high watermark stands still.
     */
    private boolean hasCaughtUp(UnifiedLog log, PartitionRegistration state) {
        Link link = Logs.linkOf(broker.view(), log.topicPartition().topic());
        return Replicas.contains(state.isr, broker.brokerId())
                || (Replicas.contains(state.elr, broker.brokerId())
                        && (link == null
                                || Refills.stored(broker.view(), link, LinkView.id(log))
                                        .isEmpty()));
    }

    /** What a replica may keep under its notes. For a new leader an emptying does not count: its log is old, but whole. */
    static long keepBelow(UnifiedLog log, List<Note> notes) {
        Lineage own = Logs.lineage(log);
        long keepBelow = own.end();
        for (Note note : notes) {
            Past past = note.logs().get(0);
            if (!note.emptied() && !hasFollowed(log, note)) {
                long shared = own.sharedEnd(past.lineage());
                // Nothing vouches for a log that ends below the other's start, and all of it had been deleted there.
                keepBelow =
                        Math.min(keepBelow, shared > past.lineage().start() ? shared : Math.min(shared, own.start()));
            }
        }
        if (keepBelow < own.end()) {
            LOG.warn("{} missed a truncation, and drops offsets {} to {}", log.topicPartition(), keepBelow, own.end());
        }
        return keepBelow;
    }

    /** Takes off this broker's notes the logs that have caught up. The driver does that for brokers that are down or gone. */
    public void tidy() {
        LinkView view = broker.view();
        for (String owner : owners(view)) {
            Map<String, String> changes = new HashMap<>();
            for (String name : view.attachmentNames(owner)) {
                if (name.startsWith(StateCodec.NOTES)) {
                    rest(view, owner, name)
                            .ifPresent(rest -> changes.put(name, rest.logs().isEmpty() ? "" : Json.write(rest)));
                }
            }
            Link link = view.link(owner);
            if (link != null) {
                Attachments.store(broker, link, changes);
                continue;
            }
            changes.values().removeIf(json -> !json.isEmpty());
            if (!changes.isEmpty()) {
                broker.network()
                        .await(Address.CONTROLLER, new Store.ForgetNotes(changes.keySet()), Attachments.TIMEOUT);
            }
        }
    }

    /** What is still needed of a note; empty if that is all of it, or another broker must say. */
    private Optional<Note> rest(LinkView view, String owner, String name) {
        int replica = Integer.parseInt(name.split("\\.", 3)[1]);
        var registration = view.image().cluster().broker(replica);
        if (replica != broker.brokerId() && !(broker.isDriver() && (registration == null || registration.fenced()))) {
            return Optional.empty();
        }
        Note note = view.attachment(owner, name, Note.class).orElseThrow();
        List<Past> needed = note.logs().stream()
                .filter(past -> !isSettled(view, replica, past.partition()))
                .filter(past -> !note.unseen()
                        || unseenBelow(replica, past.partition()).noneMatch(epoch -> epoch > past.belowEpoch()))
                .toList();
        return needed.size() < note.logs().size() ? Optional.of(note.with(needed)) : Optional.empty();
    }

    /** A broker that was unregistered can come back with its disk, for as long as it is assigned the partition. */
    private boolean isSettled(LinkView view, int replica, PartitionId id) {
        TopicImage topic = view.image().topics().getTopic(LinkView.kafkaId(id.topic()));
        PartitionRegistration partition =
                topic == null ? null : topic.partitions().get(id.index());
        if (topic == null || partition == null || !Replicas.contains(partition.replicas, replica)) {
            return true;
        }
        // An unclean election puts it in the ISR a moment before it applies the note.
        return replica == broker.brokerId()
                && Replicas.contains(partition.isr, replica)
                && Logs.partition(broker, new TopicPartition(topic.name(), id.index()))
                        .filter(local -> local.getLeaderEpoch() >= partition.leaderEpoch)
                        .isPresent();
    }
}
