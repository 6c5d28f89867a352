package io.twinlog.agent.broker;

/** What this broker's disks show of how its last run ended. */
public interface LastRun {
    /**
     * Whether its logs may lack what they had then: the machine went down with it, or a disk failed, is new or is an old image. Later
     * starts say so too, until {@link #doubtNoted}.
     */
    boolean mayHaveLostTails();

    /** Whether every disk says that the broker stopped cleanly, as an image of a stopped broker does too. */
    boolean stoppedCleanly();

    /** The metadata log has that doubt now, for every log that it concerns. Blocks, the first time. */
    void doubtNoted();

    /** Whether its files are copies, as a backup's are. Later starts say so too, until {@link #linksConfirmed}. */
    boolean mayBeBackup();

    /** The cluster's links have the topics that the other cluster's have. Blocks, the first time. */
    void linksConfirmed();
}
