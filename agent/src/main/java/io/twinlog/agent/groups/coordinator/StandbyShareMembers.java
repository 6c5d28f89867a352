package io.twinlog.agent.groups.coordinator;

import io.twinlog.core.link.Link;
import io.twinlog.core.producers.Recent;

/** Tells a share group that runs on the standby from one whose members have moved, and whose sessions have yet to end. */
public final class StandbyShareMembers {
    private static final int MAX_REMEMBERED = 100_000;

    /** By group, the generation in which this standby last served a member on a direct listener. */
    private final Recent<String, Integer> served = new Recent<>(MAX_REMEMBERED);

    public void heard(Link link, String group) {
        served.put(group, link.generation());
    }

    boolean areIn(Shard shard, String name) {
        var group = shard.group(name);
        return group != null
                && !group.isEmpty()
                && Integer.valueOf(shard.link().generation()).equals(served.get(name));
    }
}
