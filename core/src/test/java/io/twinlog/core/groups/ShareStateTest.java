package io.twinlog.core.groups;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.groups.ShareState.Run;
import java.util.List;
import java.util.UUID;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ShareStateTest {
    private static Commit start(long offset, long timeMs) {
        return ShareOffsets.noted(offset, new UUID(0, 7), 1, timeMs);
    }

    @Test
    void aWindowOfSingleRecordsCrossesWhole() {
        List<Run> runs = LongStream.range(5_000_000_001L, 5_000_004_001L)
                .mapToObj(offset -> new Run(offset, offset, (byte) (offset % 2 * 2), (short) 3))
                .toList();
        ShareState state = new ShareState(5_000_000_000L, runs);
        Commit noted = start(state.start(), 9);

        assertThat(ShareState.of(noted, state.noteBeside(noted, -1))).isEqualTo(state);
    }

    @Test
    void aCutKeepsWhatWasDoneBelowIt() {
        Run first = new Run(4, 5, (byte) 2, (short) 1);
        ShareState state = new ShareState(4, List.of(first, new Run(7, 9, (byte) 2, (short) 1)));

        assertThat(state.below(10)).isEqualTo(state);
        assertThat(state.below(8).runs()).containsExactly(first, new Run(7, 7, (byte) 2, (short) 1));
        assertThat(state.below(7).runs()).containsExactly(first);
        assertThat(state.below(3)).isEqualTo(new ShareState(3, List.of()));
    }

    @Test
    void aStartThatIsSetAnewOrLoweredHasNoRuns() {
        Commit note = new ShareState(4, List.of(new Run(6, 8, (byte) 2, (short) 1))).noteBeside(start(4, 9), -1);

        assertThat(ShareState.of(start(4, 10), note).runs()).isEmpty();
        assertThat(ShareState.of(start(3, 9), note).runs()).isEmpty();
    }
}
