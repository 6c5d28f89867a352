package io.twinlog.lab.drill.plan;

import java.util.Locale;

/** One step of a drill's scenario. */
public enum Step {
    SWITCHOVER,
    /** Kills every node of the writer, then fails over. */
    FAILOVER,
    /** Kills them, and fails over once their lease has run out, as it has for any operator. */
    FAILOVER_LATE,
    /** Kills them, and leaves the failover to the standby. */
    OUTAGE,
    /** Kills them, and each of their logs loses its own unsynced tail. */
    FAILOVER_POWER_LOSS,
    /**
     * Freezes every node of the writer, so that its sockets say nothing and new ones get no answer. Stock Java clients keep
     * their defaults, and the others get the manual's settings.
     */
    FAILOVER_SILENT,
    /** Cuts the writer off from the other sites, while clients still reach it. */
    FAILOVER_ISOLATED,
    /** Holds some standby brokers back, then kills the writer. */
    FAILOVER_LAGGING,
    /** Cuts the line until the writer has degraded, and kills it before the standby has heard of that or as it catches up. */
    FAILOVER_DEGRADED,
    /** Makes the writer elect uncleanly, and kills it before the standby has heard of that or just after. */
    FAILOVER_UNCLEAN,
    /** Brings the old writer back and makes it the standby. */
    REJOIN,
    /** Installs the standby again on empty disks, and gives it the link. Its quarantine is lost, so it comes first. */
    REBUILD_STANDBY,
    /** Puts the standby back to a backup that is some seconds old. */
    RESTORE_STANDBY,
    /** Makes the writer elect cleanly, many times over in every partition. */
    ELECTIONS,
    /** Makes the writer elect a replica that is behind. */
    UNCLEAN_ELECTION,
    /** Two of those back to back, while the standby is cut off. */
    UNCLEAN_ELECTIONS,
    /** The same loss of replicas where unclean elections are allowed, so that Kafka elects by itself. */
    UNCLEAN_ALLOWED,
    /** One fault drawn from the seed, then its repair. */
    FAULT;

    public boolean isCommand() {
        return this == SWITCHOVER || this == REJOIN || losesRegion();
    }

    public boolean losesRegion() {
        return this == OUTAGE || name().startsWith("FAILOVER");
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
