package io.twinlog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.call.DeletedTopics.Summary;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DeletedTopicCommandsTest {
    @ParameterizedTest
    @CsvSource({"0, null", "100, 100"})
    void aCopyWhoseLeadersDidNotAnswerDoesNotPassForEmpty(long counted, String shown) {
        Summary kept = new Summary("id", "main", "orders", 1, 2, counted, 0, null, null);
        assertThat(DeletedTopicCommands.shown(kept).get("offsets")).hasToString(shown);
    }
}
