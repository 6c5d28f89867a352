package io.twinlog.lab.drill.plan;

import java.util.Locale;

/** What a drill's faults can be. The manual's page on drills describes each. */
public enum FaultKind {
    KILL_BROKER,
    PAUSE_BROKER,
    WIPE_BROKER,
    FILL_BROKER,
    OLD_DISK,
    ISOLATE_BROKER,
    KILL_CONTROLLER,
    PAUSE_CONTROLLER,
    WIPE_CONTROLLER,
    FILL_CONTROLLER,
    PAUSE_WITNESS,
    WIPE_WITNESS,
    RESTART_REGION,
    PAUSE_REGION,
    ISOLATE_REGION,
    CUT_LINE,
    SLOW_LINE,
    FLAP_LINE,
    JUMP_CLOCK,
    POWER_LOSS_BROKER,
    STUTTER_BROKER,
    STALL_CONNECTIONS;

    /** Kafka itself survives these only while every other replica is in sync. */
    public boolean losesData() {
        return this == WIPE_BROKER || this == OLD_DISK || this == POWER_LOSS_BROKER;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
