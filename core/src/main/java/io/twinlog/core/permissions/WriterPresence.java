package io.twinlog.core.permissions;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Whether a link's writer answered when a client asked its standby for something. The standby's controller dials nobody,
 * so it has the client's request repeated until its driver's word is later than the request.
 */
public final class WriterPresence {
    /** For so long every call to the writer must have failed, or be unanswered. */
    public static final Duration SILENCE = Duration.ofSeconds(2);

    private static final Duration FRESH = Duration.ofSeconds(1);
    private static final Duration PATIENCE = Duration.ofSeconds(8);

    private final Map<UUID, Heard> heard = new HashMap<>();
    private final Map<Object, Long> askedNanos = new HashMap<>();

    public enum Verdict {
        ANSWERS,
        SILENT,
        /** Ask again. */
        PENDING,
        /** The driver says nothing. */
        UNKNOWN
    }

    /**
     * The driver's word.
     *
     * @param answeredAgoMs since it sent the last call that the other cluster answered as the writer; null if none
     */
    public record Word(@Nullable Long answeredAgoMs, boolean silent) {}

    private record Heard(Word word, long atNanos) {}

    public void hear(UUID link, Word word, long nowNanos) {
        heard.put(link, new Heard(word, nowNanos));
    }

    /** @param request equal for its repeats */
    public Verdict judge(UUID link, Object request, long nowNanos) {
        askedNanos.values().removeIf(asked -> nowNanos - asked > 2 * PATIENCE.toNanos());
        long asked = askedNanos.computeIfAbsent(request, first -> nowNanos);
        Verdict verdict = judge(heard.get(link), asked, nowNanos);
        if (verdict != Verdict.PENDING) {
            askedNanos.remove(request);
        }
        return verdict;
    }

    private static Verdict judge(@Nullable Heard last, long asked, long now) {
        if (last != null) {
            Long ago = last.word().answeredAgoMs();
            if (ago != null && last.atNanos() - Duration.ofMillis(ago).toNanos() - asked >= 0) {
                return Verdict.ANSWERS;
            }
            if (last.word().silent() && now - last.atNanos() < FRESH.toNanos()) {
                return Verdict.SILENT;
            }
        }
        return now - asked < PATIENCE.toNanos() ? Verdict.PENDING : Verdict.UNKNOWN;
    }
}
