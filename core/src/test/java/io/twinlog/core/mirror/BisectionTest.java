package io.twinlog.core.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class BisectionTest {
    @Test
    void findsTheFirstBatchThatDiffersWhateverTheBatchesSizes() {
        Random random = new Random(7);
        for (int run = 0; run < 2000; run++) {
            List<BatchId> shared = extended(List.of(), random.nextInt(50), 0, random);
            long sharedEnd = end(shared);
            List<BatchId> own = extended(shared, 1 + random.nextInt(50), 1, random);
            List<BatchId> other = extended(shared, 300, 2, random);

            Bisection search = new Bisection(0, own.get(own.size() - 1).baseOffset());
            int probes = 0;
            for (; !search.isDone(); probes++) {
                search.compare(at(own, search.probe()), at(other, search.probe()));
            }

            assertThat(search.firstDifference()).isEqualTo(sharedEnd);
            assertThat(probes).isLessThanOrEqualTo(10);
        }
    }

    @Test
    void aBatchThatCompactionRewroteIsKnownByItsHeaderAndWhatIsLeft() {
        BatchId whole = new BatchId(5, 9, 7, 20, 1234, Map.of(8L, 1, 9L, 2));

        assertThat(whole.matches(new BatchId(5, 9, 7, 20, BatchId.REWRITTEN, Map.of(9L, 2))))
                .isTrue();
        assertThat(whole.matches(new BatchId(5, 9, 8, 20, BatchId.REWRITTEN, Map.of(9L, 2))))
                .isFalse();
        assertThat(whole.matches(new BatchId(5, 9, 7, 20, BatchId.REWRITTEN, Map.of(9L, 3))))
                .isFalse();
        assertThat(whole.matches(new BatchId(5, 9, 7, 20, 4321, Map.of()))).isFalse();
    }

    private static List<BatchId> extended(List<BatchId> log, int batches, long checksum, Random random) {
        List<BatchId> longer = new ArrayList<>(log);
        for (int i = 0; i < batches; i++) {
            longer.add(new BatchId(end(longer), end(longer) + random.nextInt(5), -1, -1, checksum, Map.of()));
        }
        return longer;
    }

    private static long end(List<BatchId> log) {
        return log.isEmpty() ? 0 : log.get(log.size() - 1).lastOffset() + 1;
    }

    private static BatchId at(List<BatchId> log, long offset) {
        return log.stream().filter(batch -> batch.holds(offset)).findFirst().orElseThrow();
    }
}
