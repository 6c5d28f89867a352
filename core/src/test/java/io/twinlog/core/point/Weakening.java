package io.twinlog.core.point;

/** A rule that the simulated brokers break, to show that the simulation would notice. */
enum Weakening {
    NONE,
    /** Every marker that has arrived is kept. */
    NO_POINT,
    /** Coordinators hold nothing. */
    NO_HOLD,
    /** Coordinators do not wait for the commits in flight. */
    NO_DRAIN,
    /** Coordinators stop waiting for a commit that is stuck, without saying so. */
    STUCK_COMMIT_UNNAMED,
    /** The offsets and the outcome of a commit that is held back follow their log's mark. */
    LANES_IGNORED,
    /** Coordinators say that their hold lasted even if it ran out. */
    HOLD_UNCONFIRMED,
    /** A commit that a new coordinator finds half written is held like a new one. */
    RESUMED_COMMIT_HELD,
    /** A new leader marks its high watermark before that has caught up. */
    LAGGING_HIGH_WATERMARK,
    /** Leaders' epochs are not checked after the round. */
    DEPOSED_LEADER,
    /** Coordinators' epochs are not checked after the round. */
    DEPOSED_COORDINATOR,
    /** A marker is covered by its offset alone, and the writer elects uncleanly. */
    COVER_BY_OFFSET,
    /** A standby partition loses its tail after the point became usable. */
    STANDBY_UNCLEAN,
    /** What transactions read is not waited for. */
    INPUTS_IGNORED,
    /** The same, when the standby finds a point by itself. */
    FINDER_IGNORES_INPUTS,
    /** Leaders tell a round no epoch for what was read, and the input's elects uncleanly. */
    INPUT_BY_OFFSET,
    /** The same of beats, when the standby finds a point by itself. */
    FINDER_INPUT_BY_OFFSET,
    /** A marker that ends no data is counted like any other. */
    REPEATED_MARKER_COUNTED,
    /** The standby counts markers on past an election, and the writer elects uncleanly. */
    ELECTIONS_CROSSED,
    /** Readers of the standby are not held. */
    READERS_NOT_HELD
}
