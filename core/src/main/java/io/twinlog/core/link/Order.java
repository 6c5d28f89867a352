package io.twinlog.core.link;

import io.twinlog.core.report.FlipReport;
import java.util.Map;
import java.util.UUID;

/**
 * A flip as it was ordered. It is stored, so that any driver can finish it.
 *
 * @param id tells one attempt from the next
 * @param vouched whether the operator's word stands in for the witness and the arming
 * @param timeoutMs how long a switchover may pause writes
 * @param phaseMs the phases that the old writer timed before it handed over
 */
public record Order(
        UUID id, FlipReport.Kind kind, String orderedBy, boolean vouched, long timeoutMs, Map<String, Long> phaseMs) {
    public Order withPhases(Map<String, Long> timed) {
        return new Order(id, kind, orderedBy, vouched, timeoutMs, timed);
    }
}
