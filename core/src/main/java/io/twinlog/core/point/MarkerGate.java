package io.twinlog.core.point;

import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Decides when one broker's coordinators may send the markers of a decided transaction, and knows which are in
 * flight. A transactional ID has one transaction at a time, which bounds both maps.
 *
 * @param <T> what the caller needs to send the markers
 */
public final class MarkerGate<T> {
    /** Which markers a link lets through, holds aside. */
    public enum Passage {
        ALL,
        COMMITS,
        NONE
    }

    /**
     * @param resumed whether it was found decided when a coordinator loaded. Some of its markers may be written
     *     already, so it counts as in flight even while it waits, and no hold may stop it.
     */
    public record Ending<T>(String transactionalId, Set<UUID> links, boolean commit, boolean resumed, T markers) {}

    /** The endings that were in flight at one moment. */
    public static final class Landing<T> {
        private final List<Flight<T>> flights;
        private final CompletableFuture<Void> expected;

        private Landing(List<Flight<T>> flights, long stuckBeforeNanos) {
            this.flights = flights;
            this.expected = CompletableFuture.allOf(flights.stream()
                    .filter(flight -> flight.sinceNanos() - stuckBeforeNanos > 0)
                    .map(Flight::landed)
                    .toArray(CompletableFuture[]::new));
        }

        /** Completes, under the gate's lock, once all have landed that were not stuck already. */
        public CompletableFuture<Void> expected() {
            return expected;
        }

        public List<T> stillInFlight() {
            return flights.stream()
                    .filter(flight -> !flight.landed().isDone())
                    .map(flight -> flight.ending().markers())
                    .toList();
        }
    }

    private record Flight<T>(Ending<T> ending, long sinceNanos, CompletableFuture<Void> landed) {}

    private record Hold(UUID link, long untilNanos) {}

    private final LongSupplier nanos;
    private final Function<UUID, Passage> passages;
    private final Predicate<T> isReplicated;
    private final Predicate<T> isKept;
    private final BiPredicate<T, UUID> bearsOn;
    private final Patience patience;
    private final Map<String, Ending<T>> waiting = new LinkedHashMap<>();
    private final Map<String, Flight<T>> inFlight = new HashMap<>();
    private final Map<UUID, Hold> holds = new HashMap<>();

    /**
     * @param isReplicated whether a resumed ending's decision is replicated. A new coordinator loads its whole log, and
     *     markers sent for a decision that the next election loses would be known to no round.
     * @param isKept whether a failover would keep an ending's decision, as far as its link promises that
     * @param bearsOn whether markers go to a partition that a link's point marks. It is asked afresh each time, since a
     *     link can begin, or take in a topic, while they are in flight.
     */
    public MarkerGate(
            LongSupplier nanos,
            Function<UUID, Passage> passages,
            Predicate<T> isReplicated,
            Predicate<T> isKept,
            BiPredicate<T, UUID> bearsOn) {
        this.isKept = isKept;
        this.bearsOn = bearsOn;
        this.isReplicated = isReplicated;
        this.nanos = nanos;
        this.patience = new Patience(nanos.getAsLong());
        this.passages = passages;
    }

    /** True if the markers go now; otherwise {@link #admitWaiting} returns them later. */
    public synchronized boolean admit(Ending<T> ending) {
        forget(ending.transactionalId(), earlier -> true);
        boolean admitted = mayPass(ending);
        if (admitted || (ending.resumed() && ending.commit())) {
            takeOff(ending);
        }
        if (!admitted) {
            waiting.put(ending.transactionalId(), ending);
        }
        return admitted;
    }

    /** The endings that may go now. The caller must send them. */
    public synchronized List<Ending<T>> admitWaiting() {
        List<Ending<T>> admitted =
                waiting.values().stream().filter(this::mayPass).toList();
        for (Ending<T> ending : admitted) {
            waiting.remove(ending.transactionalId());
            takeOff(ending);
        }
        return admitted;
    }

    /** The transaction is complete in the coordinator's log, or has passed to another coordinator. */
    public synchronized void forget(String transactionalId, Predicate<T> which) {
        waiting.computeIfPresent(transactionalId, (id, ending) -> which.test(ending.markers()) ? null : ending);
        Flight<T> flight = inFlight.get(transactionalId);
        if (flight != null && which.test(flight.ending().markers())) {
            inFlight.remove(transactionalId);
            long now = nanos.getAsLong();
            patience.landed(now - flight.sinceNanos(), now);
            flight.landed().complete(null);
        }
    }

    public synchronized void hold(UUID round, UUID link, Duration limit) {
        holds.values().removeIf(this::hasRunOut);
        holds.put(round, new Hold(link, nanos.getAsLong() + limit.toNanos()));
    }

    /** Ends a hold, and says whether it had lasted. */
    public synchronized boolean release(UUID round) {
        Hold hold = holds.remove(round);
        return hold != null && !hasRunOut(hold);
    }

    public synchronized Duration patience() {
        return patience.needed(nanos.getAsLong());
    }

    /**
     * @param last whether it is for a final point, which waits for the link's aborts too, but for no other link
     * @param wait what has been in flight for longer is not waited for
     */
    public synchronized Landing<T> landing(UUID link, boolean last, Duration wait) {
        return new Landing<>(
                inFlight.values().stream()
                        .filter(flight -> last
                                ? flight.ending().links().contains(link)
                                : flight.ending().commit()
                                        && bearsOn.test(flight.ending().markers(), link))
                        .toList(),
                nanos.getAsLong() - wait.toNanos());
    }

    /** For how long a link's oldest commit has been in flight, rounded up; 0 if none is. */
    public synchronized long inFlightMs(UUID link) {
        return inFlight.values().stream()
                .filter(flight ->
                        flight.ending().commit() && flight.ending().links().contains(link))
                .mapToLong(flight -> TimeUnit.NANOSECONDS.toMillis(nanos.getAsLong() - flight.sinceNanos()) + 1)
                .max()
                .orElse(0);
    }

    /** What is waiting or in flight. */
    public synchronized List<Ending<T>> endings() {
        return Stream.concat(inFlight.values().stream().map(Flight::ending), waiting.values().stream())
                .toList();
    }

    private void takeOff(Ending<T> ending) {
        inFlight.computeIfAbsent(
                ending.transactionalId(), id -> new Flight<>(ending, nanos.getAsLong(), new CompletableFuture<>()));
    }

    private boolean mayPass(Ending<T> ending) {
        if (!isKept.test(ending.markers())) {
            return false;
        }
        for (UUID link : ending.links()) {
            boolean open =
                    switch (passages.apply(link)) {
                        case ALL -> true;
                        case COMMITS -> ending.commit();
                        case NONE -> false;
                    };
            if (!open) {
                return false;
            }
        }
        return ending.resumed() ? isReplicated.test(ending.markers()) : !(ending.commit() && isHeld(ending));
    }

    private boolean isHeld(Ending<T> ending) {
        return holds.values().stream()
                .anyMatch(hold -> !hasRunOut(hold) && bearsOn.test(ending.markers(), hold.link()));
    }

    private boolean hasRunOut(Hold hold) {
        return nanos.getAsLong() - hold.untilNanos() >= 0;
    }
}
