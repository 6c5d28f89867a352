package io.twinlog.cli;

import io.twinlog.core.Refusal;
import io.twinlog.core.report.KafkaFit;
import io.twinlog.core.store.Json;
import io.twinlog.lab.sandbox.Installation;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "check-kafka",
        description = "Check that the agent fits a Kafka installation, without starting it.",
        footer = "  twinlog check-kafka /opt/kafka")
final class CheckKafkaCommand extends BaseCommand {
    @Parameters(paramLabel = "FOLDER", description = "Kafka's folder, or the folder of its jars.")
    Path folder;

    @Override
    protected void run() throws InterruptedException {
        Path jars = Files.isDirectory(folder.resolve("libs")) ? folder.resolve("libs") : folder;
        if (!Files.isDirectory(jars)) {
            throw new Refusal(folder + " is not a folder; give the one that holds Kafka's 'libs'.");
        }
        try {
            // A process of its own, since this one has another Kafka's client on its class path.
            Process check = new ProcessBuilder(
                            Path.of(System.getProperty("java.home"), "bin", "java")
                                    .toString(),
                            "-javaagent:" + Installation.find().agentJar() + "=" + KafkaFit.ASK,
                            "-cp",
                            jars + File.separator + "*",
                            "-version")
                    .redirectError(ProcessBuilder.Redirect.INHERIT)
                    .start();
            String verdict = new String(check.getInputStream().readAllBytes(), StandardCharsets.UTF_8).strip();
            if (check.waitFor() != 0) {
                throw new Refusal(verdict);
            }
            // Kafka's logging may have printed before it.
            KafkaFit fit = Json.read(verdict.substring(verdict.lastIndexOf('\n') + 1), KafkaFit.class);
            output.result(fit, () -> describe(fit));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static String describe(KafkaFit fit) {
        String fits = "The agent fits Kafka " + fit.kafkaVersion() + ".";
        return fit.changedMethods().isEmpty()
                ? fits
                : fits + " These hooked methods have other code than in the release that Twinlog was tested on:\n  "
                        + String.join("\n  ", fit.changedMethods());
    }
}
