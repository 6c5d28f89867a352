package io.twinlog.agent.clone;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Coverage;
import io.twinlog.agent.broker.Effects;
import io.twinlog.agent.clone.CloneCalls.ClonedOffsets;
import io.twinlog.agent.groups.standby.ShadowReader;
import io.twinlog.agent.log.DroppedMarkers;
import io.twinlog.agent.log.Leader;
import io.twinlog.agent.log.Logs;
import io.twinlog.agent.log.UndoneCommits;
import io.twinlog.agent.mirror.copy.LostMarks;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.call.Loop;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Position;
import io.twinlog.core.link.Shadow;
import io.twinlog.core.point.StoredPoint;
import io.twinlog.core.producers.Outcomes;
import io.twinlog.core.report.AbortedTransaction;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.image.TopicImage;
import org.jspecify.annotations.Nullable;

/** One link's share of a {@link CloneBuild}: where this broker's logs are cut, and what its groups have. */
final class ClonedLink {
    /** With the writer away no newer point comes. */
    private static final Duration POINT_WAIT = Duration.ofSeconds(10);

    private static final Duration POLL = Duration.ofMillis(50);

    private final Broker broker;
    private final Loop clock;
    private final String name;
    private final int generation;
    private final Map<Integer, ClonedGroups> groups = new TreeMap<>();
    private final Map<PartitionId, Long> startsBefore = new HashMap<>();
    private Coverage coverage;
    /** Of the copies and the shadows, if the clone keeps all of each. */
    private @Nullable Map<Leader, Position> ends;

    ClonedLink(Broker broker, Coverage coverage, Loop clock, String name) {
        this.broker = broker;
        this.coverage = coverage;
        this.clock = clock;
        this.name = name;
        generation = broker.view().chosen(name).generation();
    }

    /** By the partition of the offsets log. */
    Map<Integer, ClonedGroups> groups() {
        return groups;
    }

    /** Closes the busy segments. Returns whether a recovery point that has them came in time. */
    boolean prepare() {
        Link link = link();
        List<Leader> leaders = Leader.of(broker, link);
        leaders.forEach(leader -> startsBefore.put(leader.id(), leader.log().logStartOffset()));
        leaders.forEach(leader -> leader.shared(() -> true, () -> ClonedLog.closeSegment(leader.log())));
        List<BooleanSupplier> awaited = new ArrayList<>();
        for (Leader leader : leaders) {
            long end = leader.log().logEndOffset();
            awaited.add(() -> !leader.leads() || coverage.keepBelow(link, leader.log()) >= end);
        }
        TopicImage shadow = broker.view().image().topics().getTopic(Shadow.OFFSETS.topic(link.spec()));
        for (Leader leader : Leader.of(broker, view -> Stream.ofNullable(shadow).toList())) {
            Position end = Logs.end(leader.log());
            PartitionId id =
                    new PartitionId(Shadow.OFFSETS.pointId(), leader.id().index());
            awaited.add(() -> end.offset() == 0
                    || broker.service(Effects.class)
                            .safeOffsets(link, id)
                            .test(new Position(end.offset() - 1, end.leaderEpoch())));
        }
        long deadline = clock.nanos() + POINT_WAIT.toNanos();
        do {
            awaited.removeIf(BooleanSupplier::getAsBoolean);
        } while (!awaited.isEmpty() && pausesBefore(deadline));
        return awaited.isEmpty();
    }

    private boolean pausesBefore(long deadlineNanos) {
        LockSupport.parkNanos(POLL.toNanos());
        return deadlineNanos - clock.nanos() > 0;
    }

    ClonedOffsets cloneOffsets(Map<String, StoredPoint.Piece> pieces, boolean keepsAll) {
        ends = keepsAll ? ends() : null;
        StoredPoint point = new StoredPoint();
        point.update(pieces.keySet(), name -> Objects.requireNonNull(pieces.get(name)));
        coverage = coverage.at(point);
        long deadline = clock.nanos() + POINT_WAIT.toNanos();
        for (int index : broker.view()
                .ledBy(broker.brokerId(), Topic.GROUP_METADATA_TOPIC_NAME)
                .keySet()) {
            ShadowReader reader = new ShadowReader(broker, link().spec(), index, () -> coverage);
            if (keepsAll) {
                reader.countAll();
            }
            Optional<ClonedGroups> read;
            do {
                read = ClonedGroups.read(reader, broker.view(), link());
            } while (read.isEmpty() && pausesBefore(deadline));
            groups.put(index, read.orElseThrow(() -> new NoAnswer("the writer's groups have not all arrived")));
        }
        return new ClonedOffsets(
                groups.keySet(),
                groups.values().stream().flatMap(each -> each.shares().stream()).toList(),
                keepsAll ? openTransactions() : Set.of());
    }

    private Map<Leader, Position> ends() {
        Link link = link();
        List<TopicImage> topics = new ArrayList<>(broker.view().topics(link));
        Stream.of(Shadow.values())
                .map(shadow -> broker.view().image().topics().getTopic(shadow.topic(link.spec())))
                .filter(Objects::nonNull)
                .forEach(topics::add);
        return Leader.of(broker, view -> topics).stream()
                .collect(Collectors.toMap(leader -> leader, leader -> Logs.end(leader.log())));
    }

    private Set<AbortedTransaction> openTransactions() {
        Set<AbortedTransaction> open = new HashSet<>();
        groups.forEach((index, each) -> each.transactions(index).forEach(open::add));
        for (Leader leader : Leader.of(broker, link())) {
            open.addAll(UndoneCommits.openAt(leader.log(), leader.log().logEndOffset()));
        }
        return open;
    }

    Map<Leader, Long> cuts(Set<UUID> topics) {
        Link link = link();
        LostMarks marks = new LostMarks(broker);
        Map<Leader, Long> cuts = new HashMap<>();
        for (Leader leader : Leader.of(broker, link)) {
            if (topics.contains(leader.id().topic())) {
                if (!marks.isHeld(link, leader)) {
                    throw new NoAnswer(leader.name() + " is short of the recovery point");
                }
                cuts.put(leader, ends != null ? leader.log().logEndOffset() : coverage.keepBelow(link, leader.log()));
            }
        }
        return cuts;
    }

    ClonedLog cloneLog(Leader leader, long cut, Outcomes outcomes, Path folder) throws IOException {
        Set<AbortedTransaction> unmarked =
                ends != null ? Set.of() : DroppedMarkers.toCommit(broker.view(), coverage, link(), leader.log(), cut);
        return ClonedLog.make(
                leader.log(),
                startsBefore.getOrDefault(leader.id(), Long.MAX_VALUE),
                cut,
                unmarked.isEmpty() ? outcomes : outcomes.and(new Outcomes(Set.of(), unmarked, Set.of(), Set.of())),
                folder);
    }

    /** Only logs that all stood still show one moment. Otherwise a commit could be torn. */
    void requireStill() {
        if (ends != null && !ends.equals(ends())) {
            throw new NoAnswer("the writer came back meanwhile, or a partition got a new leader");
        }
    }

    /** Fails once a flip has begun. */
    Link link() {
        Link link = broker.view().chosen(name);
        if (!link.phase().mirrors() || link.generation() != generation) {
            throw new NoAnswer("a flip began meanwhile");
        }
        return link;
    }
}
