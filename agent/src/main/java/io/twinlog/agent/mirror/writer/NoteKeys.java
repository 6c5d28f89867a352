package io.twinlog.agent.mirror.writer;

/** How the names begin of the standby's notes on its writer's history, which an accepted restore outdates. */
public final class NoteKeys {
    public static final String LOST_MARKS = "lost-marks.";
    public static final String DROPPED = "dropped.";

    /** The folded ones, which stay for good. The first is stored even if it is empty. */
    public static final String DROPPED_PAST = DROPPED + "past.";

    private NoteKeys() {}
}
