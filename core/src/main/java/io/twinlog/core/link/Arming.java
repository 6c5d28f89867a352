package io.twinlog.core.link;

/** How far the writer has come in letting the standby be promoted. A standby is only ever SOLO or ARMED. */
public enum Arming {
    /** As SOLO, and some broker may not yet know the link's topics or its witness. */
    ANNOUNCING,
    /** The standby cannot be promoted, so the writer's own controller grants the leases. */
    SOLO,
    /** The writer's controller has stopped granting, but a failover might not yet outlast its last lease. */
    ARMING,
    /** Each lease comes from the standby or the witness, so the standby may be promoted. */
    ARMED,
    /** As ARMED, until the standby confirms that it has given up that right. */
    DISARMING;

    public boolean grantsItself() {
        return this == ANNOUNCING || this == SOLO;
    }

    /** Whether the standby may believe that it can be promoted. */
    public boolean bindsWriter() {
        return this == ARMED || this == DISARMING;
    }
}
