package io.twinlog.agent.mirror.replicas;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.call.Access;
import io.twinlog.agent.log.Attachments;
import io.twinlog.agent.log.InheritedGaps;
import io.twinlog.agent.log.Internals;
import io.twinlog.agent.log.Leader;
import io.twinlog.agent.log.Logs;
import io.twinlog.agent.log.RemoteTier;
import io.twinlog.core.Call;
import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Done;
import io.twinlog.core.call.Store;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Position;
import io.twinlog.core.mirror.Lineage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import kafka.cluster.Partition;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.internal.FileRecords;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.image.TopicImage;
import org.apache.kafka.storage.internals.log.LogSegment;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a whole copy of a log while a new one is made, since part of the new one is of no use to a failover. Each
 * replica that is level hard-links its segments into a folder beside them. A cut that finds the new copy partial puts the old one back.
 */
public final class ReplacedCopies {
    private static final long TIDY_NANOS = TimeUnit.SECONDS.toNanos(20);
    private static final String FOLDER = "twinlog-replaced";
    private static final String SIZE = ".size-";
    private static final long FOLLOWERS_WAIT_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final Logger LOG = LoggerFactory.getLogger(ReplacedCopies.class);

    private final Broker broker;
    private final Refills refills;
    private final InheritedGaps gaps;
    /** Folders that had no refill at the last look. One may have been just about to begin. */
    private final Set<Path> unneeded = ConcurrentHashMap.newKeySet();

    private long tidiedNanos = System.nanoTime();

    public record Kept(long start, Position end) {
        boolean isPrefixOf(Lineage source) {
            // An empty copy knows no epoch, nor does a source of what was compacted away before its first batch.
            int epoch = source.position(end.offset()).leaderEpoch();
            return end.offset() <= source.end() && (epoch < 0 || end.leaderEpoch() < 0 || epoch == end.leaderEpoch());
        }
    }

    /** To a follower, before its leader is emptied. */
    record KeepCopies(List<Offer> offers) implements Call<Done> {}

    record Offer(String topic, PartitionId id, Kept kept) {}

    ReplacedCopies(Broker broker, Refills refills, InheritedGaps gaps) {
        this.broker = broker;
        this.refills = refills;
        this.gaps = gaps;
        broker.calls().serve(KeepCopies.class, Access.NODE, (call, caller) -> {
            call.offers().forEach(this::keepIfLevel);
            return Done.DONE;
        });
    }

    /** Blocks. Leaves out a log whose file system cannot keep it. A follower that fails or is slow only has no copy. */
    Map<Leader, Kept> keep(Link link, Set<Leader> leaders) {
        Map<Leader, Kept> all = new HashMap<>();
        Map<Integer, List<Offer>> byFollower = new TreeMap<>();
        leaders.forEach(leader -> keep(leader.log()).ifPresent(kept -> all.put(leader, kept)));
        all.forEach((leader, kept) -> leader.followers().stream()
                .filter(Predicate.not(leader.absentFollowers()::contains))
                .forEach(follower -> byFollower
                        .computeIfAbsent(follower, id -> new ArrayList<>())
                        .add(new Offer(leader.name().topic(), leader.id(), kept))));
        Futures.await(Futures.all(byFollower.entrySet().stream()
                .map(offers -> broker.network()
                        .call(
                                new Address.Broker(offers.getKey()),
                                new KeepCopies(offers.getValue()),
                                Attachments.TIMEOUT)
                        .exceptionally(failure -> Done.DONE))
                .toList()));
        return all;
    }

    private void keepIfLevel(Offer offer) {
        Logs.partition(broker, new TopicPartition(offer.topic(), offer.id().index()))
                .map(Partition::localLogOrException)
                .filter(log -> LinkView.id(log).equals(offer.id()) && !gaps.isHalfCopied(log))
                .ifPresent(log -> keep(
                        log,
                        own -> own.end().equals(offer.kept().end())
                                && own.start() <= offer.kept().start()));
    }

    private Optional<Kept> keep(UnifiedLog log) {
        return keep(log, own -> true);
    }

    private Optional<Kept> keep(UnifiedLog log, Predicate<Kept> wanted) {
        Path all = folder(log);
        try {
            synchronized (Internals.lock(log)) {
                Lineage lineage = Logs.lineage(log);
                Position end = lineage.position(lineage.end());
                Kept kept = new Kept(lineage.start(), end);
                // The local segments of a tiered log would pass for all of it.
                if (!wanted.test(kept) || RemoteTier.hasRemoteHead(log)) {
                    return Optional.empty();
                }
                if (log.activeSegment().size() > 0) {
                    log.roll();
                }
                unneeded.remove(all);
                Utils.delete(all.toFile());
                Path draft = Files.createDirectories(all.resolve("draft"));
                for (LogSegment segment : log.logSegments()) {
                    if (segment != log.activeSegment()) {
                        Path file = segment.log().file().toPath();
                        segment.log().flush();
                        Files.createLink(draft.resolve(file.getFileName() + SIZE + segment.size()), file);
                    }
                }
                Utils.flushDir(draft);
                Utils.atomicMoveWithFallback(draft, folder(log, end));
                return Optional.of(kept);
            }
        } catch (IOException | UnsupportedOperationException e) {
            LOG.warn("Could not keep the old copy of {}: {}", log.topicPartition(), e.toString());
            return Optional.empty();
        }
    }

    /** Empties a log that keeps a copy, if a truncation leaves it no record anyway: Kafka would shorten a shared file. */
    public static boolean emptyInstead(Partition partition, long offset) {
        UnifiedLog log = partition.log().getOrElse(() -> null);
        boolean empties = log != null
                && offset <= log.logStartOffset()
                && offset < log.logEndOffset()
                && Files.isDirectory(folder(log));
        if (empties) {
            partition.truncateFullyAndStartAt(offset, false, Optional.empty());
        }
        return empties;
    }

    /** Any other truncation spoils the copy. Release 0.3.0 put no size in a file's name. */
    private static boolean isIntact(Path copy) {
        try {
            for (Path segment : segments(copy)) {
                String name = segment.getFileName().toString();
                if (name.contains(SIZE) && !name.endsWith(SIZE + Files.size(segment))) {
                    return false;
                }
            }
            return true;
        } catch (IOException missing) {
            return false;
        }
    }

    /** The copy that a cut would put back; empty if it needs none, or this replica has none. */
    public Optional<Kept> needed(Link link, Leader leader) {
        return refills.stored(link, leader)
                .map(Refills.Refill::replaced)
                .filter(kept -> isIntact(folder(leader.log(), kept.end())) && refills.isPartial(link, leader));
    }

    /**
     * Blocks until every in-sync replica has the old copy. The refill ends only then, so a leader that takes over half-way
     * finds its log partial.
     *
     * @param mayChange read under the partition's lock
     */
    public void putBack(Link link, Leader leader, Kept kept, BooleanSupplier mayChange) {
        try {
            List<Path> segments =
                    kept.start() < kept.end().offset() ? segments(folder(leader.log(), kept.end())) : List.of();
            empty(
                    link,
                    leader,
                    segments.isEmpty()
                            ? kept.start()
                            : UnifiedLog.offsetFromFile(segments.get(0).toFile()),
                    mayChange);
            for (Path segment : segments) {
                append(segment, leader, mayChange);
            }
            // What it copied meanwhile as a follower is gone.
            gaps.truncated(leader.log());
            while (leader.log().highWatermark() < leader.log().logEndOffset()) {
                check(leader.leads());
                LockSupport.parkNanos(POLL_NANOS);
            }
            leader.shared(mayChange, () -> leader.raiseStart(kept.start()));
            refills.end(link, leader);
            Utils.delete(folder(leader.log()).toFile());
            LOG.info(
                    "{} has its earlier copy back, which ends at {}",
                    leader.name(),
                    kept.end().offset());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void empty(Link link, Leader leader, long start, BooleanSupplier mayChange) {
        if (!leader.log().isEmpty() || leader.log().logEndOffset() != start) {
            check(leader.exclusive(mayChange, () -> leader.restart(start)));
            refills.emptied(leader);
        }
        long deadline = System.nanoTime() + FOLLOWERS_WAIT_NANOS;
        while (!leader.followersReach(0) && deadline - System.nanoTime() > 0) {
            LockSupport.parkNanos(POLL_NANOS);
        }
        Refills.Step step = refills.tellFollowers(link, Set.of(leader)).get(leader);
        if (step == Refills.Step.RAISE_EPOCH) {
            var bump = new Store.BumpEpochs(List.of(new Store.Bump(leader.id(), leader.localEpoch())));
            broker.network().await(Address.CONTROLLER, bump, Attachments.TIMEOUT);
        }
        if (step != Refills.Step.FETCH) {
            throw new NoAnswer("its followers have yet to make room for its earlier copy");
        }
    }

    private static void append(Path segment, Leader leader, BooleanSupplier mayChange) throws IOException {
        FileRecords file = FileRecords.open(segment.toFile(), false);
        try {
            for (RecordBatch batch : file.batches()) {
                MemoryRecords records = Logs.inMemory(batch);
                check(leader.shared(mayChange, () -> leader.append(records, leader.localEpoch())));
                leader.wakeReaders();
            }
        } finally {
            file.channel().close();
        }
    }

    private static void check(boolean stillLeads) {
        if (!stillLeads) {
            throw new NoAnswer("its leader changed, or it is open already");
        }
    }

    private static List<Path> segments(Path folder) throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.sorted().toList();
        }
    }

    /** Deletes the copies whose refill has ended. */
    void tidy() {
        if (System.nanoTime() - tidiedNanos < TIDY_NANOS) {
            return;
        }
        tidiedNanos = System.nanoTime();
        LinkView view = broker.view();
        for (TopicImage topic : view.image().topics().topicsById().values()) {
            for (int index : topic.partitions().keySet()) {
                Logs.partition(broker, new TopicPartition(topic.name(), index))
                        .ifPresent(local -> tidy(view, local.localLogOrException()));
            }
        }
    }

    private void tidy(LinkView view, UnifiedLog log) {
        Path folder = folder(log);
        Link link = view.linkOfTopic(log.topicPartition().topic());
        if (!Files.isDirectory(folder)
                || (link != null && Refills.stored(view, link, LinkView.id(log)).isPresent())) {
            unneeded.remove(folder);
        } else if (!unneeded.add(folder)) {
            try {
                Utils.delete(folder.toFile());
            } catch (IOException e) {
                LOG.warn("Could not delete {}: {}", folder, e.toString());
            }
        }
    }

    private static Path folder(UnifiedLog log) {
        return log.dir().toPath().resolve(FOLDER);
    }

    private static Path folder(UnifiedLog log, Position end) {
        return folder(log).resolve(end.offset() + "." + end.leaderEpoch());
    }
}
