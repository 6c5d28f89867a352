package io.twinlog.suite;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** Starts jobs as the schedule allows, watches them and the machine, and reports them as they end. */
final class Runner {
    static final OperatingSystemMXBean MACHINE = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);

    private static final long TURN_MS = 100;
    private static final int LOOKS_A_NOTE = 60;

    private final Schedule schedule;
    private final Programs programs;
    private final Report report;
    private final Map<Job, Run> running = new ConcurrentHashMap<>();
    private final BlockingQueue<Outcome> ended = new LinkedBlockingQueue<>();
    private double nextLookAtSeconds;
    private double load;
    private double sumOfLoads;
    private int looks;

    Runner(Schedule schedule, Programs programs, Report report) {
        this.schedule = schedule;
        this.programs = programs;
        this.report = report;
    }

    void runAll() throws IOException, InterruptedException {
        Runtime.getRuntime().addShutdownHook(new Thread(() -> running.values().forEach(Run::kill)));
        Files.createDirectories(programs.checkout().runs());
        while (schedule.waiting() > 0 || !running.isEmpty()) {
            double nowSeconds = report.elapsed().toMillis() / 1000.0;
            if (nowSeconds >= nextLookAtSeconds) {
                nextLookAtSeconds = nowSeconds + 1;
                look();
            }
            schedule.next(List.copyOf(running.keySet()), load, nowSeconds).ifPresent(this::start);
            Outcome outcome = ended.poll(TURN_MS, TimeUnit.MILLISECONDS);
            if (outcome != null) {
                running.remove(outcome.job());
                report.add(outcome);
                noteCost(outcome);
                if (programs.prepared() != null) {
                    programs.prepared().ended(outcome.job(), schedule.systemTestsWaiting());
                }
            }
        }
    }

    private void start(Job job) {
        Run run = new Run(job, programs, job.kind().limit);
        running.put(job, run);
        Thread thread = new Thread(() -> ended.add(run.toItsEnd()), job.name());
        thread.setDaemon(true);
        thread.setUncaughtExceptionHandler(
                (unused, error) -> ended.add(new Outcome(job, Count.FAILED, job.cost(), error.toString())));
        thread.start();
    }

    private void look() {
        Map<ProcessHandle, String> everyone = Family.everyone();
        running.values().forEach(run -> run.look(everyone));
        double now = MACHINE.getCpuLoad();
        now = now >= 0 ? now : 0;
        load = (load + now) / 2;
        sumOfLoads += now;
        if (++looks % LOOKS_A_NOTE == 0) {
            report.say(
                    "... %d running, given %.0f cores; %d waiting; the CPU was %.0f%% busy",
                    running.size(),
                    Schedule.cores(running.keySet()),
                    schedule.waiting(),
                    100 * sumOfLoads / LOOKS_A_NOTE);
            sumOfLoads = 0;
        }
    }

    private void noteCost(Outcome outcome) throws IOException {
        if (!outcome.failed()) {
            Map<String, Cost> costs = Costs.read(programs.checkout().measuredCosts());
            costs.put(outcome.job().name(), outcome.cost());
            Costs.write(programs.checkout().measuredCosts(), costs);
        }
    }
}
