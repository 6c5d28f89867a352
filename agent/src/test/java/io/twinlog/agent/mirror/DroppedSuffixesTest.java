package io.twinlog.agent.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.link.Position;
import io.twinlog.core.mirror.Lineage;
import io.twinlog.core.mirror.Lineage.Era;
import java.util.List;
import org.junit.jupiter.api.Test;

class DroppedSuffixesTest {
    private static final Position SUFFIX = new Position(10, 1);

    @Test
    void anOldDiskHasTheSuffix() {
        assertThat(DroppedSuffixes.isStillIn(new Lineage(0, 20, List.of(new Era(1, 0))), SUFFIX))
                .isTrue();
    }

    @Test
    void aLogThatGotItBackFromALaterLeaderKeepsIt() {
        Lineage followed = new Lineage(0, 520, List.of(new Era(1, 0), new Era(5, 20)));
        assertThat(DroppedSuffixes.isStillIn(followed, SUFFIX)).isFalse();
    }
}
