package io.twinlog.core.producers;

/**
 * What is known of a producer that may have been inside a transaction at a cut.
 *
 * @param liveFrom the lowest producer epoch that the live instance can hold; -1 for the previous ID's last epoch
 * @param committed whether the transaction of that epoch committed and survived
 * @param anyProducer whether the live instance may hold a producer ID that was lost at the cut
 * @param doubtful whether that transaction committed, but it is not known if it survived
 * @param resumable whether no cut has lost anything of that epoch or used the next, so that an abort is all that it owes
 */
public record Interruption(
        short liveFrom, boolean committed, boolean anyProducer, boolean doubtful, boolean resumable) {
    public Interruption(short liveFrom, boolean committed, boolean anyProducer, boolean doubtful) {
        this(liveFrom, committed, anyProducer, doubtful, false);
    }

    public Interruption(short liveFrom, boolean committed, boolean anyProducer) {
        this(liveFrom, committed, anyProducer, false);
    }
}
