package io.twinlog.lab.drill.plan;

import java.util.Locale;

/** What a drill's link is set to lose, and whether it fails over by itself. */
public record Policy(ZeroLoss zeroLoss, Automatic automatic) {
    public enum ZeroLoss {
        OFF,
        BLOCK,
        DEGRADE;

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** As {@code --auto-failover} takes them. */
    public enum Automatic {
        OFF,
        ON,
        LOSSLESS;

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    public boolean holds() {
        return zeroLoss != ZeroLoss.OFF;
    }
}
