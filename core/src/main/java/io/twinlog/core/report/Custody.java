package io.twinlog.core.report;

import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Whether one broker can show that it still has all that it wrote for one link. It is in doubt after each start, until its
 * disks and the witness have both vouched for it, or until the standby has caught up and the answer no longer matters.
 *
 * <p>A backup holds just what a broker that died at that moment would. So a running broker raises a <i>pulse</i> on its
 * disks and then tells the witness, and disks with less than the witness was told are old.
 */
public final class Custody {
    private final Store store;
    private long pulse;
    private boolean doubted;
    private boolean awaitsWitness;

    /** Both block. */
    public interface Store {
        /** Must outlast a power failure. */
        void doubt(boolean doubted);

        /** Need not: a pulse that is lost only raises a doubt. */
        void pulse(long count);
    }

    /** Why disks may lack what the broker's last run wrote to them. */
    public enum Flaw {
        /** One is new, missing, a copy, or from another run than the rest. */
        OTHER_DISKS,
        /** The broker went down with its machine, or a disk failed under it. */
        POWER
    }

    /** What each start writes to all the disks. */
    public record Run(UUID id, int disks) {
        /** Stands for that of a release which wrote none. */
        public static Run earlier(int disks) {
            return new Run(new UUID(0, 0), disks);
        }
    }

    /**
     * @param run null if no broker has run on it
     * @param copied whether its files are known to have been copied from those of a broker that was still running
     */
    public record Disk(@Nullable Run run, boolean lostPower, boolean copied) {}

    /** Null if these are the disks of the last run, as it left them. One that was added since takes nothing away. */
    public static @Nullable Flaw flawOf(List<Disk> disks) {
        if (disks.stream().anyMatch(Disk::lostPower)) {
            return Flaw.POWER;
        }
        List<Run> runs = disks.stream().map(Disk::run).filter(Objects::nonNull).toList();
        boolean whole = runs.stream().distinct().count() == 1 && runs.get(0).disks() == runs.size();
        return whole && disks.stream().noneMatch(Disk::copied) ? null : Flaw.OTHER_DISKS;
    }

    /**
     * @param pulse the lowest on the disks
     * @param restarted whether the broker may hold writes from before its start that no standby has
     * @param doubted what was stored
     */
    public Custody(Store store, long pulse, boolean restarted, boolean doubted) {
        this.store = store;
        this.pulse = pulse;
        this.doubted = doubted;
        awaitsWitness = restarted;
    }

    /**
     * Returns what to tell the witness; 0 only asks.
     *
     * @param wallMs keeps the pulses that follow a restore above those of any other backup
     */
    public synchronized long beat(long wallMs) {
        if (awaitsWitness) {
            return 0;
        }
        pulse = Math.max(pulse + 1, wallMs);
        store.pulse(pulse);
        return pulse;
    }

    /** @param highest the witness's answer; 0 if it has forgotten, which is no proof */
    public synchronized void heard(long highest) {
        if (awaitsWitness && (highest == 0 || highest > pulse)) {
            doubt();
        }
        awaitsWitness = false;
        pulse = Math.max(pulse, highest);
    }

    public synchronized void doubt() {
        if (!doubted) {
            store.doubt(true);
            doubted = true;
        }
    }

    /** The standby has all that was written before this start, or the history has the doubt. */
    public synchronized void settled() {
        if (doubted) {
            store.doubt(false);
        }
        doubted = false;
        awaitsWitness = false;
    }

    public synchronized boolean awaitsWitness() {
        return awaitsWitness && !doubted;
    }

    public synchronized boolean isProven() {
        return !doubted && !awaitsWitness;
    }
}
