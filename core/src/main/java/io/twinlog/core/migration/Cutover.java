package io.twinlog.core.migration;

import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.Refusal;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Positions;
import io.twinlog.core.migration.Migration.Order;
import io.twinlog.core.migration.Migration.Step;
import io.twinlog.core.sync.Names;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Carries out the stored order of a migration. Each step may be repeated, and ends by storing the next, so any broker can
 * go on where another died. For one thread.
 *
 * <p>The clusters' methods block. A {@link NoAnswer} from one means "not yet", and a {@link Refusal} gives the cut-over up.
 */
public final class Cutover {
    private final Source source;
    private final Destination destination;
    private final LongSupplier nanos;
    private final LongSupplier wallMillis;

    /** When this driver took up the part before the fence, or that behind it. */
    private long sinceNanos;

    private Migration.@Nullable Version followed;
    private @Nullable Imposed unconfirmed;

    /** The state up to which this driver alone has fenced the source, with an answer to each request. */
    private Migration.@Nullable Version answered;

    private boolean marked;

    public interface Source {
        /** Finds out how the source can be fenced. It stops nobody. */
        FencePlan plan(Migration migration);

        void impose(Migration migration, @Nullable FencePlan fence, FencePlan.Level level);

        /** Returns if each of its brokers shows the fence that the step calls for. */
        void prove(Migration migration);

        /** The opened topics that it still has, without all of their fence. */
        Set<String> unfenced(Migration migration);

        /** Whether any part of a lifted fence is in force again, and no later cut-over is known to have opened. */
        boolean hasReturned(FencePlan lifted);

        /** Lifts just those parts. */
        void liftAgain(FencePlan lifted);

        /** Leaves a mark there that the topics have opened here. It lasts until the next {@link #plan}. */
        void markOpened(Migration migration);

        /** If so in any step but the last, this cluster is a backup from before its cut-over, whose fence must stay. */
        boolean showsOpened(Migration migration);

        /**
         * By transactional ID, the undecided transactions in the topics; empty only if every marker has landed.
         *
         * @param before the logs as they were just before
         */
        Map<String, Migration.Undecided> openTransactions(Migration migration, Map<PartitionId, SourceRange> before);

        /** Whether each has committed. Those that have not ended are left out. */
        Map<String, Boolean> outcomes(Map<String, Migration.Undecided> transactions);

        /** The IDs of lasting transactions outside the topics, one of which keeps an offset for them from being final. */
        Set<String> offsetHolders(Migration migration);

        void abort(Set<String> transactionalIds);

        /** By local topic ID. */
        Map<PartitionId, SourceRange> ranges(Migration migration);
    }

    public interface Destination {
        /** What the active controller has. */
        @Nullable
        Migration stored();

        /** A compare-and-set. */
        void store(Migration current, Migration next);

        /** Returns the same state once topics, settings and ACLs are copied, or else the one that it has stored for them. */
        Migration prepare(Migration migration);

        /**
         * Waits briefly for the copies' in-sync replicas.
         *
         * @param exactly whether they must also hold no more, and no open transaction
         */
        void reach(Migration migration, Map<PartitionId, SourceRange> ranges, boolean exactly);

        /**
         * @param last whether they must be final, with no transaction about to change one
         * @return a digest of each group's
         */
        Map<String, Integer> takeOffsets(Migration migration, boolean last);

        /** Gives the topics, and the groups whose offsets are here, the access that they have on the source but for its fence. */
        void takeAccess(Migration migration);

        /** Fences its own idle transactional producers whose IDs the copies know as the source's. */
        void fenceClashingProducers(Migration migration);

        /** Puts the copies and the offsets on the replicas' disks. */
        void sync(Migration migration);
    }

    /** A change of the source, made for a state that another driver may have left by then. */
    private record Imposed(Migration.Version at, @Nullable FencePlan fence) {}

    public Cutover(Source source, Destination destination, LongSupplier nanos, LongSupplier wallMillis) {
        this.source = source;
        this.destination = destination;
        this.nanos = nanos;
        this.wallMillis = wallMillis;
    }

    /** Takes one step of an order that is under way, or throws what holds it up. */
    public void advance(Migration now) {
        if (!now.at().equals(followed)) {
            followed = now.at();
            sinceNanos = nanos.getAsLong();
        }
        Migration next;
        try {
            if (now.step() == Step.PREPARING || now.step() == Step.ABORTING) {
                keepLifted(now);
            }
            Migration prepared = now.step() == Step.PREPARING ? destination.prepare(now) : now;
            if (prepared.version() != now.version()) {
                followed = prepared.at();
                return;
            }
            next = step(now);
        } catch (RuntimeException obstacle) {
            // Also a failure that nobody foresaw must not keep the source fenced beyond the timeout.
            next = giveUp(now, obstacle);
        }
        destination.store(now, next);
        answered = next.step() == Step.FENCING || now.at().equals(answered) ? next.at() : null;
        unconfirmed = null;
        followed = next.step() == Step.FENCING || !next.step().isUnderWay() ? null : next.at();
        if (next.step() == Step.OPEN) {
            markOpened(next);
        }
    }

    private void markOpened(Migration opened) {
        if (!marked) {
            source.markOpened(opened);
            marked = true;
        }
    }

    /** For each round without an order: undoes what is left of those that were given up. Returns the state after that. */
    public Migration tidy(Migration now) {
        keepLifted(now);
        Order order = now.order();
        Order settled = order == null ? null : settled(order);
        if (now.step() != Step.COPYING || Objects.equals(settled, order)) {
            return now;
        }
        Migration next = now.to(Step.COPYING, settled);
        destination.store(now, next);
        return next;
    }

    /** For each round after the opening. Where no request of this cluster can have lifted the fence, an operator has. */
    public void keepFenced(Migration now) {
        if (Objects.requireNonNull(now.outcome()).liftingMayCome()
                && !source.unfenced(now).isEmpty()) {
            confirm(now);
            source.impose(now, now.fence(), now.step().fence);
        }
        markOpened(now);
    }

    private void keepLifted(Migration now) {
        FencePlan lifted = now.lifted();
        if (lifted != null && source.hasReturned(lifted) && !source.showsOpened(now)) {
            // Only now is it certain that what was seen is no later order's fence.
            confirm(now);
            unconfirmed = new Imposed(now.at(), null);
            source.liftAgain(lifted);
            confirm(now);
            unconfirmed = null;
        }
    }

    private Order settled(Order order) {
        return order.unsettled().isEmpty() ? order : order.settled(source.outcomes(order.unsettled()));
    }

    /** Another broker may drive from now on. */
    public void stepAside() {
        answered = null;
    }

    private Migration step(Migration now) {
        return switch (now.step()) {
            case PREPARING -> plan(now, Objects.requireNonNull(now.order()));
            case FENCING -> fence(now).to(Step.DRAINING);
            case DRAINING -> drain(now, Objects.requireNonNull(now.order()));
            case SEALING -> fence(now).to(Step.COMPARING);
            case COMPARING -> compare(now, Objects.requireNonNull(now.order()));
            case LIFTING -> fence(now).unfenced(Step.COPYING, !now.at().equals(answered));
            // The operator's order is one more change.
            case ABORTING ->
                fence(now).unfenced(Step.ABORTED, answered == null || answered.version() + 1 != now.version());
            case COPYING, OPEN, ABORTED -> throw new IllegalArgumentException("No order is under way");
        };
    }

    private Migration giveUp(Migration now, RuntimeException obstacle) {
        Order order = now.order();
        if (order == null || now.step() == Step.LIFTING || now.step() == Step.ABORTING) {
            throw obstacle;
        }
        if (obstacle instanceof Refusal) {
            return now.givenUp(Futures.message(obstacle));
        }
        if (elapsedMs(order) < order.terms().timeoutMs()) {
            throw obstacle;
        }
        return now.givenUp("Its time ran out while " + now.step() + " (" + obstacle.getMessage()
                + "); see to that, or give a longer --timeout.");
    }

    /** Whatever can fail or take long is tried here first, while the source still takes writes. */
    private Migration plan(Migration now, Order order) {
        long askedMs = wallMillis.getAsLong();
        Map<PartitionId, SourceRange> ranges = source.ranges(now);
        destination.reach(now, ranges, false);
        FencePlan fence = source.plan(now);
        awaitOffsetHolders(now, order);
        destination.takeOffsets(now, false);
        destination.takeAccess(now);
        destination.fenceClashingProducers(now);
        destination.sync(now);
        return now.withLevel(new Migration.Level(askedMs, SourceRange.ends(ranges)))
                .to(Step.FENCING, order.fenced(fence, wallMillis.getAsLong()));
    }

    /** They are not aborted, since Kafka does not say which of them it is, and the others are bystanders. */
    private void awaitOffsetHolders(Migration now, Order order) {
        Set<String> holders = source.offsetHolders(now);
        if (holders.isEmpty()) {
            return;
        }
        String what = "open transaction holds a migrated offset, and it is among those of " + Names.some(holders);
        throw elapsedMs(order) < order.terms().transactionWaitMs()
                ? new NoAnswer("an " + what)
                : new Refusal("An " + what + "; restart its producer, or wait for its timeout.");
    }

    private Migration fence(Migration now) {
        if (now.step().fence == FencePlan.Level.NONE && source.showsOpened(now)) {
            return now;
        }
        confirm(now);
        unconfirmed = new Imposed(now.at(), now.fence());
        Migration.Version before = answered;
        answered = null;
        source.impose(now, now.fence(), now.step().fence);
        answered = before;
        source.prove(now);
        return now;
    }

    private Migration drain(Migration now, Order order) {
        Map<PartitionId, SourceRange> before = source.ranges(now);
        Map<String, Migration.Undecided> open = source.openTransactions(now, before);
        if (open.isEmpty()) {
            // Behind the fence of a release before 0.5.1, a super user's smallest records still pass.
            requireStill(now, before);
            return now.to(Step.SEALING, settled(order));
        }
        if (elapsedMs(order) >= order.terms().transactionWaitMs()) {
            if (!order.unsettled().keySet().containsAll(open.keySet())) {
                return now.to(Step.DRAINING, order.aborting(open));
            }
            confirm(now);
            source.abort(open.keySet());
        }
        throw new NoAnswer("the transactions of " + Names.some(open.keySet()) + " are open");
    }

    private Migration compare(Migration now, Order order) {
        Map<PartitionId, SourceRange> ranges = source.ranges(now);
        Map<String, Integer> offsets = new TreeMap<>();
        try {
            offsets.putAll(destination.takeOffsets(now, true));
        } catch (NoAnswer notYet) {
            awaitOffsetHolders(now, order);
            throw notYet;
        }
        destination.takeAccess(now);
        destination.reach(now, ranges, true);
        destination.fenceClashingProducers(now);
        destination.sync(now);
        // A tool that manages the source's settings may have taken the fence away.
        source.prove(now);
        requireStill(now, ranges);
        offsets.keySet().removeAll(Objects.requireNonNull(order.fence()).groups());
        long pauseMs = Math.max(0, wallMillis.getAsLong() - order.fencedAtMs());
        return now.opened(new Migration.Outcome(
                SourceRange.ends(ranges), pauseMs, Positions.NONE, List.of(), offsets, now.lifted() != null));
    }

    private void requireStill(Migration now, Map<PartitionId, SourceRange> before) {
        if (!SourceRange.ends(source.ranges(now)).equals(SourceRange.ends(before))) {
            throw new NoAnswer("the source's logs are still changing");
        }
    }

    /** Behind the fence, earlier drivers' time counts too. A clock that is behind theirs cannot lengthen this one's. */
    private long elapsedMs(Order order) {
        long own = TimeUnit.NANOSECONDS.toMillis(nanos.getAsLong() - sinceNanos);
        return order.fence() == null ? own : Math.max(own, wallMillis.getAsLong() - order.fencedAtMs());
    }

    private void confirm(Migration now) {
        Migration stored = destination.stored();
        if (stored == null || !stored.at().equals(now.at())) {
            throw new NoAnswer("the migration has moved on");
        }
    }

    /**
     * The source cannot refuse a driver that was paused while another went on. So one that finds itself overtaken puts the
     * fence as the stored state has it. Call it before each step, and also once this broker no longer drives.
     */
    public void mend() {
        while (unconfirmed != null) {
            Imposed last = unconfirmed;
            Migration stored = destination.stored();
            if (stored != null && stored.at().equals(last.at())) {
                return;
            }
            if (stored != null && stored.spec().id().equals(last.at().id())) {
                source.impose(stored, stored.fence() == null ? last.fence() : stored.fence(), stored.step().fence);
            }
            if (Objects.equals(stored, destination.stored())) {
                unconfirmed = null;
            }
        }
    }
}
