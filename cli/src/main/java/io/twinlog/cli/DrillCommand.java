package io.twinlog.cli;

import io.twinlog.lab.drill.Drill;
import io.twinlog.lab.drill.Report;
import io.twinlog.lab.drill.plan.Profile;
import io.twinlog.lab.drill.plan.Profiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "drill",
        description = "Run load, faults and flips on a local pair, and check every promise. Exits with 1 if one broke.",
        footer = {
            "  twinlog drill --profile smoke --seed 1",
            "  twinlog drill --profile my.profile --seed 7 --dir /tmp/drill --keep"
        },
        subcommands = {
            DrillSteps.Prepare.class,
            DrillSteps.RunLoad.class,
            DrillSteps.Sample.class,
            DrillSteps.RunFlip.class,
            DrillSteps.NoteFault.class,
            DrillSteps.RunCheck.class,
            DrillSteps.Time.class,
            DrillSteps.Plot.class
        })
final class DrillCommand extends Narrated {
    @Mixin
    Choice choice;

    @Option(
            names = "--dir",
            description = "An empty folder for the clusters and the evidence. Default: a temporary one.")
    @Nullable
    Path dir;

    @Option(names = "--keep", description = "Keep the folder even if the drill passes.")
    boolean keep;

    @Option(names = "--base-port", paramLabel = "PORT", description = "The first port to use. Default: any free range.")
    int basePort;

    @Override
    void perform() throws IOException, InterruptedException {
        Profile profile = choice.profile();
        Path folder = dir == null ? Files.createTempDirectory("twinlog-drill") : dir;
        Report report = new Drill(profile, choice.seed, folder, basePort, keep, this::narrate).run();
        output.result(report, () -> report.timeTable() + report.text());
        failIf(!report.passed());
    }

    static final class Names implements Iterable<String> {
        @Override
        public Iterator<String> iterator() {
            return Profiles.NAMES.iterator();
        }
    }

    /** Which drill to run. */
    static final class Choice {
        @Option(
                names = "--profile",
                defaultValue = "smoke",
                paramLabel = "NAME|FILE",
                description = "One of ${COMPLETION-CANDIDATES}, or a file (${DEFAULT-VALUE}).",
                completionCandidates = Names.class)
        String name;

        @Option(
                names = "--seed",
                defaultValue = "1",
                paramLabel = "N",
                description = "Chooses the traffic and the faults (${DEFAULT-VALUE}).")
        long seed;

        @Option(names = "--mode", paramLabel = "sync|async", description = "The link's mode. Default: the profile's.")
        @Nullable
        String mode;

        Profile profile() {
            return mode == null ? Profiles.load(name, seed) : Profiles.load(name, seed, mode);
        }
    }
}
