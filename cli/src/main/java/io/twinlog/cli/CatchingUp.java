package io.twinlog.cli;

import io.twinlog.core.ErrorCode;
import io.twinlog.core.Refusal;
import io.twinlog.core.link.LinkStatus;
import io.twinlog.core.report.PartitionLag;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A rejoin ends at its first recovery point, which on a full line is old by then. The command waits for the rest. */
final class CatchingUp {
    private static final Duration CLOSE = Duration.ofSeconds(5);
    private static final Duration PATIENCE = Duration.ofMinutes(1);

    private @Nullable PartitionLag worst;
    private long fewestRecords = Long.MAX_VALUE;
    private long gainedNanos;
    private boolean heard;

    CatchingUp(long nowNanos) {
        gainedNanos = nowNanos;
    }

    /**
     * What the command still waits for. Refused once the backlog has stopped shrinking.
     *
     * @param status null if the cluster gave none
     */
    Optional<String> after(@Nullable LinkStatus status, long nowNanos) {
        if (status != null) {
            note(status, nowNanos);
        }
        boolean overdue = nowNanos - gainedNanos > PATIENCE.toNanos();
        if (!heard) {
            if (overdue) {
                throw new Refusal(
                        ErrorCode.NOT_READY,
                        "This cluster has rejoined, but has given no status for a minute, so its lag is not known; "
                                + "see 'twinlog check'. Repeat the command to wait again and get the report.");
            }
            return Optional.of("promotable; asking how far behind it is");
        }
        if (worst == null) {
            return Optional.empty();
        }
        String behind = "%s behind in %s-%d".formatted(Text.time(worst.lagMs()), worst.topic(), worst.partition());
        if (overdue) {
            throw new Refusal(
                    ErrorCode.NOT_READY,
                    "This cluster has rejoined and is promotable, but it is " + behind + ", and has gained nothing for "
                            + "a minute; see 'twinlog check'. Repeat the command to wait again and get the report.");
        }
        return Optional.of("promotable, and catching up: " + behind);
    }

    private void note(LinkStatus status, long nowNanos) {
        heard = true;
        List<PartitionLag> late = status.lags().stream()
                .filter(lag -> lag.lagMs() != null && lag.lagMs() > CLOSE.toMillis())
                .filter(lag -> status.phase().mirrors() && !status.zeroLoss())
                .toList();
        worst = late.stream().max(Comparator.comparing(PartitionLag::lagMs)).orElse(null);
        long records = late.stream()
                .mapToLong(lag -> Objects.requireNonNullElse(lag.lagRecords(), 0L))
                .sum();
        if (records < fewestRecords) {
            fewestRecords = records;
            gainedNanos = nowNanos;
        }
    }
}
