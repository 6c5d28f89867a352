package io.twinlog.core.producers;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.producers.Career.Transaction;
import io.twinlog.core.producers.OpenPart.Marker;
import io.twinlog.core.report.AbortedTransaction;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class CareerTest {
    private static final long SKEW = 100;
    private static final AbortedTransaction OPEN = new AbortedTransaction(1, 0, "t", 0, 0);
    private static final Transaction LIVE = new Transaction(Fate.UNDER_WAY, Career.NOT_YET, Career.NOT_YET);

    @Test
    void markersAreCountedWhereClocksCannotTell() {
        Career career = new Career(
                List.of(new Transaction(Fate.ABORTED, 10, 12), new Transaction(Fate.COMMITTED, 14, 16), LIVE),
                Career.WHOLE,
                true,
                true);

        assertThat(career.fatesOf(after(), SKEW)).containsExactly(Fate.ABORTED);
        assertThat(career.fatesOf(after(new Marker(11, true)), SKEW)).containsExactly(Fate.COMMITTED);
        assertThat(career.fatesOf(after(new Marker(11, true), new Marker(15, true)), SKEW))
                .containsExactly(Fate.UNDER_WAY);
    }

    @Test
    void aTransactionWhoseAddingWasLostIsNotTakenForTheLastCommit() {
        Career career = new Career(List.of(new Transaction(Fate.COMMITTED, 10, 12)), Career.WHOLE, true, true);

        assertThat(career.fatesOf(after(new Marker(11, true)), SKEW)).containsExactly(Fate.UNHEARD);
    }

    @Test
    void aMarkerAfterTheCompactedPartRulesThatPartOut() {
        Career career = new Career(
                List.of(new Transaction(Fate.ABORTED, 1000, 1002), new Transaction(Fate.COMMITTED, 2000, 2002)),
                500,
                true,
                true);

        assertThat(career.fatesOf(after(new Marker(7, true), new Marker(1001, true)), SKEW))
                .containsExactly(Fate.COMMITTED);
        assertThat(career.fatesOf(after(new Marker(7, true)), SKEW)).contains(Fate.FORGOTTEN);
    }

    @Test
    void logsThatDoNotFitProveNothing() {
        Career career = new Career(List.of(new Transaction(Fate.COMMITTED, 10, 12)), Career.WHOLE, true, false);

        assertThat(career.fatesOf(after(new Marker(9000, true)), SKEW)).contains(Fate.FORGOTTEN);
    }

    @Test
    void theTrueFateIsNeverRuledOut() {
        for (int seed = 0; seed < 20_000; seed++) {
            Random random = new Random(seed);
            List<Transaction> all = new ArrayList<>();
            List<Marker> markers = new ArrayList<>();
            int count = 1 + random.nextInt(7);
            int open = random.nextInt(count);
            long skew = random.nextLong(-SKEW, SKEW + 1);
            for (long now = 1000; all.size() < count; now += 10 + random.nextInt(random.nextBoolean() ? 20 : 600)) {
                for (int copy = random.nextInt(5) == 0 ? 2 : 1, i = 0; all.size() < open && i < copy; i++) {
                    markers.add(new Marker(now + i + skew, i == 0 && random.nextInt(5) > 0));
                }
                all.add(new Transaction(random.nextBoolean() ? Fate.COMMITTED : Fate.ABORTED, now, now + 5));
            }
            if (random.nextBoolean()) {
                all.set(count - 1, LIVE);
            }
            int compacted = random.nextBoolean() ? 0 : random.nextInt(count);
            int kept = random.nextBoolean() ? count : random.nextInt(compacted, count + 1);
            int unread = random.nextBoolean() ? 0 : random.nextInt(markers.size() + 1);
            Career career = new Career(
                    all.subList(compacted, kept),
                    compacted == 0 ? Career.WHOLE : all.get(compacted - 1).completedMs(),
                    true,
                    kept < count || random.nextBoolean());
            OpenPart part = new OpenPart(
                    OPEN,
                    markers.subList(unread, markers.size()),
                    unread == 0 ? Career.WHOLE : markers.get(unread - 1).timeMs(),
                    false);
            Fate shown = open < kept ? all.get(open).fate() : Fate.UNHEARD;

            assertThat(career.fatesOf(part, SKEW))
                    .as("seed %d", seed)
                    .contains(open < compacted ? Fate.FORGOTTEN : shown);
        }
    }

    private static OpenPart after(Marker... markers) {
        return new OpenPart(OPEN, List.of(markers), Career.WHOLE, false);
    }
}
