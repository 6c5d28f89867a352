package io.twinlog.cli;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.core.Refusal;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;

class OutputTest {
    @Test
    void aResultThatCannotBeWrittenFailsTheCommand() throws IOException {
        Writer failing = Writer.nullWriter();
        failing.close();
        Output output = new Output();
        output.command = new CommandLine(CommandSpec.create())
                .setOut(new PrintWriter(failing))
                .getCommandSpec();

        assertThatThrownBy(() -> output.result("report", () -> "report"))
                .isInstanceOf(Refusal.class)
                .hasMessageContaining("could not be written");
    }
}
