package io.twinlog.core.link;

import io.twinlog.core.NoAnswer;
import io.twinlog.core.Refusal;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The links that a controller has deleted lately. "There is no link of this name" is true both before a link and after
 * it, so a compare-and-set alone would let a creation that arrives very late bring a deleted link back.
 * The list is only in memory, so a creation counts only in the controller epoch in which it was found to be due.
 */
public final class DeletedLinks {
    private static final int REMEMBERED = 1000;

    private final Deque<UUID> ids = new ArrayDeque<>();

    public void add(Link deleted) {
        ids.addLast(deleted.spec().id());
        if (ids.size() > REMEMBERED) {
            ids.removeFirst();
        }
    }

    /** @param dueIn the controller epoch that the creation names, if any */
    public void checkIsNew(Link created, @Nullable Integer dueIn, int controllerEpoch) {
        if (dueIn != null && dueIn != controllerEpoch) {
            throw new NoAnswer("the controller changed while link '" + created.name() + "' was being created");
        }
        if (ids.contains(created.spec().id())) {
            throw new Refusal("Link '" + created.name() + "' was deleted meanwhile; create it again.");
        }
    }
}
