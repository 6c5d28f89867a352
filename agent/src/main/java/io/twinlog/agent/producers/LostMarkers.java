package io.twinlog.agent.producers;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Doubts;
import io.twinlog.agent.broker.Health;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.broker.Openings;
import io.twinlog.agent.broker.Protections;
import io.twinlog.agent.log.DroppedMarkers.Dropped;
import io.twinlog.agent.log.Internals;
import io.twinlog.agent.log.Leader;
import io.twinlog.agent.log.Losses;
import io.twinlog.agent.mirror.writer.LostTails;
import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.link.EpochBands;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Shadow;
import io.twinlog.core.producers.Fate;
import io.twinlog.core.producers.Outcomes;
import io.twinlog.core.report.AbortedTransaction;
import io.twinlog.core.report.Problem;
import io.twinlog.core.sync.Names;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import kafka.cluster.Partition;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.message.DescribeProducersResponseData.ProducerState;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.requests.TransactionResult;
import org.apache.kafka.image.TopicImage;
import org.apache.kafka.server.common.TransactionVersion;
import org.apache.kafka.storage.internals.log.ProducerStateEntry;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * On the writer: writes again the markers that a log has lost with its end. Kafka would end such a transaction with its
 * producer's next, whatever became of either. So from the election on, that producer's writes and markers wait in that log
 * until the coordinator and the standby have said what they know.
 */
public final class LostMarkers {
    static final Duration EVERY = Duration.ofMillis(250);

    private static final Logger LOG = LoggerFactory.getLogger(LostMarkers.class);

    /** Most transactions that a switchover brings have ended by then. */
    private static final Duration INHERITED_WAIT = Duration.ofSeconds(10);

    /** For the standby's word, unless the link's writes wait for the standby anyway. */
    private static final Duration STANDBY_WAIT = Duration.ofSeconds(10);

    /** Between looks for a late word on one that hangs. */
    private static final Duration HANGING_PAUSE = Duration.ofSeconds(5);

    /** Each question may read a coordinator's log. */
    private static final Duration ASKING_PAUSE = Duration.ofSeconds(1);

    private final Broker broker;
    private final FateQuestions questions;
    private final Map<AbortedTransaction, Suspect> suspects = new ConcurrentHashMap<>();

    private enum Stage {
        /** Came with a switchover, and is presumed sound. */
        INHERITED(false, false),
        ASKING(true, false),
        /** Ends with its coordinator's next marker. */
        UNDER_WAY(false, false),
        /** No marker is due, and nothing shows which it had. Its producer's next will end it, as in Kafka alone. */
        UNPROVEN(false, true);

        final boolean holds;
        final boolean hangs;

        Stage(boolean holds, boolean hangs) {
            this.holds = holds;
            this.hangs = hangs;
        }
    }

    private static final class Suspect {
        final Leader leader;
        final AbortedTransaction open;
        final long lastOffset;
        volatile Stage stage;

        /** Empty until its coordinator has answered. */
        volatile Set<Fate> fates = Set.of();

        long dueNanos;

        Suspect(Leader leader, AbortedTransaction open, Stage stage) {
            this.leader = leader;
            this.open = open;
            this.stage = stage;
            lastOffset = lastOffset();
            dueNanos = System.nanoTime() + (stage == Stage.INHERITED ? INHERITED_WAIT.toNanos() : 0);
        }

        long lastOffset() {
            synchronized (Internals.lock(leader.log())) {
                return entry(leader.log(), open.producerId())
                        .map(ProducerStateEntry::lastDataOffset)
                        .orElse(-1L);
            }
        }

        boolean wasEndedBy(Dropped marker) {
            return marker.ended(open, epochAt(leader.log(), open.firstOffset()))
                    && epochAt(leader.log(), lastOffset) <= marker.leaderEpoch();
        }

        Optional<ProducerState> producer() {
            return leader.openBelow(open.firstOffset() + 1).stream()
                    .filter(producer -> producer.currentTxnStartOffset() == open.firstOffset())
                    .findAny();
        }
    }

    LostMarkers(Broker broker) {
        this.broker = broker;
        questions = new FateQuestions(broker);
        DroppedCommits.serve(broker);
        broker.health().register(this::report);
    }

    /** Whether a producer's writes and markers must wait in a log that this broker leads. Cheap. */
    public boolean holds(TopicPartition partition, long producerId) {
        int lossEpoch = lossEpoch(partition);
        var log = broker.server().replicaManager().onlinePartition(partition).flatMap(Partition::leaderLogIfLocal);
        AbortedTransaction open =
                log.isEmpty() || (lossEpoch < 0 && suspects.isEmpty()) ? null : open(log.get(), producerId);
        if (open == null) {
            return false;
        }
        Suspect known = suspects.get(open);
        return known != null && known.leader.leads() ? known.stage.holds : precedesLoss(log.get(), open);
    }

    /** Whether a marker may be about to be written again in a log that this broker leads, or has yet to be replicated. Cheap. */
    public boolean awaitsMarker(UnifiedLog log) {
        TopicPartition name = log.topicPartition();
        long first = log.firstUnstableOffset().orElse(-1L);
        if (first < 0 || epochAt(log, first) >= lossEpoch(name)) {
            return false;
        }
        List<ProducerState> open = log.activeProducers().stream()
                .filter(producer -> producer.currentTxnStartOffset() >= 0)
                .toList();
        return open.stream().allMatch(producer -> producer.currentTxnStartOffset() > first)
                || open.stream().anyMatch(producer -> holds(name, producer.producerId()));
    }

    /** A coordinator's marker is let in. The history says so if it may end an earlier transaction too, of another outcome. */
    public void ending(TopicPartition partition, long producerId, boolean commit) {
        var log = broker.server().replicaManager().localLog(partition);
        AbortedTransaction open = log.isEmpty() || suspects.isEmpty() ? null : open(log.get(), producerId);
        Suspect suspect = open == null ? null : suspects.get(open);
        if (suspect != null
                && suspect.stage == Stage.UNDER_WAY
                && !Set.of(Fate.UNDER_WAY, commit ? Fate.COMMITTED : Fate.ABORTED)
                        .containsAll(suspect.fates)) {
            broker.threads().workers().execute(() -> name(suspect));
        }
    }

    private static @Nullable AbortedTransaction open(UnifiedLog log, long producerId) {
        TopicPartition name = log.topicPartition();
        synchronized (Internals.lock(log)) {
            return entry(log, producerId)
                    .filter(entry -> entry.currentTxnFirstOffset().isPresent())
                    .map(entry -> new AbortedTransaction(
                            producerId,
                            entry.producerEpoch(),
                            name.topic(),
                            name.partition(),
                            entry.currentTxnFirstOffset().getAsLong()))
                    .orElse(null);
        }
    }

    private static Optional<ProducerStateEntry> entry(UnifiedLog log, long producerId) {
        return log.producerStateManager().lastEntry(producerId);
    }

    private int lossEpoch(TopicPartition partition) {
        LinkView view = broker.view();
        // No sweep would end a hold in a topic that has left its link.
        boolean swept = partition.topic().equals(Shadow.OFFSETS.sourceTopic())
                ? !view.links().isEmpty()
                : view.linkOfTopic(partition.topic()) != null;
        return swept ? broker.service(Doubts.class).lossEpoch(partition) : -1;
    }

    /** What a lossless failover found open, and does not commit, is left to {@link HangingTransactions}. */
    private boolean precedesLoss(UnifiedLog log, AbortedTransaction open) {
        return epochAt(log, open.firstOffset()) < lossEpoch(log.topicPartition())
                && (!HangingTransactions.isInterrupted(broker, log, open) || isCommittedByFailover(log, open));
    }

    private boolean isCommittedByFailover(UnifiedLog log, AbortedTransaction open) {
        Link link = broker.view().linkOfTopic(open.topic());
        return link != null
                && HangingTransactions.isInterrupted(broker, log, open)
                && Outcomes.Stored.of(broker, link).outcomes().commits(open);
    }

    private static int epochAt(UnifiedLog log, long offset) {
        return log.leaderEpochCache().epochForOffset(offset).orElse(-1);
    }

    /** The first leader epoch since a flip brought a topic here and let open transactions go on; -1 if none did. */
    private int inheritingEpoch(LinkView view, TopicPartition partition) {
        Link link = view.linkOfTopic(partition.topic());
        return link != null
                        && (view.cuts(link)
                                        .filter(cuts -> cuts.ending().carriesOpen())
                                        .isPresent()
                                || !Outcomes.Stored.of(broker, link)
                                        .outcomes()
                                        .kept()
                                        .isEmpty())
                ? EpochBands.firstEpoch(link.generation())
                : -1;
    }

    /** Blocks. For one thread. */
    void sweep() {
        try {
            find();
            List<Suspect> due = new ArrayList<>(
                    suspects.values().stream().filter(this::isDue).toList());
            // One that always fails must not always come first.
            Collections.shuffle(due);
            ask(due.stream().filter(suspect -> suspect.fates.isEmpty()).toList());
            Map<Link, List<Suspect>> unclear = new HashMap<>();
            for (Suspect suspect : due) {
                Link link = broker.view().linkOfTopic(suspect.open.topic());
                if (suspect.fates.isEmpty() || judge(suspect, link)) {
                    continue;
                }
                if (link == null) {
                    leave(suspect);
                } else {
                    unclear.computeIfAbsent(link, first -> new ArrayList<>()).add(suspect);
                }
            }
            unclear.forEach(this::askStandby);
        } catch (NoAnswer | ApiException moved) {
            LOG.debug("Could not look for lost markers: {}", moved.getMessage());
        }
    }

    private void find() {
        LinkView view = broker.view();
        Map<AbortedTransaction, Leader> found = new HashMap<>();
        for (Leader leader : Leader.of(broker, LostMarkers::writtenTopics)) {
            UnifiedLog log = leader.log();
            Predicate<Long> inherited = offset -> epochAt(log, offset) < inheritingEpoch(view, leader.name());
            if (log.firstUnstableOffset()
                    .filter(inherited.or(offset -> epochAt(log, offset) < lossEpoch(leader.name())))
                    .isPresent()) {
                leader.openBelow(Long.MAX_VALUE).stream()
                        .map(one -> leader.aborted(one.producerId(), one.producerEpoch(), one.currentTxnStartOffset()))
                        .filter(one -> (inherited.test(one.firstOffset())
                                        && !HangingTransactions.isInterrupted(broker, log, one))
                                || precedesLoss(log, one))
                        .forEach(one -> found.put(one, leader));
            }
        }
        suspects.values().removeIf(suspect -> !suspect.leader.equals(found.get(suspect.open)));
        found.forEach((open, leader) -> {
            if (!suspects.containsKey(open)) {
                boolean lost = precedesLoss(leader.log(), open);
                Suspect suspect = new Suspect(leader, open, lost ? Stage.ASKING : Stage.INHERITED);
                suspect.fates = isCommittedByFailover(leader.log(), open) ? Set.of(Fate.COMMITTED) : Set.of();
                suspects.put(open, suspect);
            }
        });
    }

    private static List<TopicImage> writtenTopics(LinkView view) {
        if (view.links().isEmpty()) {
            return List.of();
        }
        return Stream.concat(
                        view.links().stream()
                                .filter(link -> link.state().inOffice())
                                .flatMap(link -> view.topics(link).stream()),
                        Stream.ofNullable(view.image().topics().getTopic(Shadow.OFFSETS.sourceTopic())))
                .toList();
    }

    private boolean isDue(Suspect suspect) {
        Link link = broker.view().linkOfTopic(suspect.open.topic());
        if (link != null && !broker.service(Openings.class).isOpen(link, suspect.leader.partition())) {
            suspect.dueNanos = System.nanoTime();
            return false;
        }
        return suspect.stage != Stage.UNDER_WAY && System.nanoTime() - suspect.dueNanos >= 0;
    }

    private void ask(List<Suspect> unasked) {
        if (unasked.isEmpty()) {
            return;
        }
        List<AbortedTransaction> open =
                unasked.stream().map(suspect -> suspect.open).toList();
        Map<AbortedTransaction, Set<Fate>> answers = new HashMap<>(questions.ask(open));
        answers.putAll(CarriedOffsets.fates(broker, open));
        for (Suspect suspect : unasked) {
            suspect.fates = answers.getOrDefault(suspect.open, Set.of());
            suspect.dueNanos = System.nanoTime() + (suspect.fates.isEmpty() ? ASKING_PAUSE.toNanos() : 0);
        }
    }

    /** Acts on its coordinator's answer, and returns whether that was enough. */
    private boolean judge(Suspect suspect, @Nullable Link link) {
        Set<Fate> fates = suspect.fates;
        UnifiedLog log = suspect.leader.log();
        boolean underWay = fates.contains(Fate.UNDER_WAY);
        // A marker would then end two transactions.
        boolean mayBeJoined = underWay
                ? epochAt(log, suspect.lastOffset) != epochAt(log, suspect.open.firstOffset())
                : suspect.stage == Stage.ASKING && epochAt(log, suspect.lastOffset) >= lossEpoch(log.topicPartition());
        if (underWay && suspect.stage == Stage.INHERITED) {
            suspect.fates = Set.of(Fate.UNDER_WAY);
        }
        if (mayBeJoined || suspect.fates.equals(Set.of(Fate.UNDER_WAY))) {
            suspect.stage = Stage.UNDER_WAY;
        } else if (fates.equals(Set.of(Fate.COMMITTED)) || fates.equals(Set.of(Fate.ABORTED))) {
            end(suspect, link, fates.contains(Fate.COMMITTED));
        } else {
            return false;
        }
        return true;
    }

    private void askStandby(Link link, List<Suspect> unclear) {
        // First, since a standby has noted what it drops only once it has followed.
        Set<Suspect> followed = unclear.stream()
                .filter(suspect -> !broker.service(LostTails.class).mayReturn(link, suspect.leader.name()))
                .collect(Collectors.toSet());
        Optional<Set<AbortedTransaction>> commits = DroppedCommits.all(broker, link);
        Optional<List<Dropped>> aborts = commits.flatMap(answered -> DroppedCommits.aborts(broker, link));
        boolean awaited = broker.service(Protections.class).holding(link) == Protections.Holding.EVERYTHING;
        for (Suspect suspect : unclear) {
            if (commits.orElse(Set.of()).contains(suspect.open)) {
                end(suspect, link, true);
            } else if (aborts.orElse(List.of()).stream().anyMatch(suspect::wasEndedBy)) {
                end(suspect, link, false);
            } else if (suspect.stage.hangs
                    || (aborts.isPresent() && followed.contains(suspect))
                    || (!awaited && System.nanoTime() - suspect.dueNanos > STANDBY_WAIT.toNanos())) {
                leave(suspect);
            }
        }
    }

    private void leave(Suspect suspect) {
        suspect.dueNanos = System.nanoTime() + HANGING_PAUSE.toNanos();
        if (suspect.fates.contains(Fate.UNDER_WAY)) {
            suspect.stage = Stage.UNDER_WAY;
        } else if (!suspect.stage.hangs && suspect.producer().isPresent()) {
            name(suspect);
            suspect.stage = Stage.UNPROVEN;
        }
    }

    private void end(Suspect suspect, @Nullable Link link, boolean commit) {
        Leader leader = suspect.leader;
        ProducerState producer = suspect.producer().orElse(null);
        if (producer == null) {
            return;
        }
        if (suspect.lastOffset() != suspect.lastOffset) {
            // Its producer has written since, so it must be judged anew.
            suspects.remove(suspect.open);
            return;
        }
        if (link == null) {
            Futures.await(broker.server()
                    .groupCoordinator()
                    .completeTransaction(
                            leader.name(),
                            producer.producerId(),
                            (short) producer.producerEpoch(),
                            Math.max(0, producer.coordinatorEpoch()),
                            TransactionResult.forId(commit),
                            TransactionVersion.TV_1.featureLevel()));
        } else if (!leader.exclusive(
                () -> HangingTransactions.takesMarkers(broker, link, leader)
                        && suspect.producer().isPresent()
                        && suspect.lastOffset() == suspect.lastOffset,
                () -> leader.end(producer, commit ? ControlRecordType.COMMIT : ControlRecordType.ABORT))) {
            return;
        }
        LOG.info("{} {} again, whose marker was lost", commit ? "Committed" : "Aborted", suspect.open);
    }

    private void name(Suspect suspect) {
        LOG.warn("The marker of {} may have been lost, and it may be any of {}", suspect.open, suspect.fates);
        long first = suspect.open.firstOffset();
        broker.links().stream()
                .filter(link -> concerns(link, suspect))
                .forEach(link -> Losses.record(
                        broker,
                        link,
                        Losses.Kind.UNPROVEN,
                        List.of(suspect.leader.range(first, first + 1)),
                        List.of(suspect.open)));
    }

    private boolean concerns(Link link, Suspect suspect) {
        Link owner = broker.view().linkOfTopic(suspect.open.topic());
        return link.state().inOffice()
                && Objects.requireNonNullElse(owner, link).name().equals(link.name());
    }

    private void report(Link link, Health.Report report) {
        List<String> places = suspects.values().stream()
                .filter(suspect -> concerns(link, suspect) && suspect.stage.hangs)
                .map(suspect -> suspect.leader.name() + " from offset " + suspect.open.firstOffset())
                .sorted()
                .toList();
        if (!places.isEmpty()) {
            report.problems()
                    .add(new Problem(
                            "transactions-hanging",
                            true,
                            "A transaction has lost its marker in " + Names.some(places)
                                    + ", and nothing shows whether it committed. Its readers wait, and its producer's next transaction there would take it in.",
                            "Read its records there without read_committed. End it with 'kafka-transactions.sh abort"
                                    + " --start-offset', and write them again if its other parts committed."));
        }
    }
}
