package io.twinlog.core.permissions;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The history of one ACL, quota, credential or group setting, which outlives it.
 *
 * @param changed by cluster ID, the time of the last change made there. Only times of one cluster are compared, except
 *     to choose between two values that were set at once.
 * @param imported whether it is an ACL on many names that came from the other cluster, and so applies to linked ones only
 * @param pending whether its last change was a revocation that the other cluster has not been seen to have
 * @param since of an imported ACL, the {@linkplain Departures era} in which it came
 * @param lifted whether it is a denial on many names that the other cluster removed, and so applies to unlinked ones only
 * @param until the era in which it was lifted
 * @param forfeited whether it is a grant that does not cross, and that this cluster lost by the other's revocation
 * @param own null if there are none, and before release 0.6.0
 */
public record Stamp(
        Map<String, Long> changed,
        boolean imported,
        boolean pending,
        int since,
        boolean lifted,
        int until,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean forfeited,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable OwnChanges own) {
    /** Of what nobody has changed since the clusters were linked. */
    public static final Stamp NONE = new Stamp(Map.of(), false, false, 0, false, 0, false, null);

    /** With another history, for the same names. */
    public Stamp after(Map<String, Long> changes, boolean nowPending) {
        return new Stamp(changes, imported, nowPending, since, lifted, until, forfeited, own);
    }

    /** With the same history, for other names. */
    public Stamp reaching(boolean nowImported, int nowSince) {
        return new Stamp(changed, nowImported, pending, nowSince, false, 0, false, own);
    }

    Stamp liftedIn(int era) {
        return new Stamp(changed, imported, pending, since, true, era, false, own);
    }

    Stamp asForfeited(boolean now) {
        return new Stamp(changed, imported, pending, since, lifted, until, now, own);
    }

    public Stamp with(@Nullable OwnChanges changes) {
        return new Stamp(changed, imported, pending, since, lifted, until, forfeited, changes);
    }

    public OwnChanges ownChanges() {
        return Objects.requireNonNullElse(own, OwnChanges.NONE);
    }

    /** Whether its ACL applies to fewer names than Kafka lists. */
    public boolean narrowed() {
        return imported || lifted;
    }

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

    /** Empty if nobody has changed it, or both did at the same time. */
    Optional<String> lastChanger() {
        List<String> last = changed.keySet().stream()
                .filter(cluster -> changed.getOrDefault(cluster, 0L) == latest())
                .toList();
        return last.size() == 1 ? Optional.of(last.get(0)) : Optional.empty();
    }

    public long latest() {
        return changed.values().stream().reduce(0L, Math::max);
    }
}
