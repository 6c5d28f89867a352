package io.twinlog.core.point;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.point.CompletedCommits.Completed;
import io.twinlog.core.point.PointCalls.Commit;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class CompletedCommitsTest {
    private static final Commit COMMIT = new Commit(0, 7, 7, Map.of("orders", List.of(1)));

    @Test
    void findsWhatWasPreparedLongBefore() {
        assertThat(between("P" + "o".repeat(100) + "C", 100)).containsExactly(new Completed(101, COMMIT, 3, false));
    }

    @Test
    void tellsARepeatedCompletionFromTheFirst() {
        assertThat(between("PCC", 2)).containsExactly(new Completed(2, COMMIT, 3, true));
    }

    @Test
    void cannotTellOnceCompactionHasTakenAWholeCommit() {
        assertThat(between("o--o", 1)).isNull();
        assertThat(between("--oPC", 2)).hasSize(1);
    }

    @Test
    void doesNotTakeACompletionForARepeatAcrossAGap() {
        assertThat(between("PC-oC", 3)).isNull();
    }

    /** @param records P prepares the commit, C completes it, o is any other record, and a dash is a gap */
    private static @Nullable List<Completed> between(String records, int since) {
        return CompletedCommits.between(
                new CompletedCommits.Log() {
                    @Override
                    public long startOffset() {
                        return 0;
                    }

                    @Override
                    public boolean read(long from, long to, CompletedCommits reader) {
                        for (int offset = (int) from; offset < to; offset++) {
                            char record = records.charAt(offset);
                            if (record != '-') {
                                reader.found(offset);
                            }
                            if (record == 'P') {
                                reader.prepared("id", COMMIT, 3);
                            } else if (record == 'C') {
                                reader.completed(offset, "id", 7);
                            }
                        }
                        return true;
                    }
                },
                since,
                records.length());
    }
}
