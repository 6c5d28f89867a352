package io.twinlog.suite;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class NearnessTest {
    private static final List<List<String>> COMMITS = List.of(
            List.of("fence/Leases.java", "old/fixed_with_it.py", "journal/bug.md"),
            List.of("fence/Gate.java", "neighbours.py"),
            List.of("groups/Groups.java", "far.py"));

    @Test
    void aChangedTestComesFirstThenThoseThatNameTheChangeThenThoseThatCameWithIt() {
        Nearness nearness = new Nearness(Set.of("fence/Leases.java", "cases/new.py"), COMMITS);

        assertThat(List.of(
                        nearness.of("far.py", "OldLeases"),
                        nearness.of("neighbours.py", ""),
                        nearness.of("moved/fixed_with_it.py", ""),
                        nearness.of("LeasesTest.java", "new Leases()"),
                        nearness.of("cases/new.py", "")))
                .startsWith(0.0)
                .doesNotHaveDuplicates()
                .isSorted();
    }

    @Test
    void noTestIsNearAChangeOfWords() {
        assertThat(new Nearness(Set.of("journal/bug.md"), COMMITS).of("old/fixed_with_it.py", "bug"))
                .isZero();
    }
}
