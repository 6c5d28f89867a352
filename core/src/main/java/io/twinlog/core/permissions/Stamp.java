package io.twinlog.core.permissions;

import java.util.Map;
import java.util.TreeMap;

/**
 * The history of one ACL, quota, credential or group setting, which outlives it.
 *
 * @param changed by cluster ID, the time of the last change made there. Only times of one cluster are compared, except
 *     to choose between two values that were set at once.
 * @param imported whether it is an ACL on many names that came from the other cluster, and so applies to linked ones only
 * @param pending whether its last change was a revocation that the other cluster has not been seen to have
 */
public record Stamp(Map<String, Long> changed, boolean imported, boolean pending) {
    /** Of what nobody has changed since the clusters were linked. */
    public static final Stamp NONE = new Stamp(Map.of(), false, false);

    /** The wall clock keeps a cluster that was restored from a backup from repeating a time. */
    public Map<String, Long> changedAgain(String cluster, long wallMillis) {
        Map<String, Long> next = new TreeMap<>(changed);
        next.put(cluster, Math.max(wallMillis, latest() + 1));
        return next;
    }

    /** Whether this knows of every change that the other does. */
    boolean includes(Stamp other) {
        return other.changed.entrySet().stream()
                .allMatch(change -> changed.getOrDefault(change.getKey(), 0L) >= change.getValue());
    }

    Map<String, Long> joined(Stamp other) {
        Map<String, Long> both = new TreeMap<>(changed);
        other.changed.forEach((cluster, time) -> both.merge(cluster, time, Math::max));
        return both;
    }

    long latest() {
        return changed.values().stream().reduce(0L, Math::max);
    }
}
