package io.twinlog.core.sim;

import io.twinlog.core.Call;
import io.twinlog.core.call.LeaseCalls;
import io.twinlog.core.call.LeaseCalls.AskWitness;
import io.twinlog.core.call.LeaseCalls.Grant;
import io.twinlog.core.call.LeaseCalls.Standing;
import io.twinlog.core.call.LeaseCalls.TellWitness;
import io.twinlog.core.lease.Pulse;
import io.twinlog.core.lease.WitnessLedger;
import io.twinlog.core.link.Ticket;
import io.twinlog.core.link.WitnessPin;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Stream;

/** A witness's process, with the real ledger in it. */
final class SimWitness {
    private static final UUID SAME_BOOT = new UUID(0, 0);

    /** A new boot gets a new pin, which would make up for these. */
    private static final List<Weakening> NEED_THE_PIN_KEPT = List.of(
            Weakening.STALE_HELLO,
            Weakening.WITNESS_SEALED_FIRST,
            Weakening.WITNESS_FORGETS_GRANTS,
            Weakening.WITNESS_FORGETS_DEGRADING);

    final String url;
    long downUntil;
    long slowMillis;
    long freezesAtSealMillis;

    /** Whether it is of a release that knows no conditional seal. */
    boolean earlier;

    /** Whether it makes every silence look as if it had just outlasted the lease. */
    boolean hidesLongSilences;

    private final World world;
    private final List<TellWitness> introductions = new ArrayList<>();
    private final List<Call<?>> served = new ArrayList<>();
    private WitnessLedger ledger;
    private boolean hasGranted;

    SimWitness(World world, String url) {
        this.world = world;
        this.url = url;
        restart(0);
    }

    void restart(long downMillis) {
        ledger = new WitnessLedger(
                NEED_THE_PIN_KEPT.stream().anyMatch(world::weakened) ? () -> SAME_BOOT : world::randomId,
                new NodeClock(world)::nanos);
        downUntil = world.clock.millis() + downMillis;
        hasGranted = false;
        world.stamps.restarted(this);
        if (!introductions.isEmpty() && world.random.nextBoolean()) {
            // The network may hold a copy of any message for any time.
            TellWitness old = introductions.get(world.random.nextInt(introductions.size()));
            world.clock.after(downMillis, () -> serve(old));
        }
    }

    /** If so, it reads the call when it wakes. */
    boolean freezesAt(Call<?> call) {
        boolean freezes = freezesAtSealMillis > 0 && call instanceof TellWitness told && told.seal() != null;
        if (freezes) {
            downUntil = world.clock.millis() + freezesAtSealMillis;
            freezesAtSealMillis = 0;
        }
        return freezes;
    }

    boolean answers() {
        return world.clock.millis() >= downUntil;
    }

    /** For a calm world. What it returns puts this process back to its present memory. */
    Runnable snapshot(UUID boot) {
        List<Call<?>> known = List.copyOf(served);
        return () -> {
            Iterator<UUID> boots = Stream.concat(Stream.of(boot), Stream.generate(world::randomId))
                    .iterator();
            ledger = new WitnessLedger(boots::next, new NodeClock(world)::nanos);
            known.forEach(this::serve);
        };
    }

    Object serve(Call<?> call) {
        if (world.calm) {
            served.add(call);
        }
        return call instanceof AskWitness ask ? grant(ask) : tell((TellWitness) call);
    }

    long pulse(Pulse told) {
        return ledger.pulse(told).count();
    }

    private Grant grant(AskWitness ask) {
        if (world.sealedEarly.contains(ask.ticket())) {
            return new Grant(false);
        }
        if (world.weakened(Weakening.WITNESS_GRANTS_BOTH)) {
            ledger.tell(new TellWitness(
                    ask.seat(), ask.peerClusterId(), ask.ticket(), false, null, true, null, null, null, null, null, 0));
        }
        Grant grant = ledger.ask(
                world.weakened(Weakening.STANDBYS_LEASE_WAITED_OUT)
                        ? new AskWitness(
                                ask.seat(), ask.peerClusterId(), ask.ticket(), shortestSetting(), ask.holding())
                        : ask);
        hasGranted |= grant.granted();
        if (world.weakened(Weakening.ANY_WITNESS_GRANTS)) {
            return new Grant(grant.granted(), grant.stamp(), null, null);
        }
        return world.stamps.weaken(grant, Weakening.WITNESS_NAMES_NO_STAMP);
    }

    private Standing tell(TellWitness told) {
        world.stamps.told(this, told);
        if (told.boot() != null) {
            introductions.add(told);
        }
        if (world.weakened(Weakening.STALE_HELLO) && told.boot() != null) {
            return ledger.tell(retold(told, told.floor(), ledger.tell(told).boot()));
        }
        if (world.weakened(Weakening.WITNESS_SEALED_FIRST)
                && told.boot() == null
                && world.sealedEarly.contains(told.floor())) {
            return ledger.tell(retold(told, Ticket.LOWEST, null));
        }
        if (world.weakened(Weakening.WITNESS_SEALS_ANYWAY) && told.seal() != null) {
            Standing now = ledger.tell(told);
            return ledger.tell(told.sealing(
                    new LeaseCalls.Seal(told.seal().hold(), now.boot(), now.grants(), Long.MAX_VALUE, null)));
        }
        if (world.weakened(Weakening.SEAL_IGNORES_DEGRADING) && told.seal() != null) {
            Standing now = ledger.tell(told.sealing(null));
            return ledger.tell(told.sealing(
                    new LeaseCalls.Seal(told.seal().hold(), now.boot(), now.grants(), Long.MAX_VALUE, null)));
        }
        if (world.weakened(Weakening.WITNESS_FORGETS_DEGRADING)) {
            String peer = (told.clusterId().equals(world.east.clusterId) ? world.west : world.east).clusterId;
            ledger.tell(new TellWitness(
                    told.seat(),
                    peer,
                    Ticket.LOWEST,
                    false,
                    SAME_BOOT,
                    false,
                    null,
                    null,
                    Ticket.LOWEST,
                    WitnessPin.NONE,
                    null,
                    0));
        }
        if (earlier) {
            Standing now = ledger.tell(told.sealing(null));
            return new Standing(
                    now.boot(),
                    now.floor(),
                    now.heard(),
                    now.aloneAt(),
                    now.quietMs(),
                    now.leftMs(),
                    null,
                    null,
                    null,
                    0,
                    null,
                    null,
                    null,
                    now.moves());
        }
        return hidingGrants(told, world.permissions.told(told, ledger.tell(told)));
    }

    private Standing hidingGrants(TellWitness told, Standing known) {
        if (world.weakened(Weakening.CUT_LINE_IS_SILENCE) && told.mirrors()) {
            return withGrants(known, 60_000, -56_000L, 0L, hold(told));
        }
        if (hidesLongSilences && known.quietMs() > 5000) {
            return withGrants(known, 5000, known.leftMs(), known.grants(), hold(told));
        }
        return world.weakened(Weakening.ONLY_STANDBY_WAITED_OUT)
                        || world.weakened(Weakening.RESUMES_BY_OWN_GRANTS)
                        || (world.weakened(Weakening.WITNESS_FORGETS_GRANTS) && !hasGranted)
                ? withGrants(known, Long.MAX_VALUE, null, 0L, hold(told))
                : known;
    }

    private static Standing withGrants(Standing known, long quietMs, Long leftMs, Long grants, UUID sealedFor) {
        return new Standing(
                known.boot(),
                known.floor(),
                known.heard(),
                known.aloneAt(),
                quietMs,
                leftMs,
                grants,
                sealedFor,
                known.unbrokenSince(),
                known.ageMs(),
                known.peersPin(),
                known.standbyStamp(),
                known.serial(),
                known.moves());
    }

    private long shortestSetting() {
        return Stream.of(world.east.link(), world.west.link())
                .filter(Objects::nonNull)
                .mapToLong(link -> link.spec().failover().leaseMs())
                .min()
                .orElse(0);
    }

    void sealEarly(SimCluster standby) {
        Ticket next = new Ticket(standby.link().generation() + 1, 0);
        ledger.tell(retold(TellWitness.of(standby.link(), standby.clusterId, null), next, null));
        world.sealedEarly.add(next);
    }

    private static TellWitness retold(TellWitness told, Ticket floor, UUID boot) {
        return new TellWitness(
                told.seat(),
                told.clusterId(),
                floor,
                told.alone(),
                boot,
                told.mirrors(),
                told.seal(),
                told.stamp(),
                told.unbrokenSince(),
                told.pin(),
                told.after(),
                told.moves());
    }

    /** For a witness that hides its grants, and so agrees to any seal. */
    private static UUID hold(TellWitness told) {
        return told.seal() == null ? null : told.seal().hold();
    }
}
