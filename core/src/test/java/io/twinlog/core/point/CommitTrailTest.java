package io.twinlog.core.point;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.point.CommitTrail.Kept;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CommitTrailTest {
    private final CommitTrail trail = new CommitTrail();

    @Test
    void holdsReadersAtTheEarliestTransactionThatTheCutWouldAbort() {
        trail.startAt(0);
        trail.committed(0, 4);
        trail.committed(6, 8);
        trail.committed(2, 9);

        assertThat(trail.kept(5)).isEqualTo(new Kept(8, 2));
        assertThat(trail.kept(10)).isEqualTo(Kept.ALL);
    }

    @Test
    void forgetsMarkersThatWereTruncatedAndIgnoresThoseReplayed() {
        trail.startAt(20);
        trail.committed(20, 21);
        trail.committed(22, 23);

        trail.committed(20, 21);
        trail.truncatedTo(22);

        assertThat(trail.kept(20)).isEqualTo(new Kept(21, 20));
        assertThat(trail.kept(22)).isEqualTo(Kept.ALL);
    }

    @Test
    void saysFromWhereItKnowsOnceItHasDroppedMarkers() {
        trail.startAt(0);

        IntStream.range(0, 1000).forEach(i -> trail.committed(2L * i, 2L * i + 1));

        assertThat(trail.knownFrom()).isBetween(2L, 1998L);
        assertThat(trail.kept(trail.knownFrom()).cutOffset()).isEqualTo(trail.knownFrom() + 1);
    }
}
