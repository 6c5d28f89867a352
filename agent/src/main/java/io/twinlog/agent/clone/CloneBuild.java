package io.twinlog.agent.clone;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Coverage;
import io.twinlog.agent.broker.Effects;
import io.twinlog.agent.clone.CloneCalls.ClonedLogs;
import io.twinlog.agent.clone.CloneCalls.ClonedOffsets;
import io.twinlog.agent.clone.CloneCalls.FinishClone;
import io.twinlog.agent.clone.CloneCalls.PrepareClone;
import io.twinlog.agent.clone.CloneCalls.Prepared;
import io.twinlog.agent.groups.standby.ShadowReader;
import io.twinlog.agent.log.DroppedMarkers;
import io.twinlog.agent.log.Leader;
import io.twinlog.agent.log.Logs;
import io.twinlog.agent.log.UndoneCommits;
import io.twinlog.agent.mirror.copy.LostMarks;
import io.twinlog.client.CloneFolder;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.Refusal;
import io.twinlog.core.call.Done;
import io.twinlog.core.call.Loop;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Position;
import io.twinlog.core.link.Positions;
import io.twinlog.core.link.Shadow;
import io.twinlog.core.point.StoredPoint;
import io.twinlog.core.producers.Outcomes;
import io.twinlog.core.report.AbortedTransaction;
import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.share.ShareCoordinatorRecordSerde;
import org.apache.kafka.image.MetadataImage;
import org.apache.kafka.image.TopicImage;
import org.apache.kafka.storage.internals.checkpoint.OffsetCheckpointFile;
import org.apache.kafka.storage.internals.log.LogDirFailureChannel;
import org.jspecify.annotations.Nullable;

/** Makes this broker's part of a clone from the logs that it leads, in the steps that the driver calls for. */
final class CloneBuild {
    /** With the writer away no newer point comes. */
    private static final Duration POINT_WAIT = Duration.ofSeconds(10);

    private static final Duration POLL = Duration.ofMillis(50);
    private static final double FREE_SHARE = 0.15;

    private final Broker broker;
    private final Loop clock;
    private final PrepareClone order;
    private final int generation;
    /** The clone's log directory for each of the broker's. */
    private final Map<Path, Path> logDirs = new LinkedHashMap<>();

    private final Map<Integer, ClonedGroups> groups = new TreeMap<>();
    private final ClonePart.Origin origin = new ClonePart.Origin(new HashMap<>(), new HashMap<>());
    private final Map<PartitionId, Long> startsBefore = new HashMap<>();
    private Coverage coverage;
    /** Of the copies and the shadows, if the clone keeps all of each. */
    private @Nullable Map<Leader, Position> ends;

    CloneBuild(Broker broker, Coverage coverage, Loop clock, PrepareClone order) {
        this.broker = broker;
        this.coverage = coverage;
        this.clock = clock;
        this.order = order;
        generation = broker.view().chosen(order.link()).generation();
    }

    String id() {
        return order.id();
    }

    Prepared prepare() throws IOException {
        Map<String, Long> keepFree = new HashMap<>();
        for (String name : broker.server().config().logDirs()) {
            Path logDir = Path.of(name).toAbsolutePath();
            if (!broker.server().logDirFailureChannel().hasOfflineLogDir(logDir.toString())) {
                FileStore disk = Files.getFileStore(logDir);
                Path root = makeFolder(logDir, disk);
                logDirs.put(logDir, Files.createDirectory(root.resolve(ClonePart.DATA)));
                long chosen = Math.min(disk.getUsableSpace() / 2, (long) (disk.getTotalSpace() * FREE_SHARE));
                keepFree.put(root.toString(), order.keepFreeBytes() > 0 ? order.keepFreeBytes() : chosen);
            }
        }
        folder().write(new CloneFolder.Terms(id(), order.link(), broker.brokerId(), order.expiresMs(), keepFree));
        List<Leader> leaders = Leader.of(broker, link());
        leaders.forEach(leader -> startsBefore.put(leader.id(), leader.log().logStartOffset()));
        leaders.forEach(leader -> leader.shared(() -> true, () -> ClonedLog.closeSegment(leader.log())));
        boolean covered = awaitPoint(leaders);
        Map<String, String> advertised = new LinkedHashMap<>();
        CloneSettings.advertised(broker.server().config())
                .forEach(each -> advertised.put(
                        each.listener(),
                        Utils.formatAddress(
                                broker.view()
                                        .image()
                                        .cluster()
                                        .broker(broker.brokerId())
                                        .listeners()
                                        .getOrDefault(each.listener(), each)
                                        .host(),
                                each.port())));
        return new Prepared(
                folder().path().toString(),
                CloneSettings.ports(broker.server().config()),
                advertised,
                broker.metadataOffset(),
                covered);
    }

    /** It will hold the broker's settings, so only the broker's user may enter it. */
    private static Path makeFolder(Path logDir, FileStore disk) throws IOException {
        for (Path place : CloneFolder.places(logDir)) {
            Path parent = Objects.requireNonNull(place.getParent());
            if (!Files.exists(place)
                    && Files.isWritable(parent)
                    && Files.getFileStore(parent).equals(disk)) {
                return Files.createDirectory(
                        place, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
            }
        }
        throw new Refusal("No folder can be made beside or in " + logDir + "; check its permissions.");
    }

    private boolean awaitPoint(List<Leader> leaders) {
        Link link = link();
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

    ClonedLogs cloneLogs(Set<UUID> topics, Outcomes outcomes) throws IOException {
        groups.forEach((index, each) -> each.settle(index, outcomes));
        Map<PartitionId, Position> starts = new HashMap<>();
        Map<PartitionId, Position> cuts = new HashMap<>();
        Set<Long> aborted = new HashSet<>();
        Map<Path, Map<TopicPartition, ClonedLog>> byDisk = new HashMap<>();
        // All cuts come first, since what arrives before a cut must be copied.
        for (Map.Entry<Leader, Long> cut : cuts(topics).entrySet()) {
            requireTerms();
            Leader leader = cut.getKey();
            Path disk = Objects.requireNonNull(
                    logDirs.get(Path.of(leader.log().parentDir()).toAbsolutePath()));
            Set<AbortedTransaction> unmarked = ends != null
                    ? Set.of()
                    : DroppedMarkers.toCommit(broker.view(), coverage, link(), leader.log(), cut.getValue());
            ClonedLog made = ClonedLog.make(
                    leader.log(),
                    startsBefore.getOrDefault(leader.id(), Long.MAX_VALUE),
                    cut.getValue(),
                    unmarked.isEmpty() ? outcomes : outcomes.and(new Outcomes(Set.of(), unmarked, Set.of(), Set.of())),
                    disk.resolve(leader.name().toString()));
            if (!leader.leads()) {
                throw new NoAnswer(leader.name() + " has a new leader");
            }
            byDisk.computeIfAbsent(disk, absent -> new HashMap<>()).put(leader.name(), made);
            origin.ends().put(leader.name().toString(), made.end());
            made.shared().forEach(origin::share);
            made.aborted().forEach(transaction -> aborted.add(transaction.producerId()));
            starts.put(leader.id(), new Position(made.start(), leader.localEpoch()));
            cuts.put(leader.id(), Logs.lineage(leader.log()).position(cut.getValue()));
        }
        for (var disk : byDisk.entrySet()) {
            checkpoint(disk.getKey().resolve("recovery-point-offset-checkpoint"), disk.getValue(), ClonedLog::ownFrom);
            checkpoint(disk.getKey().resolve("log-start-offset-checkpoint"), disk.getValue(), ClonedLog::start);
        }
        link();
        return new ClonedLogs(new Positions(starts), new Positions(cuts), aborted);
    }

    private Map<Leader, Long> cuts(Set<UUID> topics) {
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

    private static void checkpoint(Path file, Map<TopicPartition, ClonedLog> logs, Function<ClonedLog, Long> offset)
            throws IOException {
        new OffsetCheckpointFile(file.toFile(), new LogDirFailureChannel(1))
                .write(logs.entrySet().stream()
                        .collect(Collectors.toMap(Map.Entry::getKey, log -> offset.apply(log.getValue()))));
    }

    Done finish(FinishClone plan) throws IOException {
        // Only logs that all stood still show one moment. Otherwise a commit could be torn.
        if (ends != null && !ends.equals(ends())) {
            throw new NoAnswer("the writer came back meanwhile, or a partition got a new leader");
        }
        MetadataImage image = broker.view().image();
        long nowMs = clock.wallMillis();
        Map<PartitionId, Position> cuts = new HashMap<>();
        plan.logs().values().forEach(logs -> cuts.putAll(logs.cuts().byPartition()));
        for (Map.Entry<Integer, ClonedGroups> each : groups.entrySet()) {
            Path log = internalLog(Topic.GROUP_METADATA_TOPIC_NAME, each.getKey());
            origin.ends().put(log.getFileName().toString(), each.getValue().write(log, image, cuts, nowMs));
        }
        if (plan.controller() == broker.brokerId()) {
            List<CoordinatorRecord> states = plan.shares().stream()
                    .flatMap(start -> Stream.ofNullable(cuts.get(start.partition()))
                            .map(cut -> ClonedShares.state(start, cut.offset(), nowMs)))
                    .toList();
            ClonedGroups.writeLog(
                    internalLog(Topic.SHARE_GROUP_STATE_TOPIC_NAME, 0),
                    new ShareCoordinatorRecordSerde(),
                    states,
                    nowMs);
        }
        requireTerms();
        folder().write(origin);
        new CloneSettings(broker.server().config(), image, link().spec(), plan).write(folder(), logDirs.values());
        return Done.DONE;
    }

    private Path internalLog(String topic, int index) throws IOException {
        Path log = folder().path().resolve(ClonePart.DATA).resolve(topic + "-" + index);
        ClonedLog.name(log, CloneMetadata.internalId(topic));
        return log;
    }

    private void requireTerms() {
        folder().ending(clock.wallMillis()).ifPresent(ending -> {
            throw new NoAnswer(ending.reason());
        });
    }

    private CloneFolder folder() {
        return new CloneFolder(
                Objects.requireNonNull(logDirs.values().iterator().next().getParent()));
    }

    /** Fails once a flip has begun. */
    private Link link() {
        Link link = broker.view().chosen(order.link());
        if (!link.phase().mirrors() || link.generation() != generation) {
            throw new NoAnswer("a flip began meanwhile");
        }
        return link;
    }
}
