package io.twinlog.cli.quarantine;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.core.call.Quarantined.Saved;
import java.util.List;
import org.junit.jupiter.api.Test;

class SelectionTest {
    @Test
    void aGenerationAloneChoosesNoRangesOfSeveralLinks() {
        Saved one = new ModelLog(false).failOver(0).saved();
        Selection selection = new Selection();
        selection.generation = one.generation();

        assertThatCode(() -> selection.requireOneLoss(List.of(one, one))).doesNotThrowAnyException();
        assertThatThrownBy(() -> selection.requireOneLoss(List.of(one, one.filedUnder("other", one.generation()))))
                .hasMessageContaining("--link");
    }
}
