package io.twinlog.agent.clone;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Coverage;
import io.twinlog.agent.clone.CloneCalls.ClonedLogs;
import io.twinlog.agent.clone.CloneCalls.FinishClone;
import io.twinlog.agent.clone.CloneCalls.PrepareClone;
import io.twinlog.agent.clone.CloneCalls.Prepared;
import io.twinlog.agent.log.Leader;
import io.twinlog.agent.log.Logs;
import io.twinlog.client.CloneFolder;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.Refusal;
import io.twinlog.core.call.Done;
import io.twinlog.core.call.Loop;
import io.twinlog.core.link.LinkSpec;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Position;
import io.twinlog.core.link.Positions;
import io.twinlog.core.producers.Outcomes;
import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.share.ShareCoordinatorRecordSerde;
import org.apache.kafka.image.MetadataImage;
import org.apache.kafka.storage.internals.checkpoint.OffsetCheckpointFile;
import org.apache.kafka.storage.internals.log.LogDirFailureChannel;
import org.jspecify.annotations.Nullable;

/** Makes this broker's part of a clone from the logs that it leads, in the steps that the driver calls for. */
final class CloneBuild {
    private static final double FREE_SHARE = 0.15;

    private final Broker broker;
    private final Loop clock;
    private final PrepareClone order;
    private final Map<String, ClonedLink> links = new LinkedHashMap<>();
    /** The clone's log directory for each of the broker's. */
    private final Map<Path, Path> logDirs = new LinkedHashMap<>();

    private final ClonePart.Origin origin = new ClonePart.Origin(new HashMap<>(), new HashMap<>());
    private final Map<Path, Map<TopicPartition, ClonedLog>> byDisk = new HashMap<>();

    CloneBuild(Broker broker, Coverage coverage, Loop clock, PrepareClone order) {
        this.broker = broker;
        this.clock = clock;
        this.order = order;
        Stream.concat(Stream.of(order.link()), order.neighbours().stream())
                .forEach(name -> links.put(name, new ClonedLink(broker, coverage, clock, name)));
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
        boolean covered = links.values().stream().map(ClonedLink::prepare).reduce(true, Boolean::logicalAnd);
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

    /** @param link null from an earlier release, which clones only one */
    ClonedLink of(@Nullable String link) {
        return Objects.requireNonNull(links.get(link == null ? order.link() : link));
    }

    ClonedLogs cloneLogs(ClonedLink link, Set<UUID> topics, Outcomes outcomes) throws IOException {
        link.groups().forEach((index, each) -> each.settle(index, outcomes));
        Map<PartitionId, Position> starts = new HashMap<>();
        Map<PartitionId, Position> cuts = new HashMap<>();
        Set<Long> aborted = new HashSet<>();
        // All cuts come first, since what arrives before a cut must be copied.
        for (Map.Entry<Leader, Long> cut : link.cuts(topics).entrySet()) {
            requireTerms();
            Leader leader = cut.getKey();
            Path disk = Objects.requireNonNull(
                    logDirs.get(Path.of(leader.log().parentDir()).toAbsolutePath()));
            ClonedLog made = link.cloneLog(
                    leader, cut.getValue(), outcomes, disk.resolve(leader.name().toString()));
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
        link.link();
        return new ClonedLogs(new Positions(starts), new Positions(cuts), aborted);
    }

    private static void checkpoint(Path file, Map<TopicPartition, ClonedLog> logs, Function<ClonedLog, Long> offset)
            throws IOException {
        new OffsetCheckpointFile(file.toFile(), new LogDirFailureChannel(1))
                .write(logs.entrySet().stream()
                        .collect(Collectors.toMap(Map.Entry::getKey, log -> offset.apply(log.getValue()))));
    }

    Done finish(FinishClone plan) throws IOException {
        links.values().forEach(ClonedLink::requireStill);
        Map<Integer, ClonedGroups> groups = new TreeMap<>();
        links.values()
                .forEach(link -> link.groups().forEach((index, its) -> groups.merge(index, its, ClonedGroups::and)));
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
        List<LinkSpec> specs =
                links.values().stream().map(link -> link.link().spec()).toList();
        new CloneSettings(broker.server().config(), image, specs, plan).write(folder(), logDirs.values());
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
}
