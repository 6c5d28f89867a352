package io.twinlog.agent.broker;

import io.twinlog.core.link.Link;
import io.twinlog.core.link.ZeroLoss;

/** What a writer's broker must hold back until the standby has it. */
public interface Protections {
    /**
     * What this broker's lease binds it to hold, which is nothing in a degraded period. It trails the link's settings by
     * a round trip. Ask at the last moment, once Kafka itself would answer. Cheap, and safe on any thread.
     */
    ZeroLoss held(Link link);

    /** Calls back when {@link #held} may have changed. The listener must not block. */
    void onChange(Runnable listener);

    /**
     * Says how long this broker's oldest wait for the standby has lasted, which may begin a degraded period. Repeat it a few
     * times a second while anything waits.
     *
     * @param what such as "orders-3"
     */
    void waited(Link link, long waitedMs, String what);
}
