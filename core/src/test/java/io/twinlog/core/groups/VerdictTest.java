package io.twinlog.core.groups;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.groups.Verdict.Sender;
import io.twinlog.core.link.Position;
import java.util.List;
import org.junit.jupiter.api.Test;

class VerdictTest {
    private static final long CUT = 900;
    private static final Position OLD_EPOCH = new Position(1000, 3);
    private static final Position NO_EPOCH = new Position(1000, -1);

    @Test
    void anOldEpochPastTheCutIsNeverBelieved() {
        for (Sender sender : Sender.values()) {
            for (long stored : List.of(-1L, CUT, CUT + 1)) {
                assertThat(Verdict.of(OLD_EPOCH, CUT, stored, sender))
                        .as("%s over %d", sender, stored)
                        .isEqualTo(Verdict.LOWER);
            }
        }
    }

    @Test
    void aStrangersCommitWithoutAnEpochIsRefusedWhetherOrNotItsGroupHasAnOffset() {
        assertThat(Verdict.of(NO_EPOCH, CUT, CUT, Sender.STRANGER)).isEqualTo(Verdict.REFUSE);
        assertThat(Verdict.of(NO_EPOCH, CUT, -1, Sender.STRANGER)).isEqualTo(Verdict.REFUSE);
    }

    @Test
    void oneIsStoredIfItsSenderIsUpToDateOrItsGroupHasPassedTheCut() {
        assertThat(Verdict.of(NO_EPOCH, CUT, -1, Sender.UP_TO_DATE)).isEqualTo(Verdict.STORE);
        assertThat(Verdict.of(NO_EPOCH, CUT, CUT + 1, Sender.STRANGER)).isEqualTo(Verdict.STORE);
    }

    /** Expected to fail; journal/bugs/sarama-held-at-the-cut.md says why. */
    @Test
    void knownIssueSaramasOldWorkIsStoredOnceItHasReadItsGroup() {
        Position sent = Verdict.isOfLastRecord(OLD_EPOCH.leaderEpoch(), "sarama") ? OLD_EPOCH : NO_EPOCH;
        assertThat(Verdict.of(sent, CUT, CUT, Sender.UP_TO_DATE)).isEqualTo(Verdict.STORE);
    }

    /** Expected to fail; journal/bugs/old-positions-believed.md says why. */
    @Test
    void knownIssueAClientThatNeverReadsItsGroupIsRefusedHoweverFarItGets() {
        assertThat(Verdict.of(new Position(1000 * CUT, -1), CUT, CUT, Sender.STRANGER))
                .isEqualTo(Verdict.REFUSE);
    }

    @Test
    void onlySaramasEpochsAndAnUnnamedClientsZeroSayNothing() {
        assertThat(Verdict.isOfLastRecord(3, "sarama")).isFalse();
        assertThat(Verdict.isOfLastRecord(0, "unknown")).isFalse();
        assertThat(Verdict.isOfLastRecord(3, "unknown")).isTrue();
        assertThat(Verdict.isOfLastRecord(0, "apache-kafka-java")).isTrue();
        assertThat(Verdict.isOfLastRecord(0, "kgo")).isTrue();
    }

    @Test
    void aKeptMembersFirstCommitGivesItsGroupTheCut() {
        assertThat(Verdict.of(NO_EPOCH, CUT, -1, Sender.KEPT_MEMBER)).isEqualTo(Verdict.LOWER);
    }

    @Test
    void aCommitThatPassesNeitherTheCutNorTheGroupsOffsetIsNotInDoubt() {
        assertThat(Verdict.of(new Position(CUT, -1), CUT, 5, Sender.STRANGER)).isEqualTo(Verdict.STORE);
        assertThat(Verdict.of(OLD_EPOCH, CUT, 1000, Sender.STRANGER)).isEqualTo(Verdict.STORE);
    }
}
