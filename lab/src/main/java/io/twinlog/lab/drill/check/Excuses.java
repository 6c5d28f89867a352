package io.twinlog.lab.drill.check;

import static io.twinlog.lab.drill.record.Clock.SECOND_US;

import io.twinlog.lab.drill.plan.Client.Role;
import io.twinlog.lab.drill.plan.Site;
import io.twinlog.lab.drill.plan.Step;
import io.twinlog.lab.drill.record.Event.Committed;
import io.twinlog.lab.drill.record.Event.Failed;
import io.twinlog.lab.drill.record.Event.Read;
import io.twinlog.lab.drill.record.Timeline;
import io.twinlog.lab.drill.record.Timeline.Flip;
import io.twinlog.lab.drill.record.Timeline.Rejoin;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * What a failover lets be lost, and when the drill was undisturbed. The writer's unclean elections are left to {@link Tears}
 * and {@link ElectionTimeouts}.
 */
final class Excuses {
    /** How long a reader may go on handing out records that it had already fetched. */
    static final long BUFFERED_US = 10 * SECOND_US;

    /** Without faults, a commit this old has been mirrored: ten times the target. */
    private static final long MIRRORED_US = 5 * SECOND_US;

    /** How long clients may take to get over a fault once it is repaired. */
    private static final long RECOVERY_US = 5 * SECOND_US;

    /** A member may take its session timeout, and a request's, to find that it has lost its partitions. */
    private static final long SESSION_US = 60 * SECOND_US;

    /** A member leaves a dead region, hears of its dismissal at a heartbeat, and may have paused the partition. */
    private static final long DISMISSAL_US = 30 * SECOND_US;

    private static final Pattern UNNOTICED =
            Pattern.compile("(pause|wipe the) witness|(slow|flap|cut) the line|stall one connection");

    /** A stretch of time, both ends included. */
    record Span(long startUs, long endUs) {
        boolean overlaps(long fromUs, long untilUs) {
            return fromUs <= endUs && untilUs >= startUs;
        }
    }

    private final Timeline timeline;
    private final List<Span> disturbances = new ArrayList<>();

    Excuses(Timeline timeline) {
        this.timeline = timeline;
        Stream.of(
                        timeline.faults().stream().map(f -> new Span(f.startUs(), f.endUs() + RECOVERY_US)),
                        timeline.flips().stream().map(f -> new Span(f.startUs(), f.endUs() + RECOVERY_US)),
                        timeline.rejoins().stream().map(r -> new Span(r.startUs(), r.endUs())))
                .flatMap(spans -> spans)
                .sorted(Comparator.comparingLong(Span::startUs))
                .forEach(this::addDisturbance);
    }

    private void addDisturbance(Span span) {
        int last = disturbances.size() - 1;
        if (last >= 0 && span.startUs() <= disturbances.get(last).endUs()) {
            Span joined = disturbances.get(last);
            disturbances.set(last, new Span(joined.startUs(), Math.max(joined.endUs(), span.endUs())));
        } else {
            disturbances.add(span);
        }
    }

    /** The failovers whose old writer could have served something between these times. */
    Stream<Flip> failoversDuring(long fromUs, long untilUs) {
        return timeline.flips().stream()
                .filter(flip -> flip.failover() && fromUs < flip.endUs() && untilUs > reignStartUs(flip));
    }

    /** The failovers whose old writer could have given this reader a record that was then lost. */
    Stream<Flip> failoversSeenBy(Read read) {
        return timeline.flips().stream()
                .filter(Flip::failover)
                .filter(flip -> read.reader().site().orElse(flip.from()) == flip.from())
                .filter(flip -> read.atUs() > reignStartUs(flip) && read.atUs() - BUFFERED_US < rejoinedUs(flip));
    }

    static boolean pastCut(Flip flip, int partition, long offset) {
        // A missing cut is a violation of its own, and would only be repeated for every record.
        return offset >= flip.cuts().getOrDefault(partition, 0L);
    }

    /** The first offset that the loss of power before this failover took from the old writer's disks, which cannot list or save it. */
    long lostWithPowerFrom(Flip flip, int partition) {
        // Kafka elects one replica and cuts the others to it, so what that one kept counts, whatever another lost.
        return Math.max(
                lostFrom(partition, reignStartUs(flip), flip.startUs()).orElse(Long.MAX_VALUE),
                lostFrom(partition, flip.endUs(), rejoinedUs(flip)).orElse(0));
    }

    private OptionalLong lostFrom(int partition, long fromUs, long untilUs) {
        return timeline.faults().stream()
                .filter(fault -> fault.startUs() > fromUs && fault.startUs() < untilUs)
                .map(Timeline.Fault::lostFrom)
                .filter(lostFrom -> lostFrom != null && lostFrom.containsKey(partition))
                .mapToLong(lostFrom -> Objects.requireNonNull(lostFrom.get(partition)))
                .min();
    }

    /** Whether a lossy failover may have lost or clamped this commit before the record was read. */
    boolean commitUndone(Committed commit, Read read) {
        return timeline.flips().stream()
                .filter(flip -> flip.lossy() && flip.startUs() < read.atUs())
                .anyMatch(flip -> pastCut(flip, read.partition(), read.offset())
                        ? commit.sentUs() - BUFFERED_US < flip.endUs()
                        : commit.sentUs() < flip.endUs() && commit.doneUs() > mirroredUntilUs(flip));
    }

    /** The same for a group of the other link, whose failover cuts none of these partitions. */
    boolean commitLostBeside(Committed commit, Read read) {
        return timeline.besides().stream()
                .filter(flip -> flip.lossy() && flip.startUs() < read.atUs())
                .anyMatch(flip -> commit.sentUs() < flip.endUs() && commit.doneUs() > mirroredUntilUs(flip));
    }

    /** The other link's lossy failover, if a member of its groups may have noticed its dismissal between these times, and before any later flip. */
    Optional<Flip> dismissalBeside(long fromUs, long atUs) {
        return timeline.besides().stream()
                .filter(flip -> flip.lossy() && flip.startUs() < atUs && fromUs < flip.endUs() + DISMISSAL_US)
                .filter(flip -> Stream.concat(timeline.flips().stream(), timeline.besides().stream())
                        .noneMatch(later -> flip.endUs() < later.startUs() && later.startUs() < fromUs))
                .reduce((earlier, later) -> later);
    }

    /** Whether a lossy failover or an unclean election came between these times. */
    boolean lossAllowed(long fromUs, long untilUs) {
        return Stream.concat(
                        timeline.flips().stream().filter(Flip::lossy).map(f -> new Span(f.startUs(), f.endUs())),
                        timeline.faults().stream()
                                .filter(Timeline.Fault::unclean)
                                .map(f -> new Span(f.startUs(), f.endUs())))
                .anyMatch(span -> span.overlaps(fromUs, untilUs));
    }

    /** Whether a fault or a failover may have cost a group's member its partitions by now. */
    boolean troubled(long atUs) {
        return Stream.concat(
                        timeline.faults().stream().map(f -> new Span(f.startUs(), f.endUs())),
                        timeline.flips().stream().filter(Flip::failover).map(f -> new Span(f.startUs(), f.endUs())))
                .anyMatch(span -> span.overlaps(atUs - SESSION_US, atUs));
    }

    /** The last flip, if it is a failover whose dismissal a member may only now have noticed. */
    Optional<Flip> failoverJustBefore(long atUs) {
        return timeline.flips().stream()
                .filter(flip -> flip.startUs() < atUs)
                .reduce((earlier, later) -> later)
                .filter(flip -> flip.failover() && atUs < flip.endUs() + DISMISSAL_US);
    }

    /** Whether a light group's commit was refused just after a lossy failover, before it had read its offsets again. */
    boolean isStaleCommit(Failed failure) {
        return failure.client().role() == Role.LIGHT_GROUP
                && failure.error().contains("UnknownMemberIdException")
                && failoverJustBefore(failure.atUs()).filter(Flip::lossy).isPresent();
    }

    /** The first moment between two readings at which a failover may have dismissed their reader; otherwise the second's. */
    long firstFailoverUs(long previousUs, long atUs) {
        return timeline.flips().stream()
                .filter(flip -> flip.failover() && previousUs < flip.endUs() + DISMISSAL_US)
                .mapToLong(flip -> flip.startUs() + 1)
                .reduce(atUs, Math::min);
    }

    /** Whether a client may have waited in vain for a broker between these times. A frozen region stays in its lists. */
    boolean brokersSilent(long fromUs, long untilUs) {
        return Stream.concat(
                        timeline.faults().stream()
                                .filter(Excuses::mayHideBrokers)
                                .map(f -> new Span(f.startUs(), f.endUs())),
                        timeline.flips().stream()
                                .filter(Flip::failover)
                                .map(f -> new Span(
                                        f.startUs(), f.step() == Step.FAILOVER_SILENT ? rejoinedUs(f) : f.endUs())))
                .anyMatch(span -> span.overlaps(fromUs - BUFFERED_US, untilUs));
    }

    /** Clients cannot notice the loss of the witness alone, or of one line: the writer keeps its lease. */
    static boolean mayHideBrokers(Timeline.Fault fault) {
        return !UNNOTICED.matcher(fault.what()).lookingAt();
    }

    /** When the flip was over, and so was any fault that struck it. */
    long repairedUs(Flip flip) {
        return timeline.faults().stream()
                .filter(fault -> fault.startUs() < flip.endUs() + RECOVERY_US)
                .mapToLong(Timeline.Fault::endUs)
                .reduce(flip.endUs(), Math::max);
    }

    boolean calm(long fromUs, long untilUs) {
        return fromUs >= timeline.startUs()
                && untilUs <= timeline.endUs()
                && disturbances.stream().noneMatch(span -> span.overlaps(fromUs, untilUs));
    }

    /** Whether there was a standby all the while: after a failover there is none until it has rejoined. */
    boolean mirrored(long fromUs, long untilUs) {
        return timeline.flips().stream()
                .noneMatch(flip ->
                        flip.failover() && new Span(flip.startUs(), rejoinedUs(flip)).overlaps(fromUs, untilUs));
    }

    long calmUs() {
        long calm = timeline.endUs() - timeline.startUs();
        for (Span span : disturbances) {
            calm -= Math.max(
                    0, Math.min(span.endUs(), timeline.endUs()) - Math.max(span.startUs(), timeline.startUs()));
        }
        return calm;
    }

    Optional<Rejoin> rejoinAfter(Flip flip) {
        return timeline.rejoins().stream()
                .filter(rejoin -> rejoin.site() == flip.from() && rejoin.startUs() >= flip.endUs())
                .findFirst();
    }

    /** The cluster that was last told to write. */
    Site writerAt(long atUs) {
        return timeline.flips().stream()
                .filter(flip -> flip.startUs() <= atUs)
                .map(Flip::to)
                .reduce(Site.EAST, (first, second) -> second);
    }

    long nextFlipUs(Flip flip) {
        return timeline.flips().stream()
                .mapToLong(Flip::startUs)
                .filter(us -> us > flip.startUs())
                .min()
                .orElse(Long.MAX_VALUE);
    }

    /** The earliest time at which the cluster that this flip deposed could have been writing. */
    long reignStartUs(Flip flip) {
        return timeline.flips().stream()
                .mapToLong(Flip::startUs)
                .filter(us -> us < flip.startUs())
                .max()
                .orElse(0);
    }

    private long rejoinedUs(Flip flip) {
        return rejoinAfter(flip).map(Rejoin::endUs).orElse(Long.MAX_VALUE);
    }

    /** What happened before this time had crossed when the failover came. */
    long mirroredUntilUs(Flip flip) {
        return disturbances.stream()
                        .filter(span -> span.overlaps(flip.startUs(), flip.startUs()))
                        .mapToLong(Span::startUs)
                        .min()
                        .orElse(flip.startUs())
                - MIRRORED_US;
    }
}
