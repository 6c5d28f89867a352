package io.twinlog.suite;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The entry point of {@code run-tests}: which jobs to run. */
@Command(
        name = "run-tests",
        sortOptions = false,
        description = "Runs the lint, the unit tests, the system test classes and the cases, as many at a time as fit.")
public final class Suite implements Callable<Integer> {
    private static final String QUICK_SYSTEM_TEST = "DemoIT";
    private static final int QUICK_CPU_SECONDS = 60;

    /** Ten minutes, less the build. */
    private static final int CHANGED_SECONDS = 560;

    @Parameters(paramLabel = "PATTERN", description = "Only these: a part of a name, such as OutageIT or replay/.")
    List<Pattern> patterns = new ArrayList<>();

    @Option(names = "--quick", description = "Also, or only: the lint, all but the longest unit tests, and the demo.")
    boolean quick;

    @Option(
            names = "--changed",
            description = "As --quick, and then the tests nearest to your change, for ten minutes.")
    boolean changed;

    @Option(names = "--since", paramLabel = "COMMIT", description = "What your change is measured from (main).")
    String since = "main";

    @Option(names = "--failed", description = "Also, or only: those that failed when they last ran.")
    boolean failed;

    @Option(names = "--kinds", split = ",", paramLabel = "KIND", description = "Only some of lint,unit,class,case.")
    Set<Kind> kinds = EnumSet.allOf(Kind.class);

    @Option(names = "--cores", paramLabel = "N", description = "Plan for this many cores (all).")
    int cores = Runtime.getRuntime().availableProcessors();

    @Option(names = "-D", paramLabel = "NAME=VALUE", description = "A system property for the test classes.")
    Map<String, String> properties = new TreeMap<>();

    @Option(names = "--list", description = "Name the chosen ones, and run nothing.")
    boolean list;

    @Option(names = "--store-costs", description = "Put what earlier runs measured in costs.csv, and run nothing.")
    boolean storeCosts;

    @Option(names = "--help", usageHelp = true, description = "Show this help.")
    boolean help;

    private final Checkout checkout;

    Suite(Checkout checkout) {
        this.checkout = checkout;
    }

    public static void main(String[] arguments) throws IOException {
        Suite suite = new Suite(
                new Checkout(Path.of(System.getProperty("twinlog.root", "")).toRealPath()));
        System.exit(
                new CommandLine(suite).setCaseInsensitiveEnumValuesAllowed(true).execute(arguments));
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        List<Job> all = checkout.jobs();
        for (Pattern pattern : patterns) {
            if (all.stream().noneMatch(job -> pattern.matcher(job.name()).find())) {
                System.err.println("No test is named like '" + pattern + "'; see --list.");
                return CommandLine.ExitCode.USAGE;
            }
        }
        List<Job> chosen = changed
                ? nearestFirst(all)
                : all.stream().filter(this::isChosen).toList();
        if (storeCosts) {
            storeCosts(all);
        } else if (list) {
            chosen.forEach(job -> System.out.println(job.name()));
        } else if (!run(chosen, all.size())) {
            return CommandLine.ExitCode.SOFTWARE;
        }
        return CommandLine.ExitCode.OK;
    }

    private boolean run(List<Job> chosen, int allJobs) throws IOException, InterruptedException {
        Report report = new Report(System.out, checkout);
        long memoryMib = Runner.MACHINE.getTotalMemorySize() >> 20;
        report.say("%d to run, on %d cores and %d GiB.", chosen.size(), cores, memoryMib >> 10);
        List<Job> jobs = new ArrayList<>();
        for (Job job : chosen) {
            if (job.kind() == Kind.CASE && !checkout.hasPython()) {
                report.say("skipped %s, which needs the Python that .ci/run installs", job.name());
                report.skip();
            } else {
                jobs.add(job);
            }
        }
        int machineCores = Runtime.getRuntime().availableProcessors();
        Schedule schedule = changed
                ? new Schedule(jobs, cores, machineCores, memoryMib, CHANGED_SECONDS)
                : new Schedule(jobs, cores, machineCores, memoryMib);
        boolean pays = schedule.systemTestsWaiting() >= PreparedRelease.PAYS_FROM && System.getenv("RELEASE") == null;
        try (PreparedRelease prepared = pays ? PreparedRelease.begin(checkout) : null) {
            new Runner(schedule, new Programs(checkout, properties, prepared), report).runAll();
            Optional.ofNullable(prepared).flatMap(PreparedRelease::failure).ifPresent(why -> report.say("%s", why));
        }
        if (changed) {
            report.leftOut(schedule.leftOut(), allJobs - chosen.size());
        }
        return report.finish();
    }

    /** Those that were asked for lead, but for the quick unit tests, which are as near as their files are. */
    private List<Job> nearestFirst(List<Job> all) throws IOException, InterruptedException {
        History history = new History(checkout.root());
        Nearness nearness = new Nearness(history.changedSince(since), history.commits());
        Map<Job, Double> nearnesses = new HashMap<>();
        for (Job job : all) {
            Path file = checkout.file(job);
            nearnesses.put(
                    job,
                    job.kind() == Kind.LINT || (job.kind() != Kind.UNIT && isChosen(job))
                            ? Double.MAX_VALUE
                            : nearness.of(checkout.root().relativize(file).toString(), Files.readString(file)));
        }
        return all.stream()
                .filter(job -> isChosen(job) || (kinds.contains(job.kind()) && nearnesses.getOrDefault(job, 0.0) > 0))
                .sorted(Comparator.comparing(job -> -nearnesses.getOrDefault(job, 0.0)))
                .toList();
    }

    private boolean isChosen(Job job) {
        return kinds.contains(job.kind())
                && ((patterns.isEmpty() && !quick && !changed && !failed)
                        || patterns.stream()
                                .anyMatch(pattern -> pattern.matcher(job.name()).find())
                        || ((quick || changed) && isQuick(job))
                        || (failed && Files.exists(checkout.folder(job))));
    }

    private static boolean isQuick(Job job) {
        return switch (job.kind()) {
            case LINT -> true;
            case UNIT -> job.cost().cpuSeconds() <= QUICK_CPU_SECONDS;
            case CLASS, CASE -> job.name().equals(QUICK_SYSTEM_TEST);
        };
    }

    private void storeCosts(List<Job> all) throws IOException {
        Map<String, Cost> costs = Costs.read(checkout.storedCosts());
        costs.putAll(Costs.read(checkout.measuredCosts()));
        costs.keySet().retainAll(all.stream().map(Job::name).toList());
        Costs.write(checkout.storedCosts(), costs);
    }
}
