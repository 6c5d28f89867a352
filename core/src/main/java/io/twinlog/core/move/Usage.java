package io.twinlog.core.move;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The names of a cluster, and which were seen to be used together.
 *
 * @param topics linked or not
 * @param groups the topics that each subscribes to or has offsets in
 * @param transactions what each transactional ID has used since its coordinators started
 * @param obstacles each completes "since ...", and gives the way on
 */
public record Usage(
        Set<String> topics,
        Map<String, Set<String>> groups,
        Set<String> shareGroups,
        Map<String, Used> transactions,
        List<String> obstacles) {

    /** @param topics those that it wrote, or committed offsets for */
    public record Used(Set<String> topics, Set<String> groups) {
        public Used and(Used more) {
            return new Used(union(topics, more.topics), union(groups, more.groups));
        }

        public boolean has(Used other) {
            return topics.containsAll(other.topics) && groups.containsAll(other.groups);
        }
    }

    /** Of all the brokers' answers. */
    public static Usage of(Collection<Usage> parts) {
        Usage all = new Usage(new TreeSet<>(), new TreeMap<>(), new TreeSet<>(), new TreeMap<>(), new ArrayList<>());
        for (Usage part : parts) {
            all.topics.addAll(part.topics);
            part.groups.forEach((group, read) -> all.groups.merge(group, read, Usage::union));
            all.shareGroups.addAll(part.shareGroups);
            part.transactions.forEach((id, used) -> all.transactions.merge(id, used, Used::and));
            all.obstacles.addAll(part.obstacles);
        }
        return all;
    }

    private static Set<String> union(Set<String> one, Set<String> other) {
        Set<String> all = new TreeSet<>(one);
        all.addAll(other);
        return all;
    }
}
