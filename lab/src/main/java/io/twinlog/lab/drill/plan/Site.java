package io.twinlog.lab.drill.plan;

import java.util.Locale;

/** One of the drill's two clusters. East writes first. */
public enum Site {
    EAST,
    WEST;

    public Site other() {
        return this == EAST ? WEST : EAST;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
