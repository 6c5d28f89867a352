package io.twinlog.core.link;

import io.twinlog.core.Call;
import java.util.Collection;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;

/**
 * Whether a cluster serves applications at all. One that has lost its links cannot know that its addresses belong to a
 * pair, so it starts closed. A cluster that was running before it got the agent stores nothing, and is open.
 *
 * @param awaited the links that the other cluster says this one had; it stays closed until it has them all
 * @param ignored the links that were deleted here, or were awaited when an operator opened it
 */
public record Serving(boolean closed, Set<UUID> awaited, Set<UUID> ignored) {
    /** It is stored like a link's attachment. */
    public static final String OWNER = StateCodec.CLUSTER;

    public static final String KEY = "serving";
    public static final Serving OPEN = new Serving(false, Set.of(), Set.of());
    public static final Serving NEW = new Serving(true, Set.of(), Set.of());

    /** Why a cluster that has some of its links must not be promoted. Completes "since ...". */
    public static final String INCOMPLETE =
            "the standby lacks one of the writer's links, and serves no application until it has them all";

    public static final String COMPLETE_IT = "Run 'twinlog link replace-standby --all-links' on the writer. If that is"
            + " lost, or has deleted them, 'twinlog open' on the standby gives up the missing links.";

    /** An operator sends it to a broker, which sends it to the controller. The answer is the state before. */
    public record OpenCluster() implements Call<Serving> {}

    /** From the other cluster to a broker, and on to the controller: these links name this cluster.
     * @param deletionWouldShow whether this cluster had them while it listed the links that it deletes */
    public record AwaitLinks(Set<UUID> links, boolean deletionWouldShow) implements Call<Serving> {
        public AwaitLinks(Set<UUID> links) {
            this(links, false);
        }
    }

    /**
     * @param missing links that name this cluster, and that it does not have
     * @param mayBeDeleted whether a release before 0.3.1, which kept no list of that, may have deleted them here
     */
    public Serving awaiting(Collection<UUID> missing, boolean mayBeDeleted) {
        Set<UUID> all = new TreeSet<>(awaited);
        missing.stream().filter(id -> !ignored.contains(id)).forEach(all::add);
        return all.isEmpty() || (mayBeDeleted && !closed) ? this : new Serving(true, all, ignored);
    }

    /** A link of another ID shows that the operator has started afresh. */
    public Serving linked(UUID link) {
        Set<UUID> rest = new TreeSet<>(awaited);
        Set<UUID> others = new TreeSet<>(ignored);
        others.remove(link);
        boolean waits = rest.remove(link) && !rest.isEmpty();
        return new Serving(waits, waits ? rest : Set.of(), others);
    }

    public Serving deleted(UUID link) {
        Set<UUID> all = new TreeSet<>(ignored);
        all.add(link);
        return new Serving(closed, awaited, all);
    }

    public Serving opened() {
        Set<UUID> all = new TreeSet<>(ignored);
        all.addAll(awaited);
        return new Serving(false, Set.of(), all);
    }

    /** Why it is closed and what to do, as a sentence. */
    public String advice() {
        return awaited.isEmpty()
                ? "This cluster is new, and closed to applications. If it replaces a lost region, run 'twinlog link "
                        + "replace-standby' on the writer; otherwise 'twinlog link create' or 'twinlog open' opens it."
                : "This cluster has lost a link that the other one still has, and is closed to applications. Run "
                        + "'twinlog link replace-standby' on the other one, after 'twinlog failover' if it is the standby."
                        + " If that link was deleted, and this cluster is no backup, 'twinlog open' opens it.";
    }
}
