package io.twinlog.core.link;

import io.twinlog.core.report.FlipReport;
import java.time.Duration;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A flip as it was ordered. It is stored, so that any driver can finish it.
 *
 * @param id tells one attempt from the next
 * @param vouched whether the operator's word stands in for the witness and the arming
 * @param timeoutMs how long a switchover may pause writes
 * @param phaseMs the phases that the old writer timed before it handed over
 * @param keepsTransactions whether open transactions are to cross as they are; see {@link #ending}
 * @param fencedTerm in a handover, the term that the standby had when it held the final point; 0 before release 0.3.0
 * @param takesBack whether this failover promotes a cluster that has not followed since it last wrote, so that its own
 *     coordinators may know more than its shadows
 * @param lossless the verdict on a failover of a synchronous link: it takes back nothing that a client was told
 * @param doubt otherwise why it may; null on an asynchronous link
 */
public record Order(
        UUID id,
        FlipReport.Kind kind,
        String orderedBy,
        boolean vouched,
        long timeoutMs,
        Map<String, Long> phaseMs,
        boolean keepsTransactions,
        int fencedTerm,
        boolean takesBack,
        boolean lossless,
        @Nullable String doubt) {
    /** As good as none, and every timer can count it. */
    private static final long LONGEST_TIMEOUT_MS = Duration.ofDays(365).toMillis();

    public Order {
        timeoutMs = Math.min(timeoutMs, LONGEST_TIMEOUT_MS);
    }

    public Order(
            UUID id,
            FlipReport.Kind kind,
            String orderedBy,
            boolean vouched,
            long timeoutMs,
            Map<String, Long> phaseMs) {
        this(id, kind, orderedBy, vouched, timeoutMs, phaseMs, false, 0, false, false, null);
    }

    public Order keepingTransactions(boolean keeps) {
        return new Order(
                id, kind, orderedBy, vouched, timeoutMs, phaseMs, keeps, fencedTerm, takesBack, lossless, doubt);
    }

    public Order withPhases(Map<String, Long> timed) {
        return new Order(
                id,
                kind,
                orderedBy,
                vouched,
                timeoutMs,
                timed,
                keepsTransactions,
                fencedTerm,
                takesBack,
                lossless,
                doubt);
    }

    /** The failover that undoes this switchover. */
    public Order takenBackBy(String whom) {
        return new Order(
                id, FlipReport.Kind.FAILOVER, whom, false, 0, Map.of(), keepsTransactions, 0, true, false, null);
    }

    /** @param found null for a lossless failover */
    public Order judged(@Nullable String found) {
        return new Order(
                id,
                kind,
                orderedBy,
                vouched,
                timeoutMs,
                phaseMs,
                keepsTransactions,
                fencedTerm,
                takesBack,
                found == null,
                found);
    }

    /** An order that is repeated half-way changes no verdict, since cuts may have been made by it. */
    public Order judgedAs(Order begun) {
        return new Order(
                id,
                kind,
                orderedBy,
                vouched,
                timeoutMs,
                phaseMs,
                keepsTransactions,
                fencedTerm,
                takesBack,
                begun.lossless,
                begun.doubt);
    }

    public Order takingBack(boolean back) {
        return new Order(
                id, kind, orderedBy, vouched, timeoutMs, phaseMs, keepsTransactions, fencedTerm, back, lossless, doubt);
    }

    /** Whether this takes back a handover that nobody wrote under, and so drops and aborts nothing. */
    public boolean resumes() {
        return kind == FlipReport.Kind.FAILOVER && keepsTransactions;
    }

    /** @param held whether the link's writer waits for its standby */
    public Ending ending(boolean held) {
        if (kind == FlipReport.Kind.FAILOVER) {
            return resumes() ? Ending.RESUMPTION : lossless ? Ending.LOSSLESS_FAILOVER : Ending.LOSSY_FAILOVER;
        }
        return keepsTransactions ? Ending.SWITCHOVER : held ? Ending.ABORTING_SWITCHOVER : Ending.CUTTING_SWITCHOVER;
    }

    public Order fencedAt(int term) {
        return new Order(
                id, kind, orderedBy, vouched, timeoutMs, phaseMs, keepsTransactions, term, takesBack, lossless, doubt);
    }
}
