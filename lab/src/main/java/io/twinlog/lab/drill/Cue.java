package io.twinlog.lab.drill;

import io.twinlog.core.Refusal;
import io.twinlog.lab.drill.plan.Moment;
import io.twinlog.lab.drill.record.Clock;
import io.twinlog.lab.sandbox.Await;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** Watches the brokers' logs, from its creation on, for a moment of a flip. */
final class Cue {
    private static final Duration POLL = Duration.ofMillis(1);

    private final Moment moment;
    private final Pattern line;
    private final Map<Path, Long> readUpTo = new HashMap<>();
    private volatile long giveUpUs = Long.MAX_VALUE;
    private boolean seen;

    Cue(Moment moment, List<Path> logs) {
        this.moment = moment;
        this.line = Pattern.compile(moment.logLine());
        this.seen = moment == Moment.START;
        logs.forEach(log -> readUpTo.put(log, log.toFile().length()));
    }

    void giveUpIn(Duration limit) {
        giveUpUs = Clock.nowUs() + limit.toNanos() / 1_000;
    }

    void await() {
        Await.until(
                Duration.ofHours(1), POLL, () -> look() || Clock.nowUs() > giveUpUs, () -> "The command never ended.");
        if (!seen) {
            throw new Refusal("no broker logged the moment '" + moment + "'");
        }
    }

    private boolean look() {
        readUpTo.replaceAll((log, position) -> log.toFile().length() > position ? read(log, position) : position);
        return seen;
    }

    /** Reads whole lines, and returns where the next begins. */
    private long read(Path log, long position) {
        try (InputStream in = Files.newInputStream(log)) {
            in.skipNBytes(position);
            String text = new String(in.readAllBytes(), StandardCharsets.ISO_8859_1);
            seen |= line.matcher(text).find();
            return position + text.lastIndexOf('\n') + 1;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
