package io.twinlog.core.link;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The links that one listener follows. Both clusters find the same home, and the same link for each transactional ID.
 *
 * @param links by name, and at least one
 * @param home has the users, and the transactional IDs that no other link names
 */
public record Followed(List<Link> links, Link home) {
    public static Followed of(List<Link> byName) {
        return new Followed(
                List.copyOf(byName),
                byName.stream()
                        .filter(link -> link.spec().takesOtherIds())
                        .findFirst()
                        .orElse(byName.get(0)));
    }

    /** By the names that Kafka gives its listeners. */
    public static Map<String, Followed> byListener(List<Link> byName) {
        Map<String, List<Link>> links = new HashMap<>();
        for (Link link : byName) {
            ClosedListeners.following(link.spec())
                    .forEach(listener -> links.computeIfAbsent(listener, first -> new ArrayList<>())
                            .add(link));
        }
        Map<String, Followed> all = new HashMap<>();
        links.forEach((listener, its) -> all.put(listener, of(its)));
        return all;
    }

    public boolean isShared() {
        return links.size() > 1;
    }

    public boolean includes(@Nullable Link link) {
        for (Link own : links) {
            if (link != null && own.spec().id().equals(link.spec().id())) {
                return true;
            }
        }
        return false;
    }

    /** Of several links that name it, the first has it. */
    public Link ofId(String transactionalId) {
        for (Link link : links) {
            if (link.spec().namesId(transactionalId)) {
                return link;
            }
        }
        return home;
    }
}
