package io.twinlog.agent.tiered;

import io.twinlog.agent.Agent;
import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.log.Leader;
import io.twinlog.agent.log.Losses;
import io.twinlog.agent.log.RemoteTier;
import io.twinlog.agent.mirror.copy.Copy;
import io.twinlog.core.link.Link;
import io.twinlog.core.mirror.RemoteCover;
import io.twinlog.core.report.Suffix;
import java.io.File;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import org.apache.kafka.storage.internals.log.LogSegment;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/** Holds each cluster's uploads below what no flip can truncate, until a disk is nearly full. */
public final class Uploads {
    private static final long EVENT_EVERY_MS = TimeUnit.HOURS.toMillis(1);

    private final Broker broker;
    private final Tiers.Copies copies;
    private final BiPredicate<Link, Leader> writes;
    private final Allowances allowances;

    /** Kafka's passes that are under way. It may begin a new leader's before the last one's has ended. */
    private final Set<Pass> passes = ConcurrentHashMap.newKeySet();

    private final Map<UUID, Long> toldMs = new ConcurrentHashMap<>();

    private volatile int reservePercent;

    /** One round of Kafka's uploads for a log. */
    static final class Pass {
        final UnifiedLog log;
        final long from;
        final long below;

        private Pass(UnifiedLog log, long from, long below) {
            this.log = log;
            this.from = from;
            this.below = below;
        }

        static Pass none(UnifiedLog log) {
            return new Pass(log, 0, 0);
        }
    }

    Uploads(Broker broker, Tiers.Copies copies, BiPredicate<Link, Leader> writes, Allowances allowances) {
        this.broker = broker;
        this.copies = copies;
        this.writes = writes;
        this.allowances = allowances;
    }

    void readSettings() {
        reservePercent = Agent.settings().tieredReservePercent();
    }

    int reservePercent() {
        return reservePercent;
    }

    static double freePercent(UnifiedLog log) {
        File disk = new File(log.parentDir());
        return 100.0 * disk.getUsableSpace() / Math.max(1, disk.getTotalSpace());
    }

    /** For a log that has left its link. */
    Pass begin(UnifiedLog log) {
        long from = RemoteTier.of(log).storedBelow();
        return new Pass(log, from, Math.min(endOfGap(log, from), stable(log)));
    }

    /** A pass ends where it meets a stored segment. One that lay within that would hide the rest of it from Kafka. */
    private static long endOfGap(UnifiedLog log, long from) {
        long next = RemoteTier.of(log).cover().parts().stream()
                .mapToLong(RemoteCover.Part::start)
                .filter(start -> start > from)
                .findFirst()
                .orElse(Long.MAX_VALUE);
        return log.logSegments().stream()
                .mapToLong(LogSegment::baseOffset)
                .filter(base -> base >= next)
                .findFirst()
                .orElse(Long.MAX_VALUE);
    }

    Pass begin(Link link, Leader leader) {
        UnifiedLog log = leader.log();
        long from = RemoteTier.of(log).storedBelow();
        long allowed = segmentStart(log, allowed(link, leader));
        long below = Math.min(
                endOfGap(log, from), freePercent(log) < reservePercent ? segmentStart(log, stable(log)) : allowed);
        Pass pass = new Pass(log, from, below);
        // In this order: an alignment ends the tap before it looks at the passes.
        passes.add(pass);
        if (below <= from || !mayUpload(link, leader)) {
            passes.remove(pass);
            return new Pass(log, from, 0);
        }
        if (below > allowed) {
            tellEarly(link, leader.range(Math.max(from, allowed), below));
        }
        return pass;
    }

    void end(Pass pass) {
        passes.remove(pass);
    }

    /** Where a pass that is under way will end; 0 if there is none. */
    long claimedBelow(UnifiedLog log) {
        return passes.stream()
                .filter(pass -> pass.log == log)
                .mapToLong(pass -> pass.below)
                .reduce(0, Math::max);
    }

    /** How far a log is uploaded while its disk has room. */
    long allowed(Link link, Leader leader) {
        long stable = stable(leader.log());
        if (link.phase().writerSide()) {
            return Math.min(
                    stable,
                    allowances.of(leader).map(Allowances.Allowance::below).orElse(0L));
        }
        return copies.apply(link, leader.id())
                        .filter(copy -> allowances.isFirstCopy(link, copy))
                        .isPresent()
                ? stable
                : allowances.kept(link, leader);
    }

    /** A log that has yet to be cut or compared, or whose writer may be deposed, may be about to lose its end. */
    private boolean mayUpload(Link link, Leader leader) {
        if (link.phase().writerSide()) {
            return writes.test(link, leader);
        }
        return copies.apply(link, leader.id())
                .filter(copy -> copy.leader.equals(leader) && copy.mayChange())
                .map(Copy::tap)
                .isPresent();
    }

    /** Not the last stable offset, which is lowered to hold a standby's readers. */
    static long stable(UnifiedLog log) {
        long replicated = log.highWatermark();
        return Math.min(replicated, log.firstUnstableOffset().orElse(replicated));
    }

    static long segmentStart(UnifiedLog log, long offset) {
        return log.logSegments().stream()
                .mapToLong(LogSegment::baseOffset)
                .filter(base -> base <= offset)
                .reduce(0, Math::max);
    }

    /** One event an hour stands for all of this broker's. */
    private void tellEarly(Link link, Suffix range) {
        long now = System.currentTimeMillis();
        if (now - toldMs.getOrDefault(link.spec().id(), 0L) < EVENT_EVERY_MS) {
            return;
        }
        toldMs.put(link.spec().id(), now);
        Losses.record(broker, link, Losses.Kind.EARLY_UPLOAD, List.of(range), List.of())
                .exceptionally(lost -> {
                    toldMs.remove(link.spec().id());
                    return null;
                });
    }

    /**
     * The lowest offset at which a copy can be cut. It waits for no remote metadata, which the disaster may have taken
     * offline: a segment that then turns out to reach beyond the cut is read only up to there.
     */
    public long lowestCut(UnifiedLog log) {
        if (!RemoteTier.isTiered(log)) {
            return 0;
        }
        RemoteTier tier = RemoteTier.of(log);
        long uploaded = Math.max(claimedBelow(log), tier.isKnown() ? tier.storedBelow() : RemoteTier.localStart(log));
        return uploaded <= log.logStartOffset() ? 0 : Math.min(uploaded, log.logEndOffset());
    }

    /** Why a failover cannot cut a copy there. */
    public Optional<String> forbidCut(UnifiedLog log, long cut) {
        long lowest = lowestCut(log);
        return cut < lowest
                ? Optional.of("it has uploaded records up to offset " + lowest + ", beyond the recovery point")
                : Optional.empty();
    }
}
