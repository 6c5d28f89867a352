package io.twinlog.cli;

import java.io.PrintWriter;
import java.util.spi.ToolProvider;

/** Runs a command inside the caller's JVM, as the sandbox does for its polls. */
public final class TwinlogTool implements ToolProvider {
    @Override
    public String name() {
        return "twinlog";
    }

    @Override
    public int run(PrintWriter out, PrintWriter err, String... arguments) {
        return Twinlog.commandLineFor(arguments).setOut(out).setErr(err).execute(arguments);
    }
}
