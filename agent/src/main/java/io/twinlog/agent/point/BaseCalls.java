package io.twinlog.agent.point;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.call.Access;
import io.twinlog.agent.log.Attachments;
import io.twinlog.agent.log.Leader;
import io.twinlog.agent.mirror.copy.LinkMirror;
import io.twinlog.agent.mirror.replicas.IntactCopies;
import io.twinlog.agent.producers.OwedCommits;
import io.twinlog.core.Call;
import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Done;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkVersion;
import io.twinlog.core.link.Mark;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Position;
import io.twinlog.core.link.Shadow;
import io.twinlog.core.mirror.StaleShadows;
import io.twinlog.core.point.Bases;
import io.twinlog.core.point.Layout;
import io.twinlog.core.point.Marks;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import org.apache.kafka.image.TopicImage;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.jspecify.annotations.Nullable;

/** Takes the {@link Bases} of a standby whose order has ended: each broker's part, and the driver's. */
final class BaseCalls {
    private static final Duration REPLICATION_WAIT = Duration.ofMillis(300);
    private static final Duration CALL_LIMIT = Duration.ofMillis(1500);

    /** To each broker: the ends of the copies that it leads and that have no base, but for those that it cannot vouch for yet. */
    record ReadBases(LinkVersion link) implements Call<Marks> {}

    private final Broker broker;
    private final ReplicaCoverage coverage;
    private final IntactCopies intact;
    private final UnheardFollowers unheard;

    BaseCalls(Broker broker, ReplicaCoverage coverage, IntactCopies intact) {
        this.broker = broker;
        this.coverage = coverage;
        this.intact = intact;
        unheard = new UnheardFollowers(broker);
    }

    void serve() {
        broker.calls().serve(Bases.StandStill.class, Access.NODE, (call, caller) -> standStill(call));
        broker.calls().serve(ReadBases.class, Access.NODE, (call, caller) -> read(broker.awaitLink(call.link())));
        broker.calls()
                .serveOnDriver(
                        Bases.TakeBases.class, Access.NODE, (call, caller) -> take(broker.awaitLink(call.link())));
    }

    /** Blocks. The driver removes the notes of orders whose bases have gone. */
    void tidy() {
        LinkView view = broker.view();
        for (Link link : broker.isDriver() ? view.links() : List.<Link>of()) {
            Optional<String> current = view.bases(link).map(bases -> bases.shortNote(""));
            Attachments.store(
                    broker,
                    link,
                    view.attachmentNames(link.name()).stream()
                            .filter(name -> name.startsWith(Bases.SHORT_NOTES)
                                    && current.filter(name::startsWith).isEmpty())
                            .collect(Collectors.toMap(name -> name, name -> "")));
        }
    }

    private Done standStill(Bases.StandStill call) throws InterruptedException {
        AtomicBoolean reached = new AtomicBoolean();
        broker.awaitApplied(
                seen -> {
                    reached.set(seen.image().offset() >= call.offset());
                    return reached.get();
                },
                CALL_LIMIT.toNanos());
        if (!reached.get()) {
            throw new NoAnswer("its metadata is behind");
        }
        Link link = broker.awaitLink(call.link());
        Bases stored = stored(link);
        coverage.standStill(link, stored);
        unheard.cutOff(link, stored, lacking(link, stored), call.asked());
        return Done.DONE;
    }

    /** A dry run asks while the order lasts. */
    private Bases stored(Link link) {
        LinkView view = broker.view();
        return view.basesInForce(link)
                .or(() -> view.bases(link))
                .orElseThrow(() -> new NoAnswer("link " + link.name() + " needs no bases"));
    }

    private Bases take(Link link) {
        Bases stored = stored(link);
        Map<PartitionId, Mark> taken = new HashMap<>();
        askAll(new ReadBases(link.at())).forEach(marks -> taken.putAll(marks.byPartition()));
        // A transaction shadow has its base only together with the commits that are decided there.
        Map<PartitionId, Mark> shadows = new HashMap<>(taken);
        shadows.keySet().removeIf(partition -> !Layout.isLog(partition, Shadow.TRANSACTIONS));
        taken.keySet().removeAll(shadows.keySet());
        List<Bases.Decided> decided = new ArrayList<>();
        if (!shadows.isEmpty()) {
            for (OwedCommits.Found found : askAll(new OwedCommits.ListDecided(link.at(), new Marks(shadows)))) {
                taken.putAll(found.shadows().byPartition());
                decided.addAll(found.commits());
            }
        }
        return stored.and(taken, decided, copies(broker.view(), link));
    }

    /** Leaves out the brokers that do not answer. */
    private <R> List<R> askAll(Call<R> call) {
        List<CompletableFuture<List<R>>> answers = broker.liveBrokers().stream()
                .map(id -> broker.network()
                        .call(new Address.Broker(id), call, CALL_LIMIT)
                        .thenApply(answer -> List.of(answer))
                        .exceptionally(silence -> List.of()))
                .toList();
        return Futures.await(Futures.all(answers)).stream()
                .flatMap(List::stream)
                .toList();
    }

    private List<Leader> lacking(Link link, Bases stored) {
        return Leader.of(broker, view -> LinkMirror.topicsAndShadows(view, link)).stream()
                .filter(leader -> stored.lack(sharedId(link, leader))
                        && needsBase(broker.view(), link, leader.name().topic(), leader.id()))
                .toList();
    }

    private Marks read(Link link) throws InterruptedException {
        List<Leader> leaders = new ArrayList<>(lacking(link, stored(link)));
        leaders.removeAll(unheard.following(link));
        intact.noteForBases(link);
        // Waits out an append that began before the order ended.
        leaders.removeIf(leader -> !leader.exclusive(() -> true, () -> {}));
        Map<PartitionId, Mark> marks = new HashMap<>();
        Poll.until(REPLICATION_WAIT, () -> {
            leaders.removeIf(leader -> {
                Mark base = leader.leads() ? base(link, leader) : null;
                if (base != null && leader.leads()) {
                    marks.put(sharedId(link, leader), base);
                }
                return base != null || !leader.leads();
            });
            return leaders.isEmpty();
        });
        return new Marks(marks);
    }

    /** The log's end, since a new leader's high watermark can lie below a receipt. Null until the next leader would have it too. */
    private @Nullable Mark base(Link link, Leader leader) {
        Shadow shadow = shadow(link, leader.name().topic());
        if (shadow != null
                && StaleShadows.include(broker, link, shadow, leader.id().index())) {
            return Mark.START;
        }
        UnifiedLog log = leader.log();
        Position end = io.twinlog.agent.log.Logs.end(log);
        if (!leader.followersReach(end.offset())) {
            return null;
        }
        long stable = leader.openBelow(end.offset()).stream()
                .mapToLong(open -> open.currentTxnStartOffset())
                .reduce(end.offset(), Math::min);
        return new Mark(end.offset(), end.leaderEpoch(), stable);
    }

    private static List<PartitionId> copies(LinkView view, Link link) {
        List<PartitionId> copies = new ArrayList<>();
        for (TopicImage topic : LinkMirror.topicsAndShadows(view, link)) {
            for (int index : topic.partitions().keySet()) {
                PartitionId id = new PartitionId(LinkView.id(topic.id()), index);
                if (needsBase(view, link, topic.name(), id)) {
                    copies.add(sharedId(link, topic.name(), id));
                }
            }
        }
        return copies;
    }

    private static boolean needsBase(LinkView view, Link link, String topic, PartitionId id) {
        return shadow(link, topic) != null
                || (!link.spec().isJoining(topic) && (!link.phase().writerSide() || view.awaitsCut(link, id)));
    }

    private static PartitionId sharedId(Link link, Leader leader) {
        return sharedId(link, leader.name().topic(), leader.id());
    }

    private static PartitionId sharedId(Link link, String topic, PartitionId id) {
        Shadow shadow = shadow(link, topic);
        return shadow == null ? id : new PartitionId(shadow.pointId(), id.index());
    }

    private static @Nullable Shadow shadow(Link link, String topic) {
        return io.twinlog.agent.log.Logs.shadowNamed(link, topic);
    }
}
