package io.twinlog.core.waits;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class StopwatchTest implements Stopwatch.Followers {
    private static final long MS = 1_000_000;

    private final LinkWaits waits = new LinkWaits();
    private final Map<Integer, Long> ends = new HashMap<>(Map.of(2, 0L, 3, 0L));
    private final Stopwatch watch = new Stopwatch(waits, this, 0, 0);

    @Override
    public Set<Integer> inSync() {
        return ends.keySet();
    }

    @Override
    public long end(int follower) {
        return ends.getOrDefault(follower, -1L);
    }

    private double meanMs(Stage stage, int peer) {
        return waits.recent(1, null).peers(stage).get(peer).meanMs();
    }

    @Test
    void timesEachFollowerTheReplicationAndTheReceipt() {
        watch.look(10, 0, true, 0);
        ends.put(2, 10L);
        watch.look(10, 0, true, 3 * MS);
        ends.put(3, 10L);
        watch.look(10, 10, true, 40 * MS);
        watch.received(9, 201, 50 * MS);
        watch.received(10, 201, 105 * MS);
        assertThat(meanMs(Stage.FOLLOWER, 2)).isEqualTo(3);
        assertThat(meanMs(Stage.FOLLOWER, 3)).isEqualTo(40);
        assertThat(waits.of(Stage.REPLICATION).totalMs()).isEqualTo(40);
        assertThat(meanMs(Stage.RECEIPT, 201)).isEqualTo(65);
    }

    @Test
    void aStallCountsForAsLongAsItLastsUpToABound() {
        for (int ms = 0; ms < 1000; ms++) {
            watch.look(ms + 1, 0, false, ms * MS);
        }
        watch.look(1000, 1000, false, 1000 * MS);
        assertThat(waits.of(Stage.REPLICATION).countUpTo(Long.MAX_VALUE)).isEqualTo(10);
        for (int second = 2; second < 1000; second++) {
            watch.look(1000 + second, 1000, false, second * 1000 * MS);
        }
        watch.look(2000, 2000, false, 1_000_000 * MS);
        assertThat(waits.of(Stage.REPLICATION).countUpTo(Long.MAX_VALUE)).isEqualTo(10 + Stopwatch.MOST_OPEN);
    }

    @Test
    void aFollowerThatIsDroppedIsChargedWithTheWait() {
        watch.look(10, 0, false, 0);
        ends.remove(3);
        watch.look(10, 10, false, 700 * MS);
        assertThat(meanMs(Stage.FOLLOWER, 3)).isEqualTo(700);
    }

    @Test
    void aTruncationEndsWhatWasOpen() {
        watch.look(10, 0, true, 0);
        watch.look(4, 0, true, MS);
        watch.look(10, 10, true, 2 * MS);
        assertThat(waits.of(Stage.REPLICATION).recent()).isEmpty();
    }
}
