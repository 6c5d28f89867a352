package io.twinlog.core.point;

import io.twinlog.core.link.PartitionId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Groups things that share a partition, directly or through others. */
final class Overlaps {
    private final int[] parents;

    private Overlaps(int size) {
        parents = IntStream.range(0, size).toArray();
    }

    /**
     * Each group keeps the order of the list. Two that only read the same partition stay apart.
     *
     * @param writes whether a thing's members hold output of its own that a reader depends on
     */
    static <T> Collection<List<T>> group(
            List<T> things,
            Function<T, Set<PartitionId>> members,
            Function<T, Set<PartitionId>> reads,
            Predicate<T> writes) {
        Overlaps overlaps = new Overlaps(things.size());
        Map<PartitionId, Integer> owners = new HashMap<>();
        Set<PartitionId> written = new HashSet<>();
        for (int i = 0; i < things.size(); i++) {
            for (PartitionId member : members.apply(things.get(i))) {
                overlaps.join(i, owners.putIfAbsent(member, i));
            }
            if (writes.test(things.get(i))) {
                written.addAll(members.apply(things.get(i)));
            }
        }
        for (int i = 0; i < things.size(); i++) {
            for (PartitionId input : reads.apply(things.get(i))) {
                overlaps.join(i, written.contains(input) ? owners.get(input) : null);
            }
        }
        Map<Integer, List<T>> groups = new LinkedHashMap<>();
        for (int i = 0; i < things.size(); i++) {
            groups.computeIfAbsent(overlaps.root(i), root -> new ArrayList<>()).add(things.get(i));
        }
        return groups.values();
    }

    private void join(int one, @Nullable Integer other) {
        if (other != null) {
            parents[root(one)] = root(other);
        }
    }

    private int root(int thing) {
        int at = thing;
        while (parents[at] != at) {
            parents[at] = parents[parents[at]];
            at = parents[at];
        }
        return at;
    }
}
