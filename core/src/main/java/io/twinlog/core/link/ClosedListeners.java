package io.twinlog.core.link;

import io.twinlog.core.call.Call;
import io.twinlog.core.store.StateCodec;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The listeners that followed a link which this cluster did not write when it was deleted. Running clients still know
 * their addresses, and would take the copy for the original, so they serve nobody until the operator says so.
 */
public record ClosedListeners(Set<String> names) {
    /** They are stored like a link's attachment. */
    public static final String OWNER = StateCodec.CLUSTER;

    public static final String KEY = "closed";
    public static final ClosedListeners NONE = new ClosedListeners(Set.of());

    /** Opens them all. An operator sends it to a broker, which sends it to the controller. */
    public record ReopenListeners() implements Call<ClosedListeners> {}

    /** @param next null if the link is deleted */
    public ClosedListeners after(@Nullable Link current, @Nullable Link next) {
        Set<String> closed = new TreeSet<>(names);
        if (next != null) {
            next.spec().followingListeners().forEach(name -> closed.remove(normal(name)));
        } else if (current != null && !current.state().inOffice()) {
            current.spec().followingListeners().forEach(name -> closed.add(normal(name)));
        }
        return new ClosedListeners(closed);
    }

    public boolean includes(String listener) {
        return !names.isEmpty() && names.contains(normal(listener));
    }

    private static String normal(String listener) {
        return listener.toUpperCase(Locale.ROOT);
    }
}
