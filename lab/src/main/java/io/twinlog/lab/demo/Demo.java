package io.twinlog.lab.demo;

import io.twinlog.lab.drill.Drill;
import io.twinlog.lab.drill.Report;
import io.twinlog.lab.drill.check.FlipFigures;
import io.twinlog.lab.drill.plan.Profiles;
import java.io.IOException;
import java.nio.file.Files;
import java.util.function.Consumer;

/** The main job on a small local pair: a drill that is told as a story and always cleans up after a pass. */
public final class Demo {

    private Demo() {}

    /** @param basePort the first of the sandbox's ports, or zero for any free range */
    public static Report run(long seed, int basePort, Consumer<String> narrator)
            throws IOException, InterruptedException {
        narrator.accept("Two stock Kafka clusters, unmodified clients, and four changes of writer. About two minutes.");
        Report report = new Drill(
                        Profiles.load("demo"),
                        seed,
                        Files.createTempDirectory("twinlog-demo"),
                        basePort,
                        false,
                        narrator)
                .run();
        narrator.accept(report.passed() ? "Stopped every process and removed their files." : "Stopped every process.");
        return report;
    }

    /** What a passed demo showed, in words. A failed one gets the drill's full report. */
    public static String summary(Report report) {
        if (!report.passed()) {
            return report.text();
        }
        StringBuilder text = new StringBuilder(
                "\nFrom each command until every partition was written and every group was reading again:\n");
        for (FlipFigures flip : report.flips()) {
            text.append("  %-10s to %s  %4.1f s, %d acknowledged records lost\n"
                    .formatted(flip.step(), flip.to(), flip.flipS(), flip.recordsLost()));
        }
        return text
                + """

        Checked %,d records and %,d transactions. Every promise held:
          P1  Both clusters hold the same record at every offset, and each reported cut was exact.
          P2  Only one cluster accepted writes at any time.
          P3  No group skipped a record.
          P4  No retry made a duplicate, and no new record was taken for one.
          P5  Every transaction is whole, and the pipeline processed each input once.
          P6  Whatever the failover lost is reported, is in quarantine, and stayed gone.
          P7  Lossless failovers (%d here) took back nothing that a client was told.
        """.formatted(
                                report.figures().get("records_checked"),
                                report.figures().get("transactions_checked"),
                                report.figures().get("lossless_failovers"));
    }
}
