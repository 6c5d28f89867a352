package io.twinlog.core.groups;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.link.Position;
import java.util.List;
import org.junit.jupiter.api.Test;

class VerdictTest {
    private static final long CUT = 900;
    private static final Position OLD_EPOCH = new Position(1000, 3);
    private static final Position NO_EPOCH = new Position(1000, -1);

    @Test
    void aStrangerIsLoweredIfItsEpochShowsThatItIsStaleAndRefusedIfNothingDoes() {
        assertThat(Verdict.of(OLD_EPOCH, CUT, CUT, false, false, true)).isEqualTo(Verdict.LOWER);
        assertThat(Verdict.of(NO_EPOCH, CUT, CUT, false, false, true)).isEqualTo(Verdict.REFUSE);
        assertThat(Verdict.of(new Position(CUT, -1), CUT, 5, false, false, true))
                .isEqualTo(Verdict.STORE);
    }

    @Test
    void aMemberAConnectionThatIsUpToDateAndAGroupThatHasPassedTheCutAreBelievedWhateverTheirEpoch() {
        for (Position committed : List.of(OLD_EPOCH, NO_EPOCH)) {
            assertThat(Verdict.of(committed, CUT, CUT, true, false, true)).isEqualTo(Verdict.STORE);
            assertThat(Verdict.of(committed, CUT, CUT, false, true, true)).isEqualTo(Verdict.STORE);
            assertThat(Verdict.of(committed, CUT, CUT + 1, false, false, true)).isEqualTo(Verdict.STORE);
        }
    }

    @Test
    void aFirstCommitWithAnOldEpochIsLoweredHoweverLate() {
        assertThat(Verdict.of(OLD_EPOCH, CUT, -1, true, false, true)).isEqualTo(Verdict.LOWER);
        assertThat(Verdict.of(OLD_EPOCH, CUT, -1, true, false, false)).isEqualTo(Verdict.LOWER);
    }

    @Test
    void aFirstCommitWithoutAnEpochIsDoubtedUntilItsSenderIsUpToDateOrTheFailoverIsLongPast() {
        assertThat(Verdict.of(NO_EPOCH, CUT, -1, false, false, true)).isEqualTo(Verdict.REFUSE);
        assertThat(Verdict.of(NO_EPOCH, CUT, -1, true, false, true)).isEqualTo(Verdict.LOWER);
        assertThat(Verdict.of(NO_EPOCH, CUT, -1, false, true, true)).isEqualTo(Verdict.STORE);
        assertThat(Verdict.of(NO_EPOCH, CUT, -1, false, false, false)).isEqualTo(Verdict.STORE);
        assertThat(Verdict.of(NO_EPOCH, CUT, CUT, false, false, false)).isEqualTo(Verdict.REFUSE);
    }
}
