package io.twinlog.suite;

import java.time.Duration;

/** What a job is, how long it may take, and what one is taken to cost until it has been measured. */
enum Kind {
    LINT(Duration.ofMinutes(30), new Cost(200, 400, 2000)),
    UNIT(Duration.ofMinutes(45), new Cost(10, 20, 600)),
    CLASS(Duration.ofMinutes(25), new Cost(300, 660, 5000)),
    CASE(Duration.ofMinutes(10), new Cost(60, 110, 2000));

    final Duration limit;
    final Cost guess;

    Kind(Duration limit, Cost guess) {
        this.limit = limit;
        this.guess = guess;
    }

    /** Such a job fails if it is starved, and begins with a burst of work. */
    boolean startsSandboxes() {
        return this == CLASS || this == CASE;
    }
}
