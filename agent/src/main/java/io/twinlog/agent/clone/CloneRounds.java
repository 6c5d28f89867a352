package io.twinlog.agent.clone;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.GroupCoordinators;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.clone.CloneCalls.CloneLogs;
import io.twinlog.agent.clone.CloneCalls.CloneOffsets;
import io.twinlog.agent.clone.CloneCalls.ClonedLogs;
import io.twinlog.agent.clone.CloneCalls.ClonedOffsets;
import io.twinlog.agent.clone.CloneCalls.FinishClone;
import io.twinlog.agent.clone.CloneCalls.PrepareClone;
import io.twinlog.agent.clone.CloneCalls.Prepared;
import io.twinlog.client.CloneFolder;
import io.twinlog.client.Endpoint;
import io.twinlog.core.Call;
import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.Refusal;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Operator;
import io.twinlog.core.call.Rehearsals.StartRehearsal;
import io.twinlog.core.call.Store;
import io.twinlog.core.flip.ForeseeOutcomes;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkStatus;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.point.Bases;
import io.twinlog.core.point.StoredPoint;
import io.twinlog.core.producers.Outcomes;
import io.twinlog.core.report.AbortedTransaction;
import io.twinlog.core.report.RehearsalReport;
import io.twinlog.core.sync.Names;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.image.TopicImage;

/** The driver's making of one clone: four rounds of calls to every broker, around one pinned recovery point of each link. */
final class CloneRounds {
    private static final int HIGHEST_PORT = 65_535;

    private final Broker broker;
    private final Link link;
    private final String id;
    private final StartRehearsal order;
    private final Set<Integer> brokers;

    /** @param needsPoint whether it is cut at a point, though a failover would keep all */
    private record Round(Link link, List<TopicImage> topics, boolean needsPoint, Map<Integer, ClonedOffsets> offsets) {}

    CloneRounds(Broker broker, Link link, String id, StartRehearsal order) {
        this.broker = broker;
        this.link = link;
        this.id = id;
        this.order = order;
        brokers = broker.liveBrokers();
    }

    /** @param statuses of the links to clone: the one that was named, and its neighbours that could be promoted here */
    RehearsalReport.Start run(String principal, Map<Link, LinkStatus> statuses, long nowMs)
            throws InterruptedException {
        long pointOffset = statuses.entrySet().stream()
                .mapToLong(each -> takePoint(each.getKey(), each.getValue()))
                .reduce(0, Math::max);
        long expiresMs = nowMs + order.expireAfterMs();
        List<String> neighbours = statuses.keySet().stream()
                .filter(each -> !each.equals(link))
                .map(Link::name)
                .toList();
        Map<Integer, Prepared> parts =
                askAll(new PrepareClone(id, link.name(), expiresMs, order.keepFreeBytes(), neighbours));
        int controllerPort = controllerPort(parts.values());
        long newest =
                parts.values().stream().mapToLong(Prepared::metadataOffset).reduce(pointOffset, Math::max);
        broker.awaitApplied(seen -> seen.image().offset() >= newest, RehearsalOrders.STEP_LIMIT.toNanos());

        LinkView view = broker.view();
        List<Round> rounds = statuses.entrySet().stream()
                .map(each -> cloneOffsets(view, each.getKey(), each.getValue()))
                .toList();
        Map<Integer, Integer> coordinators = coordinators(view, rounds);
        Map<Integer, ClonedLogs> logs = new TreeMap<>();
        rounds.forEach(round -> cloneLogs(round).forEach((from, its) -> logs.merge(from, its, ClonedLogs::and)));

        List<RehearsalReport.Node> nodes = nodes(parts);
        String clusterId = Uuid.randomUuid().toString();
        askAll(new FinishClone(
                id,
                clusterId,
                order.portOffset(),
                nodes.get(0).broker(),
                nodes.get(0).host(),
                controllerPort,
                logs,
                coordinators,
                rounds.stream()
                        .flatMap(round -> round.offsets().values().stream())
                        .flatMap(each -> each.shares().stream())
                        .toList()));
        Map<String, String> listeners = listeners(parts.values());
        long aborted = logs.values().stream()
                .flatMap(each -> each.aborted().stream())
                .distinct()
                .count();
        return new RehearsalReport.Start(
                id,
                link.name(),
                link.generation(),
                principal,
                CloneFolder.time(nowMs),
                CloneFolder.time(expiresMs),
                broker.clusterId(),
                clusterId,
                forApplications(listeners),
                listeners,
                nodes,
                rounds.stream().mapToInt(round -> round.topics().size()).sum(),
                logs.values().stream()
                        .mapToInt(each -> each.cuts().byPartition().size())
                        .sum(),
                failover(List.copyOf(statuses.values()), aborted),
                leftOut(view, rounds, parts.values().stream().allMatch(Prepared::covered)),
                neighbours);
    }

    private Round cloneOffsets(LinkView view, Link of, LinkStatus status) {
        List<TopicImage> topics = view.topics(of).stream()
                .filter(topic -> !of.spec().isJoining(topic.name()))
                .toList();
        boolean keepsAll = status.zeroLoss() && rehearsesLosslessFailover(of);
        return new Round(
                of,
                topics,
                status.zeroLoss() && !keepsAll,
                askAll(new CloneOffsets(id, point(view, of), keepsAll, of.name())));
    }

    private static Map<Integer, Integer> coordinators(LinkView view, List<Round> rounds) {
        List<Map<Integer, Integer>> seen = rounds.stream()
                .map(round -> holders(
                        round.offsets(),
                        ClonedOffsets::coordinators,
                        GroupCoordinators.all(view).keySet()))
                .distinct()
                .toList();
        if (seen.size() > 1) {
            throw new NoAnswer("a group coordinator moved meanwhile");
        }
        return seen.get(0);
    }

    private Map<Integer, ClonedLogs> cloneLogs(Round round) {
        Set<PartitionId> partitions = round.topics().stream()
                .flatMap(topic -> topic.partitions().keySet().stream()
                        .map(index -> new PartitionId(LinkView.id(topic.id()), index)))
                .collect(Collectors.toSet());
        Map<Integer, ClonedLogs> logs = askAll(new CloneLogs(
                id,
                partitions.stream().map(PartitionId::topic).collect(Collectors.toSet()),
                outcomes(round.link(), round.offsets().values()),
                round.link().name()));
        holders(logs, cloned -> cloned.cuts().byPartition().keySet(), partitions);
        return logs;
    }

    /** A standby that is in order keeps none. Returns an offset of the metadata log that has it, or 0 if none was needed. */
    private long takePoint(Link of, LinkStatus status) {
        LinkView view = broker.view();
        // The order can begin at any time on a level link.
        Link now = Objects.requireNonNullElse(view.link(of.name()), of);
        if (view.bases(now).isEmpty() || (status.zeroLoss() && rehearsesLosslessFailover(of))) {
            return 0;
        }
        if (!now.state().inOrder()) {
            throw new Refusal(
                    "The standby has had no recovery point since it stopped being level, and a rehearsal needs one;"
                            + " try again once it has caught up with its writer.");
        }
        broker.network().await(Address.DRIVER, new Bases.TakeOnePoint(now.at()), RehearsalOrders.STEP_LIMIT);
        return broker.network()
                .await(Address.CONTROLLER, new Store.ReadLinks(), RehearsalOrders.STEP_LIMIT)
                .offset();
    }

    /** A silent writer gives no point for its last commits, but its copies then stand still. */
    private boolean rehearsesLosslessFailover(Link of) {
        LinkStatus now =
                broker.network().await(Address.DRIVER, new Operator.Status(of.name()), RehearsalOrders.STEP_LIMIT);
        return now.zeroLoss() && now.peerRole() == null;
    }

    private Outcomes outcomes(Link of, Collection<ClonedOffsets> parts) {
        Set<AbortedTransaction> open =
                parts.stream().flatMap(part -> part.open().stream()).collect(Collectors.toSet());
        return open.isEmpty()
                ? Outcomes.NONE
                : broker.network()
                        .await(Address.DRIVER, new ForeseeOutcomes(of.at(), open), RehearsalOrders.STEP_LIMIT);
    }

    private <R> Map<Integer, R> askAll(Call<R> call) {
        Map<Integer, CompletableFuture<R>> asked = new TreeMap<>();
        brokers.forEach(
                to -> asked.put(to, broker.network().call(new Address.Broker(to), call, RehearsalOrders.STEP_LIMIT)));
        Futures.await(Futures.all(List.copyOf(asked.values())));
        Map<Integer, R> answers = new TreeMap<>();
        asked.forEach((from, answer) -> answers.put(from, answer.join()));
        return answers;
    }

    private static Map<String, StoredPoint.Piece> point(LinkView view, Link of) {
        return view.attachmentNames(of.name()).stream()
                .filter(name -> name.startsWith(StoredPoint.KEY_PREFIX))
                .collect(Collectors.toMap(
                        name -> name,
                        name -> view.attachment(of.name(), name, StoredPoint.Piece.class)
                                .orElseThrow()));
    }

    /** The broker of each log. Fails unless each has exactly one. */
    private static <A, K> Map<K, Integer> holders(Map<Integer, A> answers, Function<A, Set<K>> held, Set<K> wanted) {
        Map<K, Integer> holders = new HashMap<>();
        answers.forEach(
                (from, answer) -> held.apply(answer).forEach(log -> holders.merge(log, from, (one, other) -> -1)));
        if (holders.containsValue(-1) || !holders.keySet().equals(wanted)) {
            throw new NoAnswer("some partitions have no leader, or got a new one meanwhile");
        }
        return holders;
    }

    /** A rehearsed client must never be sent to a real broker. */
    private int controllerPort(Collection<Prepared> parts) {
        TreeSet<Integer> real =
                parts.stream().flatMap(part -> part.ports().stream()).collect(Collectors.toCollection(TreeSet::new));
        int controller = real.last() + 1 + order.portOffset();
        if (controller > HIGHEST_PORT || real.stream().anyMatch(port -> real.contains(port + order.portOffset()))) {
            throw new Refusal(
                    "With an offset of %d the clone's ports would be the brokers' own, or too high; choose another --port-offset."
                            .formatted(order.portOffset()));
        }
        return controller;
    }

    private List<RehearsalReport.Node> nodes(Map<Integer, Prepared> parts) {
        return parts.entrySet().stream()
                .map(part -> new RehearsalReport.Node(
                        part.getKey(),
                        Endpoint.parse(Objects.requireNonNull(
                                        part.getValue().advertised().get(betweenBrokers())))
                                .host(),
                        part.getValue().folder()))
                .toList();
    }

    private Map<String, String> listeners(Collection<Prepared> parts) {
        Map<String, String> listeners = new LinkedHashMap<>();
        parts.forEach(part -> part.advertised().forEach((name, address) -> {
            Endpoint real = Endpoint.parse(address);
            listeners.merge(
                    name,
                    Utils.formatAddress(real.host(), real.port() + order.portOffset()),
                    (some, more) -> some + "," + more);
        }));
        return listeners;
    }

    private String forApplications(Map<String, String> listeners) {
        return Stream.of(
                        link.spec().followingListeners().stream().map(name -> name.toUpperCase(Locale.ROOT)),
                        listeners.keySet().stream().filter(name -> !name.equals(betweenBrokers())),
                        Stream.of(betweenBrokers()))
                .flatMap(names -> names)
                .map(listeners::get)
                .filter(Objects::nonNull)
                .findFirst()
                .orElseThrow();
    }

    private String betweenBrokers() {
        return broker.server().config().interBrokerListenerName().value();
    }

    /** Of several links, the longest loss, and the records of all. */
    private static RehearsalReport.Failover failover(List<LinkStatus> statuses, long aborted) {
        List<LinkStatus> lossy =
                statuses.stream().filter(status -> !status.zeroLoss()).toList();
        if (lossy.isEmpty()) {
            return new RehearsalReport.Failover(true, statuses.get(0).protection(), null, 0L, 0L, aborted);
        }
        LinkStatus worst = Collections.max(
                lossy, Comparator.comparing(LinkStatus::lossMs, Comparator.nullsLast(Comparator.naturalOrder())));
        Long lost = 0L;
        for (LinkStatus status : lossy) {
            Long behind = status.lagRecords();
            lost = lost == null || behind == null
                    ? null
                    : Long.valueOf(lost + behind + status.figures().getOrDefault("records_at_risk", 0L));
        }
        return new RehearsalReport.Failover(false, worst.protection(), worst.doubt(), worst.lossMs(), lost, aborted);
    }

    private List<String> leftOut(LinkView view, List<Round> rounds, boolean covered) {
        List<Link> cloned = rounds.stream().map(Round::link).toList();
        List<String> names = cloned.stream()
                .flatMap(each -> view.topics(each).stream())
                .map(TopicImage::name)
                .toList();
        Map<String, List<String>> missing = new LinkedHashMap<>();
        missing.put(
                "Links of its listener that this cluster writes, or could not be promoted for",
                view.neighbours(link).stream()
                        .map(Link::name)
                        .filter(name -> cloned.stream().map(Link::name).noneMatch(name::equals))
                        .toList());
        missing.put(
                "Topics in their first copy",
                names.stream()
                        .filter(name ->
                                cloned.stream().anyMatch(each -> each.spec().isJoining(name)))
                        .toList());
        missing.put(
                "What only the remote tier has of",
                names.stream()
                        .filter(name -> Boolean.parseBoolean(view.image()
                                .configs()
                                .configMapForResource(new ConfigResource(ConfigResource.Type.TOPIC, name))
                                .get(TopicConfig.REMOTE_LOG_STORAGE_ENABLE_CONFIG)))
                        .toList());

        List<String> lines =
                new ArrayList<>(List.of("How running clients follow a flip, and replication within the cluster."));
        if (!covered && rounds.stream().anyMatch(Round::needsPoint)) {
            lines.add("The last confirmed commits of transactions and offsets, and the records after them, "
                    + "for which the writer gave no recovery point. A real failover keeps them.");
        }
        missing.values().removeIf(List::isEmpty);
        missing.forEach((what, which) -> lines.add(what + ": " + Names.first(which) + "."));
        return lines;
    }
}
