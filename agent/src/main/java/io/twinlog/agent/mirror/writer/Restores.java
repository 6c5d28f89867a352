package io.twinlog.agent.mirror.writer;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Health;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.broker.PermissionMerges;
import io.twinlog.agent.log.Attachments;
import io.twinlog.agent.log.DroppedMarkers;
import io.twinlog.core.Call;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.beat.SafeOffsets;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Store;
import io.twinlog.core.flip.AcceptedRestore;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Phase;
import io.twinlog.core.link.Stamps;
import io.twinlog.core.point.Bases;
import io.twinlog.core.point.StoredPoint;
import io.twinlog.core.report.Problem;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells a writer that was restored from a backup, and so issues its epochs again, from one that only lost records.
 * The standby has the writer store a number, its stamp, and then stores it too. Only the standby raises it, so a writer whose
 * metadata has gone back stays below the standby's stamp for as long as nobody accepts that.
 */
public final class Restores {
    public static final String REMEDY =
            "Choose the copy that stands: 'twinlog failover --depose-live-writer' on the standby goes on with"
                    + " its copy (add --dry-run to see whether that loses anything), and 'twinlog link accept-restore' on the writer gives up what the writer lacks.";

    private static final Logger LOG = LoggerFactory.getLogger(Restores.class);
    public static final Duration EVERY = Duration.ofSeconds(1);
    static final String PROBLEM = "writer-restored";

    static final String HELD = "held.";

    private static final int STALLED_TURNS = 2;

    public final RestoredWriter writer;

    private final Broker broker;
    /** On the standby's driver: the generation in which each link's writer was last found restored. */
    private final Map<UUID, Integer> restored = new ConcurrentHashMap<>();

    /** On the standby: the highest stamp that this broker has had from the writer. Its controller may have stored less. */
    private final Map<UUID, Known> seen = new ConcurrentHashMap<>();
    /** On the standby: for how many turns each link's stored stamp has stood still. */
    private final Map<UUID, Still> still = new ConcurrentHashMap<>();

    /**
     * To a broker of the writer, which raises its stamp by one if it is the standby's.
     *
     * @param differing what the standby would have to drop records of
     * @param same what it has compared, and need drop nothing of; null before release 0.3.1
     */
    record RaiseStamp(
            UUID link,
            int generation,
            long standbyStamp,
            Set<PartitionId> differing,
            @Nullable Set<PartitionId> same) implements Call<Stamp> {}

    /** @param accepted see {@link Acceptance#stamp} */
    record Stamp(long value, long accepted) {
        static Stamp of(LinkView view, Link link) {
            return new Stamp(stamp(view, link), Acceptance.of(view, link).stamp());
        }
    }

    private record Known(int generation, long stamp) {
        static long of(Map<UUID, Known> all, Link link) {
            Known known = all.get(link.spec().id());
            return known != null && known.generation() == link.generation() ? known.stamp() : 0;
        }
    }

    private record Still(long stamp, int turns) {}

    public Restores(Broker broker) {
        this.broker = broker;
        writer = new RestoredWriter(broker, this);
        broker.health().register(this::report);
    }

    /** 0 until the first of the link's generation is stored. */
    public static long stamp(LinkView view, Link link) {
        return stamp(view, link, link.generation());
    }

    public static long stamp(LinkView view, Link link, int generation) {
        return Stamps.latest(view.attachmentNames(link.name()), generation);
    }

    /** On the standby: the least that a writer has which was not restored. */
    public long knownStamp(Link link) {
        return Math.max(stamp(broker.view(), link), Known.of(seen, link));
    }

    /** On the standby's driver: whether the writer's metadata lacks what this cluster has seen there. */
    public boolean isRestored(Link link) {
        return link.phase().mirrors() && restored.getOrDefault(link.spec().id(), -1) == link.generation();
    }

    /** On the standby. Blocks. */
    public void advance(Link link) {
        if (!broker.isDriver() || !link.phase().mirrors()) {
            restored.remove(link.spec().id());
            return;
        }
        long own = knownStamp(link);
        Stamp writers = ask(link, own, Set.of(), Set.of());
        if (writers.value() < own) {
            restored.put(link.spec().id(), link.generation());
        } else {
            restored.remove(link.spec().id());
            store(link, writers.value(), Map.of());
            if (!link.state().releasing() && !link.state().takingBack()) {
                follow(link, writers.accepted());
            }
        }
    }

    /**
     * On every broker of the standby. Records go on crossing while its driver or controller is away, so the stamp must
     * rise without them. Blocks, but not for the controller.
     */
    public void standIn(Link link) {
        if (!link.phase().mirrors()) {
            still.remove(link.spec().id());
            return;
        }
        long stored = stamp(broker.view(), link);
        Still now = still.merge(
                link.spec().id(),
                new Still(stored, 0),
                (old, next) -> old.stamp() == stored ? new Still(stored, old.turns() + 1) : next);
        if (now.turns() >= STALLED_TURNS) {
            long own = knownStamp(link);
            Map<String, String> unstored = raising(link, own, Map.of());
            if (!unstored.isEmpty()) {
                broker.network()
                        .call(Address.CONTROLLER, new Store.CommitLink(link.at(), link, unstored), Attachments.TIMEOUT);
            }
            ask(link, own, Set.of(), Set.of());
        }
    }

    /** On the standby: lets a restored writer go on with partitions of which this cluster need drop nothing. Blocks if it is one. */
    public void confirm(Link link, SourceLogs.Described described, Stream<PartitionId> same) {
        long own = knownStamp(link);
        if (described.stamp() < own) {
            // Its backup may have grants that were revoked since.
            broker.service(PermissionMerges.class).awaitMergeBy(link);
            ask(link, own, Set.of(), same.collect(Collectors.toSet()));
        }
    }

    /**
     * Takes the next step after an acceptance. The writer's epochs have gone back, so no mark of its new history would ever
     * pass the stored ones. Each step raises the link's version, which turns away the pieces that are on their way.
     */
    private void follow(Link link, long accepted) {
        LinkView view = broker.view();
        Acceptance known = Acceptance.of(view, link);
        if (isNewlyAccepted(accepted, known)) {
            Acceptance next = new Acceptance(link.generation(), accepted, Acceptance.Stage.STOPPING);
            LOG.info("The restore of the writer of link {} is accepted, so this cluster rejoins", link.name());
            Attachments.store(broker, link, AcceptedRestore.rejoin(link), next.at(next.stage()));
        } else if (known.stage() == Acceptance.Stage.STOPPING) {
            Map<String, String> changes = new HashMap<>(known.at(Acceptance.Stage.COMPARING));
            Stream.of(
                            StoredPoint.KEY_PREFIX,
                            Bases.KEY,
                            SafeOffsets.KEY,
                            NoteKeys.LOST_MARKS,
                            NoteKeys.DROPPED,
                            DroppedMarkers.KEY)
                    .flatMap(prefix -> names(view, link, prefix))
                    .filter(name -> !name.startsWith(NoteKeys.DROPPED_PAST) && !name.startsWith(Bases.SHORT_NOTES))
                    .forEach(name -> changes.put(name, ""));
            Attachments.store(broker, link, AcceptedRestore.rejoin(link), changes);
        } else if (known.stage() == Acceptance.Stage.COMPARING && link.phase() == Phase.FOLLOWING) {
            Attachments.store(broker, link, known.at(Acceptance.Stage.DONE));
        }
    }

    /**
     * On the standby, before it drops records. If it must not, the writer has closed those partitions when this returns, or
     * this cluster has yet to give up its recovery point.
     *
     * @param described by the writer's broker, whose metadata may only be late
     */
    public boolean mayDrop(Link link, SourceLogs.Described described, Set<PartitionId> differing) {
        long own = knownStamp(link);
        Stamp writers = described.stamp() >= own
                ? new Stamp(described.stamp(), described.accepted())
                : ask(link, own, differing, Set.of());
        Acceptance known = Acceptance.of(broker.view(), link);
        return writers.value() >= own
                && known.stage() != Acceptance.Stage.STOPPING
                && !isNewlyAccepted(writers.accepted(), known);
    }

    private static boolean isNewlyAccepted(long accepted, Acceptance known) {
        return accepted > known.stamp();
    }

    /**
     * On the standby, or an old writer: whether either cluster may come from a backup, and so hold other records under the
     * same epochs. Blocks if the writer's stamp is low.
     */
    public boolean suspects(Link link, SourceLogs.Described described) {
        int generation = described.state().generation();
        if (isOldWriterRestored(link, described)) {
            return true;
        }
        return generation == link.generation()
                && (Acceptance.of(broker.view(), link).stage() != Acceptance.Stage.DONE
                        || !mayDrop(link, described, Set.of()));
    }

    /** On an old writer, until it has rejoined: whether it has come back from a backup. */
    public boolean isOldWriterRestored(Link link, SourceLogs.Described successor) {
        int generation = successor.state().generation() - 1;
        return (link.phase().writerSide() || link.state().hasRejoinOrder())
                && Stamps.haveParted(
                        stamp(broker.view(), link, generation),
                        Acceptance.of(broker.view(), link, generation).stamp(),
                        successor.earlierStamp());
    }

    private Stamp ask(Link link, long own, Set<PartitionId> differing, Set<PartitionId> same) {
        RaiseStamp call = new RaiseStamp(link.spec().id(), link.generation(), own, differing, same);
        Stamp writers = broker.network().await(Address.peer(link.spec()), call, Attachments.TIMEOUT);
        seen.merge(
                link.spec().id(),
                new Known(link.generation(), writers.value()),
                BinaryOperator.maxBy(Comparator.comparingInt(Known::generation).thenComparingLong(Known::stamp)));
        return writers;
    }

    /** The link that a standby's call is for. */
    static Link written(LinkView view, UUID id, int generation) {
        return view.links().stream()
                .filter(link -> link.spec().id().equals(id)
                        && link.generation() == generation
                        && link.state().inOffice())
                .findFirst()
                .orElseThrow(() -> new NoAnswer("the other cluster does not write generation " + generation));
    }

    /** Waits until this broker has all that its controller had committed. */
    public void awaitCommitted() {
        long offset = broker.network()
                .await(Address.CONTROLLER, new Store.ReadLinks(), Attachments.TIMEOUT)
                .offset();
        long deadline = System.nanoTime() + Attachments.TIMEOUT.toNanos();
        while (broker.view().image().offset() < offset) {
            if (System.nanoTime() - deadline > 0) {
                throw new NoAnswer("broker " + broker.brokerId() + " is behind its controller");
            }
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(10));
        }
    }

    void store(Link link, long stamp, Map<String, String> more) {
        Attachments.store(broker, link, raising(link, stamp, more));
    }

    /** Also removes the holds and the earlier stamps, except the last generation's, which a rejoin compares. */
    private Map<String, String> raising(Link link, long stamp, Map<String, String> more) {
        LinkView view = broker.view();
        if (stamp <= stamp(view, link)) {
            return Map.of();
        }
        Map<String, String> changes = new HashMap<>(more);
        Stream.concat(names(view, link, Stamps.PREFIX), names(view, link, HELD))
                .filter(name -> !name.startsWith(Stamps.PREFIX + (link.generation() - 1) + "."))
                .forEach(name -> changes.put(name, ""));
        changes.put(prefix(Stamps.PREFIX, link) + stamp, "{}");
        return changes;
    }

    /** On the writer: whether it is known to be a backup, which nobody has accepted yet. */
    public boolean isBehind(Link link) {
        return writer.lacked(broker.view(), link).isPresent();
    }

    static String prefix(String kind, Link link) {
        return kind + link.generation() + ".";
    }

    static Stream<String> names(LinkView view, Link link, String prefix) {
        return view.attachmentNames(link.name()).stream().filter(name -> name.startsWith(prefix));
    }

    private void report(Link link, Health.Report report) {
        if (broker.isDriver() && (isRestored(link) || writer.isKnown(link))) {
            report.problems()
                    .add(new Problem(
                            PROBLEM,
                            true,
                            "The writer's metadata has gone back, as after a restore from a backup. Partitions of which"
                                    + " the standby has other or more records serve nothing and are not mirrored, and the rest serve nothing until it has compared them.",
                            REMEDY));
        }
    }
}
