package io.twinlog.lab.drill.check;

import io.twinlog.lab.drill.record.Clock;
import io.twinlog.lab.drill.record.Event.Committed;
import io.twinlog.lab.drill.record.Event.Ended;
import io.twinlog.lab.drill.record.Event.Read;
import io.twinlog.lab.drill.record.Event.Sent;
import io.twinlog.lab.drill.record.Timeline;
import io.twinlog.lab.drill.record.Timeline.Fault;
import io.twinlog.lab.drill.record.Timeline.Flip;
import io.twinlog.lab.drill.record.Timeline.Tear;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;

/**
 * What the writer's own unclean elections excuse in one partition. Each allowance is limited to the offsets and the
 * transactions that the replicas' disks showed to be at stake. Where nobody saw the disks, only its time limits it.
 */
final class Tears {
    private static final Tear UNSEEN = new Tear(0, Long.MAX_VALUE, Set.of());

    /** @param overUs the end of this election, or of the next if that followed at once, with the standby still cut off */
    private record Election(Fault fault, Tear tear, long overUs) {
        /** A retry that Kafka only knows to be old is acknowledged without an offset. */
        boolean discarded(Sent sent) {
            return (sent.offset() < 0 || tear.contains(sent.offset()))
                    && sent.doneUs() > fault.startUs()
                    && sent.doneUs() < fault.electedUs();
        }

        boolean inFlight(Sent sent) {
            return sent.sentUs() < fault.electedUs() && sent.doneUs() > fault.startUs();
        }

        /** Whether this record shows that the new history was still being filled below the position after that time. */
        boolean refilled(Sent sent, long position, long atUs) {
            return tear != UNSEEN
                    && sent.acknowledged()
                    && tear.contains(sent.offset())
                    && sent.offset() < position
                    && sent.doneUs() > atUs
                    && atUs > fault.startUs();
        }

        /** Whether a client could still have been acting on the discarded history. */
        boolean felt(long atUs) {
            return atUs > fault.startUs() && atUs < overUs + Excuses.BUFFERED_US;
        }
    }

    private final List<Election> elections = new ArrayList<>();
    private final boolean compacted;

    Tears(Timeline timeline, int partition, boolean compacted) {
        this.compacted = compacted;
        for (Fault fault : timeline.faults()) {
            Tear tear = fault.tears() == null ? UNSEEN : fault.tears().get(partition);
            if (fault.unclean() && tear != null) {
                long overUs = timeline.faults().stream()
                        .filter(next -> next.unclean() && next.startUs() < fault.endUs() + Clock.SECOND_US)
                        .mapToLong(Fault::endUs)
                        .max()
                        .orElseThrow();
                elections.add(new Election(fault, tear, overUs));
            }
        }
    }

    /** Whether the record was acknowledged in a history that was then discarded. */
    boolean discarded(Sent sent) {
        return any(e -> e.discarded(sent));
    }

    /** Whether the record was written over a discarded history, which a copy with this end may still have held instead. */
    boolean replaces(Sent sent, long copyEnd) {
        return any(e -> e.tear != UNSEEN
                && e.tear.contains(sent.offset())
                && e.tear.contains(copyEnd - 1)
                && sent.doneUs() > e.fault.electedUs());
    }

    /** Whether a reader may have been given this from a history that was discarded. */
    boolean discarded(Read read) {
        return any(e -> e.tear.contains(read.offset()) && e.felt(read.atUs()));
    }

    /** Whether an election before this time may have discarded what was read. */
    boolean overwritten(Read read, long untilUs) {
        return any(e -> e.tear.contains(read.offset())
                && e.fault.electedUs() < untilUs
                && read.atUs() < e.fault.electedUs() + Excuses.BUFFERED_US);
    }

    /** Whether an election may have brought back or discarded an unanswered attempt at this record, at this offset. */
    boolean attempted(Sent sent, long offset) {
        return any(e -> e.inFlight(sent) && e.tear.contains(offset));
    }

    /** Whether the record may have been sent again after readers had seen an attempt that was discarded. */
    boolean resent(Sent sent, long offset) {
        return any(e -> e.inFlight(sent) && offset >= e.tear.start());
    }

    /** Whether a group that had read further in a discarded history may have passed over this offset of the new one. */
    boolean reused(long offset) {
        return any(e -> e.tear != UNSEEN && e.tear.contains(offset));
    }

    /** The same for a record of the new history whose time is known, which also serves where the disks were not seen. */
    boolean reused(Sent sent, long offset) {
        return reused(offset) || any(e -> e.tear == UNSEEN && e.felt(sent.doneUs()));
    }

    /** Whether an earlier election used the offset twice at which a reader began again. */
    boolean rewound(Read read) {
        return any(e -> e.tear.contains(read.offset())
                && read.atUs() > e.fault.startUs()
                && (e.tear != UNSEEN || e.felt(read.atUs())));
    }

    /** Whether a position that counted discarded records may still have lain beyond the log's end at this time. */
    boolean beyond(long position, long atUs, Collection<Sent> sends) {
        return any(e -> e.tear.contains(position - 1)
                && (e.felt(atUs) || sends.stream().anyMatch(sent -> e.refilled(sent, position, atUs))));
    }

    /** Whether a group that had committed in a discarded history had to go back to this record. */
    boolean undone(Committed commit, Read read) {
        return any(e ->
                e.tear.contains(commit.offset() - 1) && e.felt(commit.sentUs()) && read.offset() >= e.tear.start());
    }

    /**
     * Whether the transaction lost a record or its marker here. Compaction may have removed the record by which a marker is
     * known, so there the time counts too. Markers are written after the producer has its answer.
     */
    boolean torn(Ended end) {
        return any(e -> e.tear.transactions().contains(end.transaction())
                || ((compacted || e.tear == UNSEEN)
                        && end.beganUs() < e.fault.electedUs()
                        && end.doneUs() + Clock.SECOND_US > e.fault.startUs()));
    }

    /** The lowest offset that elections between these times discarded. */
    OptionalLong lowest(long fromUs, long untilUs) {
        return elections.stream()
                .filter(e -> e.fault.electedUs() > fromUs && e.fault.electedUs() < untilUs)
                .mapToLong(e -> e.tear.start())
                .min();
    }

    /**
     * Where the two clusters' logs parted, if the standby never heard of an election shortly before this failover. It had
     * heard if it kept anything below the cut that was written since.
     */
    OptionalLong unheard(long sinceUs, Flip flip, Predicate<Long> keptNothingSentAfter) {
        return elections.stream()
                .filter(e -> e.fault.endUs() > sinceUs
                        && e.fault.electedUs() < flip.startUs()
                        && keptNothingSentAfter.test(e.fault.electedUs()))
                .mapToLong(e -> e.tear.start())
                .min();
    }

    boolean unseen() {
        return any(e -> e.tear == UNSEEN);
    }

    private boolean any(Predicate<Election> test) {
        return !elections.isEmpty() && elections.stream().anyMatch(test);
    }
}
