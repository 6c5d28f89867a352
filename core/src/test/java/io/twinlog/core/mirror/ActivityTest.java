package io.twinlog.core.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ActivityTest {
    private static final long SECOND = 1_000_000_000;

    @Test
    void aQuietPartitionStaysSoThroughStrayRecordsButNotThroughThree() {
        Activity activity = new Activity(0);
        assertThat(activity.isQuiet(9 * SECOND)).isFalse();
        assertThat(activity.isQuiet(11 * SECOND)).isTrue();
        activity.gotRecords(12 * SECOND);
        activity.gotRecords(13 * SECOND);
        assertThat(activity.isQuiet(13 * SECOND)).isTrue();
        activity.gotRecords(14 * SECOND);
        assertThat(activity.isQuiet(14 * SECOND)).isFalse();
        assertThat(activity.isQuiet(22 * SECOND)).isFalse();
    }
}
