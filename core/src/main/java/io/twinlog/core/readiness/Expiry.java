package io.twinlog.core.readiness;

import io.twinlog.core.report.Problem;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;

/**
 * The end of a certificate. An open connection outlives it, so nothing else would show it in time.
 *
 * @param use where it is presented, as the end of a sentence
 * @param root whether it is a chain's copy of its root, which the other side may have renewed
 */
public record Expiry(String subject, String use, Instant end, boolean root) {
    private static final Duration WARNING = Duration.ofDays(30);

    public Optional<Problem> problem(Instant now) {
        boolean expired = now.isAfter(end);
        return now.plus(WARNING).isBefore(end)
                ? Optional.empty()
                : Optional.of(new Problem(
                        "certificate-expires",
                        expired && !root,
                        "The certificate " + subject + " " + use + (expired ? " expired at " : " expires at ") + end
                                + ".",
                        root
                                ? "Renew it in the chain and in the trust stores; from then on a client may refuse it."
                                : "Replace it; from then on every new connection fails."));
    }
}
