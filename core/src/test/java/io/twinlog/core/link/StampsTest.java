package io.twinlog.core.link;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StampsTest {
    private static final long NOW = 1_800_000_000_000L;

    @Test
    void anAcceptancePassesAStandbyThatIsFurtherThanItsLastWord() {
        long first = Stamps.accepting(7, NOW);

        assertThat(first).isGreaterThan(7 + 3600);
        assertThat(Stamps.accepting(7, NOW + 3_600_000)).isGreaterThan(first + 3600);
        assertThat(Stamps.accepting(first, 0)).isEqualTo(first);
    }

    @Test
    void anOldWriterIsABackupUntilTheStandbyHasFollowedItsAcceptance() {
        assertThat(Stamps.haveParted(5, 0, 7)).isTrue();
        assertThat(Stamps.haveParted(NOW, NOW, 7)).isTrue();
        assertThat(Stamps.haveParted(NOW + 3, NOW, NOW + 2)).isFalse();
        assertThat(Stamps.haveParted(8, 0, 7)).isFalse();
        assertThat(Stamps.haveParted(0, 0, 0)).isFalse();
    }
}
