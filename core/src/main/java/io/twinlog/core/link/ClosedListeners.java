package io.twinlog.core.link;

import io.twinlog.core.Call;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The listeners that followed a link which this cluster did not write when it was deleted. Running clients still know
 * their addresses, and would take the copy for the original, so they serve nobody until the operator says so.
 *
 * @param former by link, the listeners that have stopped following it, whose clients may know both clusters just the same
 */
public record ClosedListeners(Set<String> names, Map<String, Set<String>> former) {
    /** They are stored like a link's attachment. */
    public static final String OWNER = StateCodec.CLUSTER;

    public static final String KEY = "closed";
    public static final ClosedListeners NONE = new ClosedListeners(Set.of(), Map.of());

    /** Opens them all, and forgets the former ones. An operator sends it to a broker, which sends it to the controller. */
    public record ReopenListeners() implements Call<ClosedListeners> {}

    public ClosedListeners {
        former = Objects.requireNonNullElse(former, Map.of());
    }

    /** @param next null if the link is deleted */
    public ClosedListeners after(@Nullable Link current, @Nullable Link next) {
        Set<String> closed = new TreeSet<>(names);
        Set<String> unfollowed = new TreeSet<>();
        Map<String, Set<String>> byLink = new TreeMap<>(former);
        if (current != null) {
            unfollowed.addAll(formerOf(current));
            unfollowed.addAll(following(current));
            byLink.remove(current.name());
        }
        if (next != null) {
            // One that it shared with a deleted link stays noted, for when the last of them has gone.
            closed.removeIf(listener -> following(next).contains(listener)
                    && (current == null || !following(current).contains(listener)));
            byLink.put(next.name(), unfollowed);
            byLink.replaceAll((link, listeners) -> listeners.stream()
                    .filter(listener -> !following(next).contains(listener))
                    .collect(Collectors.toCollection(TreeSet::new)));
            byLink.values().removeIf(Set::isEmpty);
        } else if (current != null && !current.state().inOffice()) {
            closed.addAll(unfollowed);
        }
        return new ClosedListeners(closed, byLink);
    }

    public ClosedListeners without(Set<String> reopened) {
        Set<String> closed = new TreeSet<>(names);
        closed.removeAll(reopened);
        return new ClosedListeners(closed, former);
    }

    public Set<String> formerOf(Link link) {
        return former.getOrDefault(link.name(), Set.of());
    }

    public boolean includes(String listener) {
        return !names.isEmpty() && names.contains(normal(listener));
    }

    private static Set<String> following(Link link) {
        return following(link.spec());
    }

    public static Set<String> following(LinkSpec spec) {
        return spec.followingListeners().stream().map(ClosedListeners::normal).collect(Collectors.toSet());
    }

    public static String normal(String listener) {
        return listener.toUpperCase(Locale.ROOT);
    }
}
