package io.twinlog.core.link;

/** What a broker does for a name, as far as one metadata image tells. Its lease stays a live check. */
public sealed interface Duty {
    Duty UNLINKED = new Unlinked();

    /** Kafka serves it alone. */
    record Unlinked() implements Duty {}

    /** Takes writes at leaders whose epochs are in the band, under a lease. */
    record Writing(Link link, int band) implements Duty {}

    /** Has stopped writing, for a switchover, for a move to another link, or for good. Its epochs are still those that clients know. */
    record Stopped() implements Duty {}

    /** Mirrors a writer whose epochs are in that band or later. Its own are above the writer's. */
    record Copying(int writersBand) implements Duty {}

    /** Will write in the band. Unless it was handed the link, the old writer may still serve readers. */
    record Promoting(int band, boolean handedOver) implements Duty {}

    static Duty of(Link link) {
        LinkState state = link.state();
        Ending ending = state.ending();
        return switch (state.phase()) {
            case WRITING -> new Writing(link, state.generation());
            case FENCED, DEPOSED -> new Stopped();
            case REJOINING, FOLLOWING -> new Copying(state.generation());
            case PROMOTING -> new Promoting(state.localBand(), ending != null && ending.isSwitchover());
        };
    }

    /** The highest of this cluster's leader epochs that a client may hear. After a higher one it would distrust the writer for good. */
    default int highestShownEpoch() {
        if (this instanceof Copying copying) {
            return EpochBands.firstEpoch(copying.writersBand());
        }
        // librdkafka checks an offset only when the leader's epoch changes, so one change is saved for the opening.
        return this instanceof Promoting promoting && !promoting.handedOver()
                ? EpochBands.firstEpoch(promoting.band()) - 1
                : Integer.MAX_VALUE;
    }
}
