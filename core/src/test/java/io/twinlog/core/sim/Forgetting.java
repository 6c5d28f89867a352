package io.twinlog.core.sim;

import io.twinlog.core.link.Link;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Whole clusters that lose their state, or return to any earlier state of their link. */
final class Forgetting {
    /** No region is put back faster than a lease runs out. */
    private static final long SHORTEST_OUTAGE_MILLIS = 4200;

    private final World world;
    private final Map<SimCluster, List<Image>> backups = new HashMap<>();

    Forgetting(World world) {
        this.world = world;
    }

    /** Backups from before the link, or from before it moved to another witness, are beyond the promise. */
    void stored(SimCluster cluster, Image before, Image after) {
        Link was = before.link();
        Link now = after.link();
        if (now == null
                || (was != null && !was.spec().witness().equals(now.spec().witness()))) {
            backups.clear();
        }
        Link peer = cluster.peer().link();
        if (now != null
                && peer != null
                && peer.spec().witness().equals(now.spec().witness())) {
            backupsOf(cluster).add(after);
            world.pulses.backedUp(cluster, after);
        }
    }

    private boolean mayStrike() {
        Link east = world.east.link();
        Link west = world.west.link();
        return east != null
                && west != null
                && east.spec().id().equals(west.spec().id())
                && world.clock.millis() + SHORTEST_OUTAGE_MILLIS <= World.STORM_MILLIS;
    }

    void strike() {
        if (!mayStrike()) {
            return;
        }
        SimCluster cluster = world.anyCluster();
        int kind = world.random.nextInt(10);
        if (kind >= 8) {
            flipUnseen(cluster.link().state().inOffice() ? cluster : cluster.peer());
        } else if (kind < 2) {
            rebuild(cluster, kind == 0);
        } else {
            restoreAny(cluster);
        }
        if (kind == 7) {
            restoreAny(cluster.peer());
        }
    }

    /** The witness misses a switchover, and hears from the restored old writer before it hears from the new one. */
    private void flipUnseen(SimCluster writer) {
        String witness = writer.link().spec().witness();
        world.note(() -> "both regions lose " + witness);
        world.network.cut(writer.id, witness, 6000);
        world.network.cut(writer.peer().id, witness, 7000 + world.random.nextInt(12_000));
        world.operator.switchover(writer.peer());
        world.clock.after(1500, () -> {
            if (mayStrike()) {
                restoreAny(writer);
            }
        });
    }

    void rebuild(SimCluster cluster, boolean newId) {
        world.note(() -> cluster.id + " is installed again" + (newId ? " under a new ID" : ""));
        world.namesakes.setAside(cluster);
        if (newId) {
            cluster.clusterId += "'";
            backups.clear();
        }
        boolean open = world.weakened(Weakening.NEW_CLUSTER_IS_OPEN);
        restore(cluster, new Image(0, List.of(), Map.of(), SimCluster.BROKER_IDS, open));
    }

    private void restoreAny(SimCluster cluster) {
        List<Image> earlier = backupsOf(cluster);
        if (!earlier.isEmpty()) {
            int index = world.random.nextInt(earlier.size());
            earlier.subList(index + 1, earlier.size()).clear();
            restore(cluster, earlier.get(index));
        }
    }

    void restore(SimCluster cluster, Image backup) {
        world.note(() -> cluster.id + " returns to "
                + (backup.link() == null ? "nothing" : backup.link().state()));
        world.namesakes.restoring(cluster, backup);
        world.faults.kill(cluster);
        cluster.returnTo(backup);
        world.promises.forgot(cluster);
        world.stamps.restored(cluster);
        world.permissions.restored(cluster);
        world.pulses.restored(cluster, backup);
        cluster.restoredAt = world.clock.millis() + SHORTEST_OUTAGE_MILLIS;
        world.clock.after(SHORTEST_OUTAGE_MILLIS + (world.calm ? 0 : world.random.nextInt(6000)), () -> {
            if (!world.calm && world.random.nextBoolean()) {
                world.faults.cutRegionsApart();
            }
            world.faults.revive(cluster);
        });
    }

    private List<Image> backupsOf(SimCluster cluster) {
        return backups.computeIfAbsent(cluster, none -> new ArrayList<>());
    }
}
