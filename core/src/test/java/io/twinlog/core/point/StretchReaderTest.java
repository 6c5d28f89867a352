package io.twinlog.core.point;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.link.Mark;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Position;
import io.twinlog.core.point.PointCalls.Led;
import io.twinlog.core.point.StretchReader.Batch;
import java.util.List;
import java.util.UUID;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

class StretchReaderTest {
    /** One record of epoch 0, and its commit marker. */
    private record OneCommit(int markerEpoch) implements StretchReader.Log {
        @Override
        public boolean hasReplicated(Position position) {
            return true;
        }

        @Override
        public long highWatermark() {
            return 2;
        }

        @Override
        public long openFrom() {
            return 2;
        }

        @Override
        public int epochAt(long offset) {
            return offset == 0 ? 0 : markerEpoch;
        }

        @Override
        public CommitTrail trail() {
            CommitTrail trail = new CommitTrail();
            trail.startAt(0);
            trail.committed(0, 1);
            return trail;
        }

        @Override
        public void read(long from, long to, Predicate<Batch> visitor) {
            long offset = from;
            while (offset < to
                    && visitor.test(new Batch(offset, offset + 1, epochAt(offset), 7, 0, offset == 1, List.of()))) {
                offset++;
            }
        }

        @Override
        public CompletedCommits.Log commits() {
            throw new AssertionError("it is no coordinator's log");
        }

        Stretch stretch() {
            return StretchReader.read(this, new Led(new PartitionId(new UUID(1, 1), 0), markerEpoch, Mark.START));
        }
    }

    @Test
    void aMarkerThatMayHaveBeenWrittenAgainIsNotCounted() {
        assertThat(new OneCommit(0).stretch().entries()).hasSize(1);
        assertThat(new OneCommit(1).stretch().entries()).isEmpty();
        assertThat(new OneCommit(1).stretch().barred()).isTrue();
    }
}
