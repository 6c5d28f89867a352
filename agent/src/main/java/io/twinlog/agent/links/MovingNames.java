package io.twinlog.agent.links;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Component;
import io.twinlog.agent.broker.Coverage;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.call.Access;
import io.twinlog.agent.fence.LeavingTopics;
import io.twinlog.agent.groups.standby.MovingGroups;
import io.twinlog.agent.log.Leader;
import io.twinlog.agent.log.Logs;
import io.twinlog.agent.point.MovingTransactions;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.Refusal;
import io.twinlog.core.call.Done;
import io.twinlog.core.call.LocalCluster;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Position;
import io.twinlog.core.link.Positions;
import io.twinlog.core.link.Shadow;
import io.twinlog.core.link.Transfer;
import io.twinlog.core.mirror.Lineage;
import io.twinlog.core.move.MoveCalls;
import io.twinlog.core.move.MoveNames;
import io.twinlog.core.move.PartitionNotes;
import io.twinlog.core.move.Usage;
import io.twinlog.core.sync.LinkSize;
import io.twinlog.core.sync.Names;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.image.TopicImage;
import org.jspecify.annotations.Nullable;

/** Serves a broker's part of a {@link Transfer}, on either cluster. */
public final class MovingNames implements Component {
    private static final Duration VIEW_WAIT = Duration.ofSeconds(1);

    private final Broker broker;
    private final MovingTransactions transactions;
    private final LeavingTopics writes;
    private final Coverage coverage;
    private final BooleanSupplier allowed;

    public MovingNames(
            Broker broker,
            MovingTransactions transactions,
            LeavingTopics writes,
            Coverage coverage,
            BooleanSupplier allowed) {
        this.broker = broker;
        this.transactions = transactions;
        this.writes = writes;
        this.coverage = coverage;
        this.allowed = allowed;
        broker.calls().serve(MoveCalls.SurveyNames.class, Access.NODE, (call, caller) -> survey(call));
        broker.calls().serve(MoveCalls.BringToRest.class, Access.NODE, (call, caller) -> bringToRest(call));
        broker.calls().serve(MoveCalls.ListReached.class, Access.NODE, (call, caller) -> reached(call));
        broker.calls()
                .serveOnDriver(MoveCalls.CheckMovedNotes.class, Access.NODE, (call, caller) -> check(call.transfer()));
    }

    private Usage survey(MoveCalls.SurveyNames call) {
        if (!allowed.getAsBoolean()) {
            throw new Refusal("Names cannot move between links in this release; see 'Splitting a link' in the manual.");
        }
        LinkView view = broker.view();
        List<Usage> parts = new ArrayList<>();
        Set<String> topics = broker.isDriver()
                ? Set.copyOf(view.image().topics().topicsByName().keySet())
                : Set.of();
        parts.add(new Usage(topics, Map.of(), Set.of(), transactions.seen(), List.of()));
        view.links().stream()
                .filter(link -> call.links().contains(link.name()))
                .forEach(link -> parts.addAll(MovingGroups.survey(broker, link)));
        return Usage.of(parts);
    }

    private Done check(Transfer transfer) {
        obstacle(broker.view(), transfer).ifPresent(since -> {
            throw MoveNames.refusal(transfer.from().name(), transfer.to().name(), since);
        });
        return Done.DONE;
    }

    private Optional<String> obstacle(LinkView view, Transfer transfer) {
        List<TopicImage> moving = topics(view, transfer);
        List<String> strays = moving.stream()
                .map(TopicImage::name)
                .filter(topic -> !transfer.from().before().topics().matches(topic))
                .toList();
        if (!strays.isEmpty()) {
            return Optional.of("the patterns also match " + Names.some(strays) + ", which cluster " + broker.clusterId()
                    + " has outside the first link; give narrower ones");
        }
        LinkSize size = LinkSize.of(Stream.concat(
                        Stream.ofNullable(view.link(transfer.to().name())).flatMap(link -> view.topics(link).stream()),
                        moving.stream())
                .map(topic -> new LocalCluster.Topic(
                        topic.name(),
                        LinkView.id(topic.id()),
                        topic.partitions().size()))
                .toList());
        if (!size.fits()) {
            return Optional.of("the second link would have " + size + "; move fewer topics");
        }
        Set<UUID> ids = moving.stream().map(topic -> LinkView.id(topic.id())).collect(Collectors.toSet());
        return Stream.of(transfer.from(), transfer.to())
                .flatMap(side -> PartitionNotes.obstacle(view.attachmentNames(side.name()), ids).stream())
                .findFirst();
    }

    private static List<TopicImage> topics(LinkView view, Transfer transfer) {
        return view.image().topics().topicsByName().values().stream()
                .filter(topic -> transfer.movesTopic(topic.name()))
                .toList();
    }

    private MoveCalls.Rest bringToRest(MoveCalls.BringToRest call) throws InterruptedException {
        broker.awaitApplied(view -> isAt(view.transfer(), call), VIEW_WAIT.toNanos());
        LinkView view = broker.view();
        Transfer transfer = view.transfer();
        if (transfer == null || !isAt(transfer, call)) {
            throw new NoAnswer("its metadata is behind");
        }
        Link source = view.chosen(transfer.from().name());
        if (transfer.closes()) {
            writes.awaitWrites();
        }
        List<String> open = new ArrayList<>(transactions.open(transfer));
        if (open.isEmpty()) {
            open.addAll(withoutCoordinator(source, transfer));
        }
        if (!transfer.closes() || !open.isEmpty()) {
            return new MoveCalls.Rest(open, Positions.NONE, 0);
        }
        MovingGroups.handOver(broker, source, view.chosen(transfer.to().name()), transfer);
        List<TopicImage> logs = new ArrayList<>(topics(view, transfer));
        Stream.of(Shadow.values())
                .map(shadow -> view.image().topics().getTopic(shadow.sourceTopic()))
                .filter(Objects::nonNull)
                .forEach(logs::add);
        Map<PartitionId, Position> ends = new HashMap<>();
        for (Leader leader : Leader.of(broker, same -> logs)) {
            Lineage lineage = Logs.lineage(leader.log());
            PartitionId id = leader.id();
            ends.put(Shadow.sharedId(leader.name().topic(), id.topic(), id.index()), lineage.position(lineage.end()));
        }
        int count = logs.stream().mapToInt(topic -> topic.partitions().size()).sum();
        return new MoveCalls.Rest(List.of(), new Positions(ends), count);
    }

    private static boolean isAt(@Nullable Transfer transfer, MoveCalls.BringToRest call) {
        return transfer != null && transfer.id().equals(call.transfer()) && transfer.stage() == call.stage();
    }

    /** The logs know of transactions that hang, and of those whose coordinators are on other brokers. */
    private List<String> withoutCoordinator(Link source, Transfer transfer) {
        return Stream.concat(
                        Leader.of(broker, view -> topics(view, transfer)).stream()
                                .filter(leader ->
                                        !leader.openBelow(Long.MAX_VALUE).isEmpty())
                                .map(leader -> "one in " + leader.name()),
                        MovingGroups.inTransactions(broker, source, transfer).stream()
                                .map(group -> "one with offsets of " + group))
                .toList();
    }

    private MoveCalls.Reached reached(MoveCalls.ListReached call) {
        Link link = broker.view().chosen(call.link());
        Set<PartitionId> reached = new HashSet<>();
        for (Leader leader : Leader.of(broker, view -> copies(view, link, call.ends()))) {
            Shadow shadow = Logs.shadowNamed(link, leader.name().topic());
            PartitionId id = shadow == null
                    ? leader.id()
                    : new PartitionId(shadow.pointId(), leader.id().index());
            Position end = call.ends().get(id);
            if (end != null
                    && leader.log().highWatermark() >= end.offset()
                    && !Logs.lineage(leader.log()).lacks(end)
                    && (shadow == null
                            ? coverage.keepBelow(link, leader.log()) >= end.offset()
                            : end.offset() == 0
                                    || coverage.coversEveryCommit(link, id, end.offset() - 1, end.leaderEpoch()))) {
                reached.add(id);
            }
        }
        return new MoveCalls.Reached(reached);
    }

    private static List<TopicImage> copies(LinkView view, Link link, Positions ends) {
        return Stream.concat(
                        ends.byPartition().keySet().stream()
                                .map(PartitionId::topic)
                                .distinct()
                                .map(topic -> view.topic(link, topic)),
                        Stream.of(Shadow.values())
                                .map(shadow -> view.image().topics().getTopic(shadow.topic(link.spec()))))
                .filter(Objects::nonNull)
                .toList();
    }
}
