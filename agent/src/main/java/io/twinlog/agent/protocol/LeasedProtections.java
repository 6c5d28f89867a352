package io.twinlog.agent.protocol;

import io.twinlog.agent.broker.Levels;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.broker.Protections;
import io.twinlog.core.call.Done;
import io.twinlog.core.flip.Driver;
import io.twinlog.core.lease.LeaseKeeper;
import io.twinlog.core.link.Link;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Joins a synchronous link's data path to this broker's leases and its driver. */
final class LeasedProtections implements Protections, Levels {
    private final Supplier<LinkView> view;
    private final LeaseKeeper leases;
    private final Driver driver;
    private final LedLogs logs;
    private final List<Runnable> listeners = new CopyOnWriteArrayList<>();

    LeasedProtections(Supplier<LinkView> view, LeaseKeeper leases, Driver driver, LedLogs logs) {
        this.view = view;
        this.leases = leases;
        this.driver = driver;
        this.logs = logs;
        leases.onPassing(() -> listeners.forEach(Runnable::run));
    }

    /** The caller's view may be from before a return that this broker has confirmed. */
    @Override
    public Holding holding(Link seen) {
        Link link = view.get().link(seen.name());
        if (link == null) {
            return Holding.NOTHING;
        }
        if (!link.phase().writerSide()) {
            // A caller that has yet to see the rejoin would otherwise release the suffix that nobody was told of.
            return seen.phase().writerSide() && seen.spec().synchronous() ? Holding.EVERYTHING : Holding.NOTHING;
        }
        if (!leases.mayPass(link)) {
            return Holding.EVERYTHING;
        }
        return link.spec().synchronous() ? Holding.UNLESS_LATE : Holding.NOTHING;
    }

    @Override
    public void late(Link link, String why) {
        if (!link.state().protection().degraded()) {
            driver.late(link, why);
        }
    }

    @Override
    public void stalled(Link link, String why) {
        if (!link.state().protection().degraded()) {
            driver.stalled(link, why);
        }
    }

    @Override
    public void onChange(Runnable listener) {
        listeners.add(listener);
    }

    @Override
    public CompletableFuture<Done> endLevel(Link link, String why) {
        return driver.endLevel(link, why);
    }

    @Override
    public CompletableFuture<Done> retractVerdict(Link link, String why) {
        return driver.retractVerdict(link, why);
    }

    @Override
    public CompletableFuture<Done> admit(Link link, Function<Link, CompletableFuture<?>> enter) {
        return driver.admit(link, enter);
    }

    @Override
    public void doubtCopies(Function<Link, Optional<String>> doubt) {
        logs.add(doubt);
    }

    @Override
    public void findShortWriter(Predicate<Link> isShort) {
        logs.findShortWriter(isShort);
    }
}
