package io.twinlog.core.call;

import io.twinlog.core.Call;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkState;
import io.twinlog.core.link.Ticket;
import io.twinlog.core.link.WitnessPin;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The calls that give out leases and take them back. */
public interface LeaseCalls {
    /**
     * To any broker of the standby.
     *
     * @param leaseMs how long the broker will go by the grant; 0 for the longest, as before release 0.3.0
     * @param holding whether the broker holds every answer for the standby; otherwise it asks for a degraded lease
     */
    record AskStandby(UUID link, Ticket ticket, long leaseMs, boolean holding) implements Call<Grant> {}

    /**
     * @param peerClusterId the other cluster, which must have introduced itself
     * @param holding as in {@link AskStandby}
     * @param after the last grant that this broker has had from a witness
     */
    record AskWitness(
            Seat seat,
            String peerClusterId,
            Ticket ticket,
            long leaseMs,
            boolean holding,
            @Nullable Serial after) implements Call<Grant> {
        public AskWitness(Seat seat, String peerClusterId, Ticket ticket) {
            this(seat, peerClusterId, ticket, 0, false);
        }

        public AskWitness(Seat seat, String peerClusterId, Ticket ticket, long leaseMs, boolean holding) {
            this(seat, peerClusterId, ticket, leaseMs, holding, null);
        }
    }

    /**
     * Numbers an answer of the witness, from release 0.5.1. A witness that is shown one which it has yet to give was resumed
     * from a snapshot of its memory.
     */
    record Serial(UUID boot, long number) {}

    /**
     * @param stamp the standby's {@linkplain io.twinlog.core.link.Stamps stamp}, if the grantor knows it; null before release 0.3.1
     * @param boot the witness's own, or the one that an armed standby relies on; null before release 0.5.0
     */
    record Grant(
            boolean granted,
            @Nullable Long stamp,
            @Nullable UUID boot,
            @Nullable Serial serial) {
        public Grant(boolean granted) {
            this(granted, null, null, null);
        }
    }

    /** A cluster's right to grant its own leases under one ticket. See {@code OwnGrants}. */
    record Alone(UUID link, Ticket ticket) {}

    /** To a standby's controller: for how long has this cluster granted nothing? Linearizable. */
    record AskSinceGrant(UUID link) implements Call<Quiet> {}

    /**
     * Releases before 0.3.0 give only the first figure.
     *
     * @param ms for at least this long it has granted nothing
     * @param leftMs until its last lease has run out; negative once it has
     * @param renewedMs since it was last known to grant
     */
    record Quiet(long ms, @Nullable Long leftMs, @Nullable Long renewedMs) {}

    /** A link at its witness. A change of witness makes a new seat, so no earlier introduction counts for it. */
    record Seat(UUID link, int witnessRevision) {
        public static Seat of(Link link) {
            return new Seat(link.spec().id(), link.state().agreement().witnessRevision());
        }
    }

    /**
     * To the witness: raises its floor to a cluster's committed ticket.
     *
     * @param alone whether the cluster writes on its own leases
     * @param boot set only if the cluster's state was read, linearizably, after the witness named this boot; that makes
     *     the call an introduction
     * @param mirrors whether the cluster is the standby of the floor's generation; false before release 0.3.0
     * @param seal if set, asks to end the floor's generation
     * @param stamp the cluster's own in that generation; null before release 0.3.1
     * @param unbrokenSince as in {@link LinkState#unbrokenSince}; null before release 0.5.0, as is the pin
     * @param after the last answer that this driver has had from a witness
     * @param moves see {@link LinkState#moves}
     */
    record TellWitness(
            Seat seat,
            String clusterId,
            Ticket floor,
            boolean alone,
            @Nullable UUID boot,
            boolean mirrors,
            @Nullable Seal seal,
            @Nullable Long stamp,
            @Nullable Ticket unbrokenSince,
            @Nullable WitnessPin pin,
            @Nullable Serial after,
            int moves)
            implements Call<Standing> {
        public TellWitness {
            Objects.requireNonNull(clusterId);
        }

        public TellWitness(Seat seat, String clusterId, Ticket floor, boolean alone, @Nullable UUID boot) {
            this(seat, clusterId, floor, alone, boot, false, null, null, null, null, null, 0);
        }

        public TellWitness sealing(Seal wanted) {
            return new TellWitness(
                    seat, clusterId, floor, alone, boot, mirrors, wanted, stamp, unbrokenSince, pin, after, moves);
        }

        public TellWitness stamped(long own) {
            return new TellWitness(
                    seat, clusterId, floor, alone, boot, mirrors, seal, own, unbrokenSince, pin, after, moves);
        }

        public TellWitness after(@Nullable Serial last) {
            return new TellWitness(
                    seat, clusterId, floor, alone, boot, mirrors, seal, stamp, unbrokenSince, pin, last, moves);
        }

        public static TellWitness of(Link link, String clusterId, @Nullable UUID boot) {
            LinkState state = link.state();
            boolean alone = state.inOffice() && state.arming().grantsItself();
            return new TellWitness(
                    Seat.of(link),
                    clusterId,
                    state.ticket(),
                    alone,
                    boot,
                    state.phase().mirrors() && !state.takingBack(),
                    null,
                    null,
                    state.unbrokenSince(),
                    state.pin(),
                    null,
                    state.moves());
        }
    }

    /**
     * A seal that the witness makes only if its boot and its count of grants are still those of a {@link Standing}.
     *
     * @param untilQuietMs its deadline, on the witness's clock: a later request may be from a hold that has ended
     * @param unbroken if set, it takes the place of the count and that deadline
     */
    record Seal(
            UUID hold,
            UUID boot,
            long grants,
            long untilQuietMs,
            @Nullable Unbroken unbroken) {}

    /**
     * A seal's condition that the writer has had no degraded lease from a ticket on, whatever others it still gets.
     *
     * @param untilAgeMs the seal's deadline, by the age of the witness's boot
     */
    record Unbroken(Ticket since, long untilAgeMs) {}

    /**
     * All that the witness knows of a link.
     *
     * @param boot new each time that the witness has forgotten the link
     * @param heard the clusters that have introduced themselves since then
     * @param aloneAt the highest ticket under which a writer said that it grants its own leases
     * @param quietMs for at least this long it has granted nothing to the caller's peer; 0 from release 0.1.0
     * @param leftMs until the last lease that it gave that peer has run out; null before release 0.3.0
     * @param grants how many it has given that peer; null before release 0.3.1
     * @param sealedFor the hold of the last {@link Seal} that it made; never set before release 0.3.1
     * @param unbrokenSince the first ticket from which the caller's peer has had no degraded lease here, in any boot; null
     *     until that peer has introduced itself, and before release 0.5.0
     * @param ageMs of this boot
     * @param peersPin the latest that the caller's peer has told in the caller's generation
     * @param standbyStamp the least that a standby of the floor's generation has, unless it was restored; null until its writer
     *     has introduced itself, and before release 0.5.0
     * @param moves the most that either cluster has told in the caller's generation
     */
    record Standing(
            UUID boot,
            Ticket floor,
            Set<String> heard,
            Ticket aloneAt,
            long quietMs,
            @Nullable Long leftMs,
            @Nullable Long grants,
            @Nullable UUID sealedFor,
            @Nullable Ticket unbrokenSince,
            long ageMs,
            @Nullable WitnessPin peersPin,
            @Nullable Long standbyStamp,
            @Nullable Serial serial,
            int moves) {}
}
