package io.twinlog.core.link;

import io.twinlog.core.ErrorCode;
import io.twinlog.core.Refusal;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Picks one of a cluster's links. */
public final class Links {
    /** How the refusal begins that asks for a link's name. */
    public static final String SEVERAL = "This cluster has several links";

    private Links() {}

    /** Of several links that match a group, only the first by name has it. */
    public static @Nullable Link ofGroup(List<Link> byName, String group) {
        for (Link link : byName) {
            if (link.spec().coversGroup(group)) {
                return link;
            }
        }
        return null;
    }

    public static boolean hasGroup(List<Link> byName, LinkSpec link, String group) {
        Link owner = ofGroup(byName, group);
        return owner != null && owner.spec().id().equals(link.id());
    }

    /** The links that could get a group which this one lets go, and would then overwrite its offsets from another cluster. */
    public static List<Link> foreignHeirs(List<Link> links, LinkSpec link) {
        return links.stream()
                .filter(other -> other.name().compareTo(link.name()) > 0
                        && !other.state().inOffice())
                .toList();
    }

    /**
     * The links that share a listener with this one, and that the other cluster may go on writing. Their groups may read its
     * topics, and only the cluster that cuts those lowers offsets. So a lossy failover must take them along.
     */
    public static List<Link> leftBehindBy(List<Link> links, Link link) {
        return links.stream()
                .filter(other -> !other.name().equals(link.name())
                        && !other.state().inOffice()
                        && other.phase() != Phase.PROMOTING
                        && !other.state().takingBack()
                        && !Collections.disjoint(
                                ClosedListeners.following(other.spec()), ClosedListeners.following(link.spec())))
                .toList();
    }

    /** A cluster begins one at a time. */
    public static Optional<Transfer> transfer(List<Link> links) {
        return links.stream()
                .flatMap(link -> Stream.ofNullable(link.state().transfer()))
                .findFirst();
    }

    /** The named link, or else the only one. */
    public static Link choose(List<Link> links, @Nullable String name, Serving serving) {
        if (links.isEmpty()) {
            throw new Refusal(
                    ErrorCode.NO_SUCH_LINK,
                    serving.closed()
                            ? "This cluster has no link. " + serving.advice().replaceFirst("This cluster", "It")
                            : "This cluster has no link; make one with 'twinlog link create'.");
        }
        List<Link> matching = links.stream()
                .filter(link -> name == null || link.name().equals(name))
                .toList();
        if (matching.size() != 1) {
            throw new Refusal(
                    name == null ? ErrorCode.REFUSED : ErrorCode.NO_SUCH_LINK,
                    (name == null ? SEVERAL : "This cluster has no link named '" + name + "'")
                            + "; choose with --link from: "
                            + links.stream().map(Link::name).collect(Collectors.joining(", ")) + ".");
        }
        return matching.get(0);
    }
}
