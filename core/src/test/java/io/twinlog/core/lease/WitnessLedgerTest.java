package io.twinlog.core.lease;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.call.LeaseCalls;
import io.twinlog.core.call.LeaseCalls.AskWitness;
import io.twinlog.core.call.LeaseCalls.Seat;
import io.twinlog.core.call.LeaseCalls.Standing;
import io.twinlog.core.call.LeaseCalls.TellWitness;
import io.twinlog.core.link.Ticket;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class WitnessLedgerTest {
    private static final Seat SEAT = new Seat(new UUID(1, 1), 0);
    private static final Ticket CURRENT = new Ticket(3, 1);

    private long millis = 1_000_000;
    private final WitnessLedger ledger = new WitnessLedger(UUID::randomUUID, () -> millis * 1_000_000);

    @Test
    void grantsOnlyOnceTheOtherClusterHasIntroducedItselfToThisBoot() {
        introduce(SEAT, "east");
        assertThat(grantsToEast(SEAT, CURRENT)).isFalse();

        ledger.tell(new TellWitness(SEAT, "west", CURRENT, false, UUID.randomUUID()));
        assertThat(grantsToEast(SEAT, CURRENT)).isFalse();

        introduce(SEAT, "west");
        assertThat(grantsToEast(SEAT, CURRENT)).isTrue();
    }

    @Test
    void keepsEachBrokersHighestPulse() {
        introduce(SEAT, "east");
        ledger.pulse(new Pulse(SEAT, "east", 1, 9));

        assertThat(ledger.pulse(new Pulse(SEAT, "east", 1, 4)).count()).isEqualTo(9);
        assertThat(ledger.pulse(new Pulse(SEAT, "east", 2, 4)).count()).isEqualTo(4);
    }

    /** A known issue: a backup then passes for the disks that died. */
    @Test
    void aRestartForgetsThePulses() {
        introduce(SEAT, "east");
        ledger.pulse(new Pulse(SEAT, "east", 1, 9));
        WitnessLedger restarted = new WitnessLedger(UUID::randomUUID, () -> 0);

        assertThat(restarted.pulse(new Pulse(SEAT, "east", 1, 4)).count()).isEqualTo(4);
    }

    @Test
    void refusesEveryTicketBelowAFloorThatNeverFalls() {
        introduce(SEAT, "west");
        assertThat(grantsToEast(SEAT, new Ticket(3, 0))).isFalse();

        ledger.tell(new TellWitness(SEAT, "west", new Ticket(4, 0), false, null));
        introduce(SEAT, "west");

        assertThat(grantsToEast(SEAT, new Ticket(3, 9))).isFalse();
        millis += LeaseRules.WAIT.toMillis();
        assertThat(grantsToEast(SEAT, new Ticket(4, 0))).isTrue();
    }

    @Test
    void grantsALaterGenerationOnlyOnceTheOtherClustersLeaseHasRunOutOrItHasHandedOver() {
        introduce(SEAT, "west");
        introduce(SEAT, "east");
        millis += LeaseRules.WAIT.toMillis();
        AskWitness successor = new AskWitness(SEAT, "east", new Ticket(4, 0));
        assertThat(grantsToEast(SEAT, CURRENT)).isTrue();

        assertThat(ledger.ask(successor).granted()).isFalse();
        assertThat(grantsToEast(SEAT, CURRENT)).isFalse();
        ledger.tell(
                new TellWitness(SEAT, "east", new Ticket(4, 0), false, null, true, null, null, null, null, null, 0));
        assertThat(ledger.ask(successor).granted()).isTrue();
    }

    @Test
    void aLaterSeatRetiresTheOneThatABackupWouldName() {
        introduce(SEAT, "west");
        introduce(new Seat(SEAT.link(), 1), "west");

        assertThat(grantsToEast(SEAT, CURRENT)).isFalse();
    }

    @Test
    void anIntroductionDoesNotCountForALaterChoiceOfWitness() {
        introduce(SEAT, "west");

        assertThat(grantsToEast(new Seat(SEAT.link(), 1), CURRENT)).isFalse();
    }

    @Test
    void aLinkThatWasCrowdedOutIsAsIfTheWitnessHadRestarted() {
        UUID boot = introduce(SEAT, "west").boot();
        for (int i = 0; i < WitnessLedger.MAX_SEATS; i++) {
            introduce(new Seat(new UUID(2, i), 0), "other");
        }

        ledger.tell(new TellWitness(SEAT, "west", CURRENT, false, boot));

        assertThat(grantsToEast(SEAT, CURRENT)).isFalse();
    }

    @Test
    void isQuietSinceItsBootOrItsLastGrantToTheCallersPeer() {
        assertThat(introduce(SEAT, "west").quietMs()).isZero();
        introduce(SEAT, "east");
        millis += 700;
        assertThat(introduce(SEAT, "west").quietMs()).isEqualTo(700);

        grantsToEast(SEAT, CURRENT);
        millis += 300;
        grantsToEast(SEAT, Ticket.LOWEST);
        ledger.ask(new AskWitness(SEAT, "east", CURRENT));

        assertThat(introduce(SEAT, "west").quietMs()).isEqualTo(300);
    }

    @Test
    void aGrantNamesTheStandbysLastStampOfItsGeneration() {
        introduce(SEAT, "west");
        TellWitness standby =
                new TellWitness(SEAT, "west", CURRENT, false, null, true, null, null, null, null, null, 0);

        ledger.tell(standby.stamped(9));
        ledger.tell(standby.stamped(7));
        ledger.tell(new TellWitness(SEAT, "east", CURRENT, false, null).stamped(2));

        assertThat(ledger.ask(new AskWitness(SEAT, "west", CURRENT)).stamp()).isEqualTo(7);
        millis += LeaseRules.WAIT.toMillis();
        assertThat(ledger.ask(new AskWitness(SEAT, "west", new Ticket(4, 0))))
                .matches(LeaseCalls.Grant::granted)
                .matches(grant -> grant.stamp() == null);
    }

    private Standing introduce(Seat seat, String cluster) {
        UUID boot = ledger.tell(new TellWitness(seat, cluster, CURRENT, false, null))
                .boot();
        return ledger.tell(new TellWitness(seat, cluster, CURRENT, false, boot, true, null, null, null, null, null, 0));
    }

    private boolean grantsToEast(Seat seat, Ticket ticket) {
        return ledger.ask(new AskWitness(seat, "west", ticket)).granted();
    }
}
