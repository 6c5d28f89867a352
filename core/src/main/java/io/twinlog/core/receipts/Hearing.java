package io.twinlog.core.receipts;

import java.util.Set;
import java.util.TreeSet;

/**
 * Which of the standby's brokers some of the writer's are in touch with. See journal/only-a-lost-standby-degrades.md.
 *
 * @param heard those that have lately got a copy further, or said that they hear the writer
 * @param missed the others that lead a copy
 */
public record Hearing(Set<Integer> heard, Set<Integer> missed) {
    public static final Hearing NOBODY = new Hearing(Set.of(), Set.of());

    public Hearing {
        heard = new TreeSet<>(heard);
        missed = new TreeSet<>(missed);
        missed.removeAll(heard);
    }

    public Hearing plus(Hearing other) {
        return new Hearing(union(heard, other.heard), union(missed, other.missed));
    }

    private static Set<Integer> union(Set<Integer> one, Set<Integer> other) {
        Set<Integer> both = new TreeSet<>(one);
        both.addAll(other);
        return both;
    }

    /** For one broker's: whether the others are worth asking. A standby that is heard only waits for one of its own. */
    public boolean mayBeLost() {
        return heard.isEmpty() || !missed.isEmpty();
    }

    /** For the whole writer's. Half of a standby can still take over from the rest. */
    public boolean isLost() {
        return heard.isEmpty() || missed.size() > heard.size();
    }
}
