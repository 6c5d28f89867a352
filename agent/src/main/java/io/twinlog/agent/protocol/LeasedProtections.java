package io.twinlog.agent.protocol;

import io.twinlog.agent.broker.Health;
import io.twinlog.agent.broker.Protections;
import io.twinlog.core.flip.Driver;
import io.twinlog.core.lease.LeaseKeeper;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.ZeroLoss;
import io.twinlog.core.status.ProtectionStatus;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** Joins the holds of a broker to its leases, its driver and its status. */
final class LeasedProtections implements Protections {
    /** A wait that is not told again for this long has ended. */
    private static final long FRESH_NANOS = TimeUnit.SECONDS.toNanos(1);

    private record Wait(long ms, long toldNanos) {
        boolean isFresh() {
            return System.nanoTime() - toldNanos < FRESH_NANOS;
        }
    }

    private final LeaseKeeper leases;
    private final Driver driver;

    /** The longest, by the link's name. */
    private final Map<String, Wait> waits = new ConcurrentHashMap<>();

    LeasedProtections(LeaseKeeper leases, Driver driver) {
        this.leases = leases;
        this.driver = driver;
    }

    @Override
    public ZeroLoss held(Link link) {
        return leases.held(link);
    }

    @Override
    public void onChange(Runnable listener) {
        leases.onChange(listener);
    }

    @Override
    public void waited(Link link, long waitedMs, String what) {
        waits.merge(
                link.name(),
                new Wait(waitedMs, System.nanoTime()),
                (last, next) -> last.isFresh() && last.ms() > next.ms() ? last : next);
        driver.waited(link, waitedMs, what);
    }

    void report(Link link, Health.Report report) {
        if (link.phase().takesWrites() && link.spec().zeroLoss().selectsAny()) {
            Wait longest = waits.get(link.name());
            report.figures().put(ProtectionStatus.WAIT, longest != null && longest.isFresh() ? longest.ms() : 0);
        }
    }
}
