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
    void aStrangerIsLoweredIfItsEpochShowsThatItIsStaleAndRefusedIfNothingDoes() {
        for (long stored : List.of(-1L, 5L, CUT)) {
            assertThat(Verdict.of(OLD_EPOCH, CUT, stored, Sender.STRANGER)).isEqualTo(Verdict.LOWER);
            assertThat(Verdict.of(NO_EPOCH, CUT, stored, Sender.STRANGER)).isEqualTo(Verdict.REFUSE);
            assertThat(Verdict.of(new Position(CUT, -1), CUT, stored, Sender.STRANGER))
                    .isEqualTo(Verdict.STORE);
        }
    }

    @Test
    void aSenderThatIsUpToDateAndAGroupThatHasPassedTheCutAreBelievedWhateverTheirEpoch() {
        for (Position committed : List.of(OLD_EPOCH, NO_EPOCH)) {
            assertThat(Verdict.of(committed, CUT, -1, Sender.UP_TO_DATE)).isEqualTo(Verdict.STORE);
            assertThat(Verdict.of(committed, CUT, CUT, Sender.UP_TO_DATE)).isEqualTo(Verdict.STORE);
            assertThat(Verdict.of(committed, CUT, CUT + 1, Sender.STRANGER)).isEqualTo(Verdict.STORE);
        }
    }

    @Test
    void aKeptMemberThatCanStartOverIsRefusedEvenBelowTheCut() {
        for (Position committed : List.of(OLD_EPOCH, NO_EPOCH, new Position(5, 3))) {
            assertThat(Verdict.of(committed, CUT, -1, Sender.KEPT_AND_RESETTABLE))
                    .isEqualTo(Verdict.REFUSE);
        }
    }

    @Test
    void aKeptMemberLeavesItsGroupTheCut() {
        assertThat(Verdict.of(OLD_EPOCH, CUT, -1, Sender.KEPT_MEMBER)).isEqualTo(Verdict.LOWER);
        assertThat(Verdict.of(NO_EPOCH, CUT, -1, Sender.KEPT_MEMBER)).isEqualTo(Verdict.REFUSE_AT_CUT);
    }
}
