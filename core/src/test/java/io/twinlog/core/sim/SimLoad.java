package io.twinlog.core.sim;

import io.twinlog.core.beat.Backlog;
import io.twinlog.core.call.Done;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Position;
import io.twinlog.core.link.Positions;
import io.twinlog.core.receipts.DrainLogs;
import java.util.Map;

/** One partition's producers, who write a record each millisecond unless they are slowed, and a mirror with a limit. */
final class SimLoad {
    double copiedPerMs = 10;
    long slowedUntil;
    long heldUntil;

    private final World world;
    private long millis;
    private double written;
    private double copied;

    SimLoad(World world) {
        this.world = world;
    }

    void fallBehind(long records, double perMs) {
        advance();
        written += records;
        copiedPerMs = perMs;
    }

    long lacked() {
        advance();
        return (long) (written - copied);
    }

    Done slow(long forMs) {
        advance();
        slowedUntil = millis + forMs;
        return Done.DONE;
    }

    DrainLogs.Left drain() {
        advance();
        heldUntil = millis + 3000;
        return new DrainLogs.Left(lacked());
    }

    Backlog backlog() {
        if (!world.calm && lacked() == 0 && world.random.nextInt(50) == 0) {
            fallBehind(5000, 1.5);
        }
        return new Backlog(lacked(), at(written), at(copied));
    }

    private void advance() {
        long now = world.clock.millis();
        long slowed = Math.max(0, Math.min(now, slowedUntil) - millis);
        long held = Math.max(0, Math.min(now, heldUntil) - millis);
        written += now - millis - held - Math.max(0, slowed - held) / 2.0;
        copied = Math.min(written, copied + copiedPerMs * (now - millis));
        millis = now;
    }

    private static Positions at(double offset) {
        return new Positions(Map.of(new PartitionId(SimBroker.TOPIC.id(), 0), new Position((long) offset, -1)));
    }
}
