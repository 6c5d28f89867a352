package io.twinlog.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.twinlog.core.Refusal;
import io.twinlog.core.store.Json;
import java.io.ByteArrayOutputStream;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.util.function.Supplier;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Results go to standard output, as text or as one JSON document. Progress goes to standard error. */
public final class Output {
    @Spec(Spec.Target.MIXEE)
    CommandSpec command;

    @Option(names = "--json", description = "Print one JSON document instead of text.")
    boolean json;

    public boolean json() {
        return json;
    }

    public void result(Object value, Supplier<String> text) {
        out().println(
                        json
                                ? Json.write(withProducersAsText(value))
                                : Text.printable(text.get().stripTrailing()));
        check("The command has run, but its output could not be written in full; check the free space.");
    }

    /** Producer IDs pass 2^53, which jq and JavaScript would round. */
    private static Object withProducersAsText(Object value) {
        JsonNode tree = Json.TEXT.valueToTree(value);
        for (JsonNode parent : tree.findParents("producer_id")) {
            if (parent.has("producer_epoch")) {
                ((ObjectNode) parent)
                        .put("producer_id", parent.path("producer_id").asText());
            }
        }
        return tree;
    }

    public void progress(String line) {
        command.commandLine().getErr().println(Text.printable(line));
    }

    /** Prints much text that is already UTF-8. */
    public void write(ByteArrayOutputStream text) {
        if (out() instanceof StandardOutput direct) {
            direct.write(text);
        } else {
            out().print(text.toString(StandardCharsets.UTF_8));
        }
        check("The output could not be written in full; check the free space and repeat the command.");
    }

    /** Flushes too. */
    private void check(String failure) {
        if (out().checkError()) {
            throw new Refusal(failure);
        }
    }

    public PrintWriter out() {
        return command.commandLine().getOut();
    }
}
