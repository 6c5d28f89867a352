package io.twinlog.suite;

/** Numbers of tests. */
record Count(long passed, long failed, long skipped) {
    static final Count NONE = new Count(0, 0, 0);
    static final Count PASSED = new Count(1, 0, 0);
    static final Count FAILED = new Count(0, 1, 0);
    static final Count SKIPPED = new Count(0, 0, 1);

    static Count parse(String text) {
        String[] words = text.strip().split(" ", -1);
        return new Count(Long.parseLong(words[0]), Long.parseLong(words[1]), Long.parseLong(words[2]));
    }

    String text() {
        return passed + " " + failed + " " + skipped;
    }

    Count plus(Count other) {
        return new Count(passed + other.passed, failed + other.failed, skipped + other.skipped);
    }
}
