package io.twinlog.core.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NameFilterTest {
    @ParameterizedTest
    @CsvSource({
        "pay, pay|orders, true",
        "a|b, c|b|a, true",
        "a|b, a, false",
        "b, (a|b|c)d, false",
        "b, [a|b|c]d, false",
        "b, a\\|b, false",
        "b, \\Qa|b, false"
    })
    void onlyABarBetweenWholePatternsShowsThatOneIsWithinAnother(String one, String other, boolean within) {
        assertThat(new NameFilter(List.of(one), List.of()).isWithin(new NameFilter(List.of(other), List.of())))
                .isEqualTo(within);
    }
}
