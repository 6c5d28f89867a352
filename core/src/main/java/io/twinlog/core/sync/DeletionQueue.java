package io.twinlog.core.sync;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** One link's stored {@link Deletion}s, oldest first. Each client's wait is limited, so later ones must not overtake it. */
public final class DeletionQueue {
    private final Set<String> keys = new LinkedHashSet<>();

    /** Takes the names of the link's attachments, and returns the deletions' keys in the order in which it first saw them. */
    public List<String> update(Set<String> attachments) {
        keys.retainAll(attachments);
        attachments.stream().filter(name -> name.startsWith(Deletion.PREFIX)).forEach(keys::add);
        return List.copyOf(keys);
    }
}
