package io.twinlog.agent.sync;

import io.twinlog.core.report.Problem;
import io.twinlog.core.sync.AccessEntry;
import io.twinlog.core.sync.Names;
import java.util.List;
import java.util.Map;

/** Why permissions did not cross over. */
public final class AccessProblems {
    private AccessProblems() {}

    /** @param reasons Kafka's, by entry */
    public static Problem refused(Map<String, String> reasons) {
        return new Problem(
                "access-refused",
                true,
                "Kafka refused the other cluster's " + Names.some(reasons.keySet()) + ": "
                        + reasons.values().iterator().next(),
                "Change them on the writer, upgrade the standby, or exclude their principals from the link.");
    }

    public static Problem keysWithheld(List<AccessEntry> keyless, boolean someAreMissing) {
        return new Problem(
                "keys-withheld",
                someAreMissing,
                "The line to the writer has no TLS, so the keys of " + names(keyless) + " do not cross over.",
                "Use SSL or SASL_SSL as peer.security.protocol, or set these passwords on the standby yourself.");
    }

    static String names(List<AccessEntry> entries) {
        return Names.some(entries.stream().map(AccessEntry::toString).toList());
    }
}
