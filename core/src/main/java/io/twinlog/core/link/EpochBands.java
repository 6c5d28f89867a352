package io.twinlog.core.link;

/** Generation g writes only leader epochs of band g, so that no epoch means two things. */
public final class EpochBands {
    public static final int WIDTH = 1 << 20;

    /** Shadows lead in the last band, above any epoch that their source can have. */
    public static final int SHADOW_BAND = Integer.MAX_VALUE / WIDTH;

    /** The standby of the last generation needs the band after it, below the shadows'. */
    public static final int LAST_GENERATION = SHADOW_BAND - 2;

    /** No switchover passes this one, so that those after it are left for failovers. */
    public static final int LAST_PLANNED_GENERATION = LAST_GENERATION - 45;

    /** At one flip a day, this is more than a year's notice. */
    public static final int FIRST_WARNED_GENERATION = LAST_PLANNED_GENERATION - 400;

    private EpochBands() {}

    public static int firstEpoch(int band) {
        return Math.multiplyExact(band, WIDTH);
    }

    /** The band of a leader epoch; -1 for no epoch. */
    public static int bandOf(int leaderEpoch) {
        return Math.floorDiv(leaderEpoch, WIDTH);
    }
}
