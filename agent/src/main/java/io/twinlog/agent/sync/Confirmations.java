package io.twinlog.agent.sync;

import io.twinlog.agent.broker.Protections;
import io.twinlog.agent.broker.Protections.Holding;
import io.twinlog.core.Futures;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Loop;
import io.twinlog.core.call.Network;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Phase;
import io.twinlog.core.link.Position;
import io.twinlog.core.link.Positions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** On a synchronous link's writer: waits until the standby has stored a change, or the link may do without that. */
final class Confirmations {
    /** Far longer than for a record, since thousands of new partitions take the standby a while. */
    static final Duration PATIENCE = Duration.ofSeconds(10);

    /** No client's default waits longer. */
    static final Duration LIMIT = Duration.ofSeconds(60);

    /** Most starts move sooner by themselves, and then cost the standby no change of its metadata. */
    private static final Duration START_PATIENCE = Duration.ofSeconds(3);

    private static final Duration PAUSE = Duration.ofMillis(50);

    enum Outcome {
        STANDS,
        /** The link has failed over, perhaps without the change. */
        DEPOSED,
        UNKNOWN
    }

    private final Function<String, @Nullable Link> links;
    private final Protections protections;
    private final Network network;
    private final Loop loop;
    private final BooleanSupplier excused;
    private final Predicate<Link> inDoubt;
    private final List<Wait> waits = new ArrayList<>();

    /** The links with a call under way. One call speaks for all the changes that were made before it. */
    private final Set<UUID> asking = new HashSet<>();

    private boolean scheduled;

    private static final class Wait {
        final Link link;
        /** None for a change of the metadata. */
        final Map<PartitionId, Long> starts;

        final CompletableFuture<Outcome> outcome = new CompletableFuture<>();
        final Duration startPatience;
        final long beganNanos;
        long heardNanos;

        Wait(Link link, Map<PartitionId, Long> starts, Duration startPatience, long nowNanos) {
            this.startPatience = startPatience;
            this.link = link;
            this.starts = starts;
            beganNanos = nowNanos;
            heardNanos = nowNanos;
        }
    }

    /**
     * @param links by name, as they are now
     * @param excused whether the standby's time has yet to begin
     * @param inDoubt whether this cluster may lack what the standby holds. The failover that keeps it must stay lossless
     */
    Confirmations(
            Function<String, @Nullable Link> links,
            Protections protections,
            Network network,
            Loop loop,
            BooleanSupplier excused,
            Predicate<Link> inDoubt) {
        this.inDoubt = inDoubt;
        this.links = links;
        this.protections = protections;
        this.network = network;
        this.loop = loop;
        this.excused = excused;
    }

    /** Also on a deposed writer, whose answer may be for a change that it made just before. */
    boolean areNeeded(Link link) {
        return link.spec().synchronous()
                && link.phase().writerSide()
                && protections.holding(link) == Holding.EVERYTHING;
    }

    /** For all that the controller has committed of the link's topics, settings and permissions. */
    CompletableFuture<Outcome> metadata(Link link) {
        return starts(link, Map.of());
    }

    /** Blocks for the same, if the link needs it. Returns whether it stands. */
    boolean await(Link link) {
        return !areNeeded(link) || Futures.await(metadata(link)) == Outcome.STANDS;
    }

    CompletableFuture<Outcome> starts(Link link, Map<PartitionId, Long> starts) {
        return begin(new Wait(link, starts, START_PATIENCE, loop.nanos()));
    }

    /** For starts that this cluster has yet to take. */
    CompletableFuture<Outcome> storedStarts(Link link, Map<PartitionId, Long> starts) {
        return begin(new Wait(link, starts, Duration.ZERO, loop.nanos()));
    }

    private CompletableFuture<Outcome> begin(Wait wait) {
        loop.execute(() -> {
            waits.add(wait);
            review();
        });
        return wait.outcome;
    }

    private void review() {
        waits.removeIf(this::ends);
        waits.stream().map(wait -> wait.link).toList().forEach(this::ask);
        if (!waits.isEmpty() && !scheduled) {
            scheduled = true;
            loop.schedule(PAUSE, () -> {
                scheduled = false;
                review();
            });
        }
    }

    private boolean ends(Wait wait) {
        Link now = links.apply(wait.link.name());
        if (now == null || !now.spec().id().equals(wait.link.spec().id())) {
            wait.outcome.complete(Outcome.STANDS);
        } else if (now.phase() == Phase.DEPOSED
                || (wait.startPatience.isZero() && !now.phase().takesWrites())) {
            wait.outcome.complete(Outcome.DEPOSED);
        } else if (now.state().inOffice() && now.generation() == wait.link.generation()) {
            // A standby copies the metadata afresh before it is level again.
            if (protections.holding(now) != Holding.EVERYTHING) {
                wait.outcome.complete(Outcome.STANDS);
            } else if (excused.getAsBoolean() || inDoubt.test(now)) {
                wait.heardNanos = loop.nanos();
            } else if (loop.nanos() - wait.heardNanos > PATIENCE.toNanos()
                    && now.spec().failover().degrades()) {
                protections.late(now, "a change of topics or permissions waited too long for the standby");
            }
        }
        if (loop.nanos() - wait.beganNanos > LIMIT.toNanos()) {
            wait.outcome.complete(Outcome.UNKNOWN);
        }
        return wait.outcome.isDone();
    }

    private void ask(Link link) {
        UUID id = link.spec().id();
        if (!asking.add(id)) {
            return;
        }
        List<Wait> asked = waits.stream()
                .filter(wait -> wait.link.spec().id().equals(id) && wait.link.generation() == link.generation())
                .toList();
        var call = new StoredChanges.ConfirmChanges(
                link.name(),
                id,
                link.generation(),
                asked.stream().anyMatch(wait -> wait.starts.isEmpty()),
                asked.stream()
                        .flatMap(wait -> wait.starts.keySet().stream())
                        .distinct()
                        .toList(),
                overdueStarts(asked));
        network.call(Address.peer(link.spec()), call, PATIENCE)
                .whenCompleteAsync(
                        (stored, failure) -> {
                            asking.remove(id);
                            if (failure == null) {
                                asked.forEach(wait -> hear(wait, stored));
                            }
                        },
                        loop);
    }

    private Positions overdueStarts(List<Wait> asked) {
        Map<PartitionId, Position> starts = new HashMap<>();
        asked.stream()
                .filter(wait -> loop.nanos() - wait.beganNanos >= wait.startPatience.toNanos())
                .forEach(wait -> wait.starts.forEach((log, start) -> starts.merge(
                        log,
                        new Position(start, -1),
                        BinaryOperator.maxBy(Comparator.comparingLong(Position::offset)))));
        return new Positions(starts);
    }

    /** A standby that answers is not late, even if a start has yet to move there. */
    private void hear(Wait wait, StoredChanges.Stored stored) {
        wait.heardNanos = loop.nanos();
        if (!stored.writerIsRestored()
                && wait.starts.entrySet().stream().allMatch(start -> {
                    Position theirs = stored.starts().get(start.getKey());
                    return theirs != null && theirs.offset() >= start.getValue();
                })) {
            wait.outcome.complete(Outcome.STANDS);
        }
    }
}
