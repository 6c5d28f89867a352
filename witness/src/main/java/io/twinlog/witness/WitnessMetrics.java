package io.twinlog.witness;

import io.twinlog.core.call.LeaseCalls.AskWitness;
import io.twinlog.core.call.LeaseCalls.Grant;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.UUID;
import java.util.function.LongSupplier;

/** What a witness has done since its start, in Prometheus's text format. */
final class WitnessMetrics {
    private static final int MOST_LINKS = 200;

    private final LongSupplier nanos;
    private final long startedNanos;
    /** The latest last. */
    private final Map<UUID, Long> grantedNanos = new LinkedHashMap<>();

    private long granted;
    private long refused;
    private long turnedAway;

    WitnessMetrics(LongSupplier nanos) {
        this.nanos = nanos;
        startedNanos = nanos.getAsLong();
    }

    synchronized Grant count(AskWitness ask, Grant answer) {
        if (!answer.granted()) {
            refused++;
            return answer;
        }
        granted++;
        grantedNanos.remove(ask.seat().link());
        grantedNanos.put(ask.seat().link(), nanos.getAsLong());
        if (grantedNanos.size() > MOST_LINKS) {
            grantedNanos.remove(grantedNanos.keySet().iterator().next());
        }
        return answer;
    }

    synchronized void turnedAway() {
        turnedAway++;
    }

    synchronized String text() {
        StringBuilder text = new StringBuilder("""
                # TYPE twinlog_witness_uptime_seconds gauge
                twinlog_witness_uptime_seconds %s
                # TYPE twinlog_witness_leases_total counter
                twinlog_witness_leases_total{outcome="granted"} %s
                twinlog_witness_leases_total{outcome="refused"} %s
                # TYPE twinlog_witness_unadmitted_calls_total counter
                twinlog_witness_unadmitted_calls_total %s
                # TYPE twinlog_witness_grant_age_seconds gauge
                """.formatted(secondsSince(startedNanos), granted, refused, turnedAway));
        grantedNanos.forEach((link, then) -> text.append(
                "twinlog_witness_grant_age_seconds{link_id=\"%s\"} %s\n".formatted(link, secondsSince(then))));
        return text.toString();
    }

    private double secondsSince(long thenNanos) {
        return (nanos.getAsLong() - thenNanos) / 1e9;
    }
}
