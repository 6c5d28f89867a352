package io.twinlog.agent.receipts;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Component;
import io.twinlog.agent.broker.Health;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.call.Ticker;
import io.twinlog.agent.log.Internals;
import io.twinlog.agent.log.Leader;
import io.twinlog.agent.mirror.Mirror;
import io.twinlog.agent.mirror.copy.Copy;
import io.twinlog.agent.mirror.copy.LinkMirror;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Loop;
import io.twinlog.core.call.ProtocolVersion;
import io.twinlog.core.gray.Bypasses;
import io.twinlog.core.gray.Intake;
import io.twinlog.core.gray.Paces;
import io.twinlog.core.gray.ReportPaces;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Protection.Stage;
import java.time.Duration;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.apache.kafka.image.MetadataDelta;
import org.jspecify.annotations.Nullable;

/** Runs {@link Paces} in a broker: on the standby of a synchronous link, and after a flip for as long as somebody is bypassed. */
public final class PaceWatch implements Component {
    private static final Duration IDLE_LOOK = ReportPaces.EVERY;

    private final Broker broker;
    private final Mirror mirror;
    private final Predicate<Link> owesSyncs;
    private final BooleanSupplier wanted;
    private final Loop loop;
    private final Ticker ticker;
    private final Map<UUID, Watch> watches = new HashMap<>();
    private volatile LinkView applied;

    /**
     * @param owesSyncs see {@link ReportPaces#unsynced}
     * @param wanted whether the operator lets the link go round slow brokers
     */
    public PaceWatch(Broker broker, Mirror mirror, Predicate<Link> owesSyncs, BooleanSupplier wanted, Loop loop) {
        this.broker = broker;
        this.mirror = mirror;
        this.owesSyncs = owesSyncs;
        this.wanted = wanted;
        this.loop = loop;
        applied = broker.view();
        ticker = new Ticker(loop, Paces.LOOK, IDLE_LOOK, this::look);
        broker.health().register(this::warn);
    }

    @Override
    public void start() {
        ticker.wake();
    }

    @Override
    public void afterMetadata(LinkView previous, LinkView view, MetadataDelta delta) {
        applied = view;
    }

    @Override
    public void stop() {
        ticker.stop();
    }

    private void warn(Link link, Health.Report report) {
        if (broker.isDriver()) {
            Bypasses.of(broker, link)
                    .brokers()
                    .forEach(bypass -> report.problems().add(bypass.problem()));
        }
    }

    private boolean look() {
        List<Link> links = broker.links().stream().filter(this::isWatched).toList();
        watches.keySet().retainAll(links.stream().map(link -> link.spec().id()).toList());
        boolean busy = false;
        for (Link link : links) {
            busy |= watches.computeIfAbsent(link.spec().id(), id -> new Watch()).look(link);
        }
        return busy;
    }

    private boolean isWatched(Link link) {
        return !Bypasses.of(broker, link).brokers().isEmpty()
                || (Bypasses.mayMove(link) && broker.protocolWith(link) >= ProtocolVersion.SEVENTH);
    }

    private final class Watch {
        private final Paces paces = new Paces();
        private final Intake intake = new Intake();
        private Map<Leader, Paces.Log> logs = Map.of();
        private @Nullable LinkView listedIn;
        private Map<Copy, Long> sourceEnds = Map.of();
        private long reportedNanos = loop.nanos();

        /** Returns whether any log moves. */
        boolean look(Link link) {
            list(link);
            Bypasses bypasses = Bypasses.of(broker, link);
            Set<Integer> live = broker.liveBrokers();
            boolean degraded = link.state().protection().degraded();
            boolean busy = false;
            for (Map.Entry<Leader, Paces.Log> each : logs.entrySet()) {
                busy |= each.getValue()
                        .followed(ends(each.getKey(), bypasses, live), id -> degraded && !bypasses.has(id));
            }
            // Otherwise a copy may trail because it has yet to catch up.
            if (link.state().protection().stage() == Stage.LEVEL) {
                busy |= lookAtCopies(link);
            }
            paces.endLook(bypasses);
            if (loop.nanos() - reportedNanos >= ReportPaces.EVERY.toNanos()) {
                report(link, bypasses);
            }
            return busy;
        }

        private void list(Link link) {
            LinkView now = applied;
            if (listedIn == null
                    || listedIn.image().topics() != now.image().topics()
                    || !listedIn.links().equals(now.links())) {
                listedIn = now;
                Map<Leader, Paces.Log> before = logs;
                logs = new HashMap<>();
                Leader.of(broker, view -> LinkMirror.topicsAndShadows(view, link))
                        .forEach(leader -> logs.put(leader, before.getOrDefault(leader, paces.newLog())));
            }
        }

        private Map<Integer, Long> ends(Leader leader, Bypasses bypasses, Set<Integer> live) {
            Set<Integer> inSync = leader.partition().partitionState().isr();
            Map<Integer, Long> ends = new HashMap<>();
            Internals.followers(leader.partition()).forEach((id, follower) -> {
                long end = follower.stateSnapshot().logEndOffset();
                if (end >= 0 && (inSync.contains(id) || (bypasses.has(id) && live.contains(id)))) {
                    ends.put(id, end);
                }
            });
            return ends;
        }

        private boolean lookAtCopies(Link link) {
            Map<Copy, Long> before = sourceEnds;
            sourceEnds = new IdentityHashMap<>();
            boolean busy = false;
            for (Copy copy : mirror.copies(link)) {
                long end = copy.sourceEnd();
                sourceEnds.put(copy, end);
                boolean grew = end != before.getOrDefault(copy, end);
                Duration trails = copy.trails(loop.nanos()).orElse(null);
                busy |= trails != null && paces.led(trails, grew);
            }
            return busy;
        }

        private void report(Link link, Bypasses bypasses) {
            reportedNanos = loop.nanos();
            Map<Integer, Boolean> followers = paces.slowFollowers();
            ReportPaces.Leading leading = paces.leading(intake.bytesPerSecond(mirror.arrivedBytes(link), reportedNanos))
                    .orElse(null);
            boolean knows = !bypasses.brokers().isEmpty();
            if (knows || leading != null || !followers.isEmpty()) {
                boolean unsynced = bypasses.has(broker.brokerId()) && owesSyncs.test(link);
                ReportPaces call = new ReportPaces(
                        link.at(), broker.brokerId(), followers, leading, knows, unsynced, !wanted.getAsBoolean());
                broker.network().call(Address.CONTROLLER, call, ReportPaces.EVERY);
            }
        }
    }
}
