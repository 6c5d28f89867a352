package io.twinlog.cli;

import io.twinlog.lab.demo.Demo;
import io.twinlog.lab.drill.Report;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "demo",
        description = "Show the main job on two small local clusters: narrated, checked and cleaned up.",
        footer = "  twinlog demo")
final class DemoCommand extends Narrated {
    @Option(names = "--base-port", paramLabel = "PORT", description = "The first port to use. Default: any free range.")
    int basePort;

    @Option(
            names = "--seed",
            defaultValue = "1",
            paramLabel = "N",
            description = "Chooses the traffic (${DEFAULT-VALUE}).")
    long seed;

    @Override
    void perform() throws IOException, InterruptedException {
        Report report = Demo.run(seed, basePort, this::narrate);
        output.result(report, () -> Demo.summary(report));
        failIf(!report.passed());
    }
}
