package io.twinlog.suite;

import java.io.PrintStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** What a run prints: each verdict as it comes, and at the end the failures again and the count. */
final class Report {
    private final PrintStream out;
    private final Checkout checkout;
    private final long startNanos = System.nanoTime();
    private final List<Outcome> failures = new ArrayList<>();
    private Count total = Count.NONE;

    Report(PrintStream out, Checkout checkout) {
        this.out = out;
        this.checkout = checkout;
    }

    Duration elapsed() {
        return Duration.ofNanos(System.nanoTime() - startNanos);
    }

    void say(String format, Object... values) {
        Duration time = elapsed();
        out.printf(
                "[%2d:%02d] %s%n", time.toMinutes(), time.toSecondsPart(), String.format(Locale.ROOT, format, values));
    }

    void add(Outcome outcome) {
        total = total.plus(outcome.count());
        String verdict = outcome.failed() ? "FAILED" : outcome.count().passed() == 0 ? "skipped" : "ok";
        say(
                "%-7s %4d s %5d CPU s  %s",
                verdict,
                outcome.cost().seconds(),
                outcome.cost().cpuSeconds(),
                outcome.job().name());
        if (outcome.failed()) {
            failures.add(outcome);
            explain(outcome);
        }
    }

    void skip() {
        total = total.plus(Count.SKIPPED);
    }

    void leftOut(List<Job> late, int far) {
        if (!late.isEmpty()) {
            out.println("\nThere was no time for these, the nearest first:");
            late.forEach(job -> out.println("    " + job.name()));
        }
        say("Left out: %d for want of time, and %d with no known tie to the change.", late.size(), far);
    }

    /** Whether nothing failed. */
    boolean finish() {
        for (Outcome failure : failures) {
            out.println("\nFailed: " + failure.job().name());
            explain(failure);
        }
        if (!failures.isEmpty()) {
            out.println("To run these again: ./run-tests --failed");
        }
        say("Done. Skipped, as known issues or for want of a tool: %d.", total.skipped());
        out.println(total.passed() + " passed, " + total.failed() + " failed");
        return failures.isEmpty();
    }

    private void explain(Outcome failure) {
        out.print(failure.why().strip().indent(4));
        out.println("    Its logs are in " + checkout.folder(failure.job()));
    }
}
