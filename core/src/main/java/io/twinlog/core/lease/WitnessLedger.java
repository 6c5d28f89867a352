package io.twinlog.core.lease;

import io.twinlog.core.call.LeaseCalls;
import io.twinlog.core.call.LeaseCalls.AskWitness;
import io.twinlog.core.call.LeaseCalls.Grant;
import io.twinlog.core.call.LeaseCalls.Seat;
import io.twinlog.core.call.LeaseCalls.Serial;
import io.twinlog.core.call.LeaseCalls.Standing;
import io.twinlog.core.call.LeaseCalls.TellWitness;
import io.twinlog.core.link.Ticket;
import io.twinlog.core.link.WitnessPin;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The witness's whole logic. It keeps nothing on disk, because a disk could be old: it seals at once, and grants to a
 * cluster only after the other one has told this very boot where the floor is.
 */
public final class WitnessLedger {
    /** Forgetting a link is as safe as a restart, so the one that has been quiet longest makes room. */
    static final int MAX_SEATS = 10_000;

    private static final int CLUSTERS_PER_LINK = 2;
    private static final int PULSES_PER_LINK = 1000;

    /** Clusters that were both restored go back to an earlier seat, so a later one bars it only while it is in use. */
    private static final long IN_USE_NANOS = TimeUnit.SECONDS.toNanos(30);

    private final Supplier<UUID> randomIds;
    private final LongSupplier nanos;
    private final Map<Seat, Entry> seats = new LinkedHashMap<>(16, 0.75f, true);

    private record ToldPin(int generation, WitnessPin pin) {
        boolean follows(@Nullable ToldPin earlier) {
            return earlier == null
                    || (generation != earlier.generation
                            ? generation > earlier.generation
                            : pin.edition() > earlier.pin.edition());
        }
    }

    private static final class Entry {
        final UUID boot;
        /** An earlier boot may have granted until then. */
        final long bootNanos;
        /** For each cluster that has introduced itself, when the other one was last granted a lease. */
        final Map<String, LastGrant> heard = new HashMap<>();

        /** For each of those, the latest generation whose standby it was. */
        final Map<String, Integer> mirrored = new HashMap<>();

        /** The standby's last word, not its highest: it may be restored too. The writer's words since then only raise it. */
        Map<Integer, Long> stampByGeneration = Map.of();

        /** By cluster and broker. */
        final Map<List<Object>, Long> pulses = new HashMap<>();

        /** For each cluster, what its introduction said of its degraded leases, which covers the earlier boots. */
        final Map<String, Ticket> introducedUnbroken = new HashMap<>();
        /** For each cluster, the ticket above the last degraded lease that this boot gave the other one. */
        final Map<String, Ticket> grantedUnbroken = new HashMap<>();

        final Map<String, ToldPin> pins = new HashMap<>();

        final Map<String, LinkedTopics> topics = new HashMap<>();
        final ExpectedStamp expected = new ExpectedStamp();
        /** Of the last two generations, since the seal of a link that was merged away names the next. */
        final TreeMap<Integer, Integer> movesByGeneration = new TreeMap<>();

        /** The last generation that a cluster began from behind a move. */
        int begunBehindAMove;

        /** A cluster that has done so in another link, and has not spoken of this one since. */
        @Nullable
        String forgottenBy;

        Ticket floor = Ticket.LOWEST;
        Ticket aloneAt = Ticket.LOWEST;
        long answers;
        long toldNanos;

        /** The link's latest seat when this one was made, if that is a later one. */
        @Nullable
        Entry successor;

        @Nullable
        UUID sealedFor;

        Entry(UUID boot, long bootNanos) {
            this.boot = boot;
            this.bootNanos = bootNanos;
        }

        @Nullable
        Ticket peerUnbrokenSince(String clusterId) {
            return introducedUnbroken.entrySet().stream()
                    .filter(said -> !said.getKey().equals(clusterId))
                    .map(said -> said.getValue().max(grantedUnbroken.getOrDefault(clusterId, Ticket.LOWEST)))
                    .reduce(Ticket::max)
                    .orElse(null);
        }

        /**
         * A writer's word on its degraded leases is as old as its introduction, and another boot may have granted one since. So
         * the word that comes with a new pin counts too.
         */
        void hear(TellWitness told) {
            Ticket unbroken = told.unbrokenSince();
            if (unbroken == null || told.pin() == null || !heard.containsKey(told.clusterId())) {
                return;
            }
            ToldPin pin = new ToldPin(told.floor().generation(), told.pin());
            ToldPin earlier = pins.get(told.clusterId());
            boolean repinned =
                    earlier != null && pin.follows(earlier) && !pin.pin().equals(earlier.pin());
            if (boot.equals(told.boot()) || repinned) {
                introducedUnbroken.merge(told.clusterId(), unbroken, Ticket::max);
            }
            if (pin.follows(earlier)) {
                pins.put(told.clusterId(), pin);
            }
        }

        @Nullable
        WitnessPin peersPin(TellWitness told) {
            return pins.entrySet().stream()
                    .filter(said -> !said.getKey().equals(told.clusterId())
                            && said.getValue().generation() == told.floor().generation())
                    .map(said -> said.getValue().pin())
                    .findAny()
                    .orElse(null);
        }

        /** A standby that was replaced still names its old seat, where it could speak for a backup of the writer. */
        boolean isBarred(long now) {
            return successor != null && now - successor.toldNanos < IN_USE_NANOS;
        }

        int moves(TellWitness told) {
            int moves = movesByGeneration.merge(told.floor().generation(), told.moves(), Math::max);
            movesByGeneration.headMap(movesByGeneration.lastKey() - 1).clear();
            return moves;
        }

        Serial nextAnswer() {
            return new Serial(boot, ++answers);
        }

        long ageMs(long now) {
            return (now - bootNanos) / 1_000_000;
        }
    }

    /** @param nanos a monotonic clock */
    public WitnessLedger(Supplier<UUID> randomIds, LongSupplier nanos) {
        this.randomIds = randomIds;
        this.nanos = nanos;
    }

    public synchronized Grant ask(AskWitness ask) {
        forgetIfRewound(ask.seat(), ask.after());
        Entry seat = seats.get(ask.seat());
        if (seat == null) {
            return new Grant(false);
        }
        long now = nanos.getAsLong();
        seat.floor = seat.floor.max(ask.ticket());
        LastGrant last = seat.heard.get(ask.peerClusterId());
        if (last == null
                || seat.isBarred(now)
                || ask.peerClusterId().equals(seat.forgottenBy)
                || !ask.ticket().atLeast(seat.floor)
                || peerMayWrite(seat, ask, now)) {
            return new Grant(false);
        }
        last.granted(now, ask.leaseMs());
        if (!ask.holding()) {
            Ticket next = new Ticket(ask.ticket().generation(), ask.ticket().term() + 1);
            seat.grantedUnbroken.merge(ask.peerClusterId(), next, Ticket::max);
        }
        return new Grant(true, seat.stampByGeneration.get(ask.ticket().generation()), seat.boot, seat.nextAnswer());
    }

    /** An old memory lacks seals and grants, so it must not keep its boot. */
    private void forgetIfRewound(Seat name, @Nullable Serial shown) {
        Entry seat = seats.get(name);
        if (seat != null && shown != null && shown.boot().equals(seat.boot) && shown.number() > seat.answers) {
            seats.remove(name);
        }
    }

    /** A restored cluster may hold leases of a generation that ended without this witness's knowledge. */
    private static boolean peerMayWrite(Entry seat, AskWitness ask, long now) {
        LastGrant peers = seat.heard.entrySet().stream()
                .filter(heard -> !heard.getKey().equals(ask.peerClusterId()))
                .map(Map.Entry::getValue)
                .findAny()
                .orElseGet(() -> new LastGrant(seat.bootNanos));
        return peers.leftMs(now) > 0
                && seat.mirrored.getOrDefault(ask.peerClusterId(), -1)
                        != ask.ticket().generation();
    }

    public synchronized Pulse.Highest pulse(Pulse told) {
        Entry seat = seats.get(told.seat());
        List<Object> broker = List.of(told.clusterId(), told.broker());
        boolean keeps = seat != null
                && seat.heard.containsKey(told.clusterId())
                && (seat.pulses.containsKey(broker) || (told.count() > 0 && seat.pulses.size() < PULSES_PER_LINK));
        return new Pulse.Highest(
                seat != null && keeps ? seat.pulses.merge(broker, told.count(), Math::max) : told.count());
    }

    public synchronized LinkedTopics trade(LinkedTopics told) {
        Entry seat = seats.get(told.seat());
        if (seat == null) {
            return told;
        }
        if (seat.heard.containsKey(told.clusterId())) {
            seat.topics.put(told.clusterId(), told);
        }
        return seat.topics.values().stream()
                .filter(word -> !word.clusterId().equals(told.clusterId()))
                .findAny()
                .orElse(told);
    }

    public synchronized Standing tell(TellWitness told) {
        long now = nanos.getAsLong();
        forgetIfRewound(told.seat(), told.after());
        Entry seat = Objects.requireNonNullElseGet(seats.get(told.seat()), () -> open(told.seat(), now));
        seat.toldNanos = now;
        seat.floor = seat.floor.max(told.floor());
        if (told.alone()) {
            seat.aloneAt = seat.aloneAt.max(told.floor());
        }
        if (seat.boot.equals(told.boot()) && seat.heard.size() < CLUSTERS_PER_LINK && !seat.isBarred(now)) {
            seat.heard.putIfAbsent(told.clusterId(), new LastGrant(seat.bootNanos));
        }
        seat.hear(told);
        doubtOtherLinks(seat, told);
        if (told.mirrors() && seat.heard.containsKey(told.clusterId())) {
            seat.mirrored.merge(told.clusterId(), told.floor().generation(), Math::max);
        }
        if (told.stamp() != null && told.floor().generation() == seat.floor.generation()) {
            int generation = seat.floor.generation();
            long least = told.mirrors() ? 0 : seat.stampByGeneration.getOrDefault(generation, 0L);
            seat.stampByGeneration = Map.of(generation, Math.max(least, told.stamp()));
        }
        if (told.stamp() != null && seat.heard.containsKey(told.clusterId())) {
            seat.expected.told(told.floor().generation(), told.stamp(), told.mirrors());
        }
        if (seats.size() > MAX_SEATS) {
            seats.remove(seats.keySet().iterator().next());
        }
        LastGrant last = seat.heard.getOrDefault(told.clusterId(), new LastGrant(seat.bootNanos));
        LeaseCalls.Seal seal = told.seal();
        Ticket next = new Ticket(told.floor().generation() + 1, 0);
        if (seal != null
                && seal.boot().equals(seat.boot)
                && stands(seal, seat, told.clusterId(), last, now)
                && next.atLeast(seat.floor)) {
            seat.floor = next;
            seat.sealedFor = seal.hold();
        }
        return new Standing(
                seat.boot,
                seat.floor,
                Set.copyOf(seat.heard.keySet()),
                seat.aloneAt,
                last.quietMs(now),
                last.leftMs(now),
                last.count(),
                seat.sealedFor,
                seat.peerUnbrokenSince(told.clusterId()),
                seat.ageMs(now),
                seat.peersPin(told),
                seat.expected.in(seat.floor.generation()),
                seat.nextAnswer(),
                seat.moves(told));
    }

    /**
     * A cluster that fails over from before a split writes names of a link that it does not know, and so cannot seal. Its
     * introductions to links that have had a move therefore count again only once it has spoken of them.
     */
    private void doubtOtherLinks(Entry seat, TellWitness told) {
        int generation = told.floor().generation();
        // The last seal of a deleted link has neither a stamp nor its count of moves.
        if (told.stamp() != null
                && generation > seat.begunBehindAMove
                && told.moves() < seat.movesByGeneration.getOrDefault(generation - 1, 0)) {
            seat.begunBehindAMove = generation;
            seats.values().stream()
                    .filter(other -> other.heard.containsKey(told.clusterId()))
                    .filter(other -> other.movesByGeneration.values().stream().anyMatch(moves -> moves > 0))
                    .forEach(other -> other.forgottenBy = told.clusterId());
        }
        if (told.clusterId().equals(seat.forgottenBy)) {
            seat.forgottenBy = null;
        }
    }

    private Entry open(Seat name, long now) {
        // A backup may still name an earlier seat, which nobody seals any more.
        seats.keySet()
                .removeIf(old -> old.link().equals(name.link()) && old.witnessRevision() < name.witnessRevision());
        Entry seat = new Entry(randomIds.get(), now);
        seat.successor = seats.entrySet().stream()
                .filter(later -> later.getKey().link().equals(name.link()))
                .max(Comparator.comparingInt(later -> later.getKey().witnessRevision()))
                .map(Map.Entry::getValue)
                .orElse(null);
        seats.put(name, seat);
        return seat;
    }

    private static boolean stands(LeaseCalls.Seal seal, Entry seat, String standby, LastGrant last, long now) {
        LeaseCalls.Unbroken wanted = seal.unbroken();
        if (wanted == null) {
            return seal.grants() == last.count() && last.quietMs(now) <= seal.untilQuietMs();
        }
        Ticket known = seat.peerUnbrokenSince(standby);
        return known != null && wanted.since().atLeast(known) && seat.ageMs(now) <= wanted.untilAgeMs();
    }
}
