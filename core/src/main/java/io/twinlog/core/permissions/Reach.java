package io.twinlog.core.permissions;

import io.twinlog.core.link.Internal;
import io.twinlog.core.link.LinkSpec;
import io.twinlog.core.link.NameFilter;
import io.twinlog.core.sync.AccessEntry;
import io.twinlog.core.sync.AccessScope;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * Which names a wildcard or prefixed ACL applies to. The other cluster opens and closes only linked names, and a name
 * that leaves its link stays as it was then.
 */
public record Reach(List<LinkSpec> links, Departures departures) {
    public enum Verdict {
        APPLIES,
        /** A grant that does not apply, but still keeps the name from passing for one without ACLs. */
        ENDED,
        ABSENT
    }

    /** For a name that the ACL's own pattern matches. */
    public Verdict of(Permission permission, String name) {
        Stamp stamp = permission.stamp();
        AccessEntry acl = permission.entry();
        // An earlier release deleted the last link, and left no departure.
        if (!stamp.narrowed() || (links.isEmpty() && departures.era() == 0)) {
            return Verdict.APPLIES;
        }
        boolean wasLinked = false;
        for (LinkSpec link : links) {
            if (covers(link, acl, name)) {
                if (crosses(link, acl)) {
                    return stamp.lifted() ? Verdict.ABSENT : Verdict.APPLIES;
                }
                wasLinked = true;
            }
        }
        for (int era = departures.era() - 1; era >= stamp.since(); era--) {
            Departures.Departure left = departures.all().get(era);
            if (covers(left.link(), acl, name)) {
                if (acl.denies()) {
                    return stamp.lifted() && era >= stamp.until() ? Verdict.ABSENT : Verdict.APPLIES;
                }
                if (crosses(left.link(), acl)) {
                    return left.keepsGrants() ? Verdict.APPLIES : Verdict.ENDED;
                }
                wasLinked = true;
            }
        }
        return !stamp.imported() ? Verdict.APPLIES : wasLinked ? Verdict.ENDED : Verdict.ABSENT;
    }

    /** For the names that one link has now, taken together. */
    public Verdict within(LinkSpec link, Permission permission) {
        AccessEntry acl = permission.entry();
        if (crosses(link, acl) || !permission.stamp().imported()) {
            return permission.stamp().lifted() ? Verdict.ABSENT : Verdict.APPLIES;
        }
        for (int era = departures.era() - 1; era >= permission.stamp().since(); era--) {
            Departures.Departure left = departures.all().get(era);
            if (left.link().id().equals(link.id()) && crosses(left.link(), acl)) {
                return left.keepsGrants() ? Verdict.APPLIES : Verdict.ENDED;
            }
        }
        return Verdict.ENDED;
    }

    /**
     * What this cluster stores when the other's change of an ACL arrives. A lifted denial stays for unlinked names.
     *
     * @param held its note, if this cluster has the ACL; otherwise one without a value
     */
    public Permission onArrival(Permission next, Permission held) {
        AccessEntry acl = next.entry();
        Stamp before = held.stamp();
        if (!acl.spans()) {
            return next;
        }
        if (next.exists()) {
            return next.with(
                    next.value(),
                    held.exists()
                            ? next.stamp().reaching(before.imported(), before.since())
                            : next.stamp().reaching(true, departures.era()));
        }
        return held.exists() && acl.denies() && appliesOutsideLinks(acl, before)
                ? next.with(
                        "",
                        next.stamp().reaching(before.imported(), before.since()).liftedIn(departures.era()))
                : next;
    }

    private boolean appliesOutsideLinks(AccessEntry denial, Stamp stamp) {
        return links.stream().noneMatch(link -> coversAll(link, denial))
                && (!stamp.imported() || stamp.since() < departures.era());
    }

    /** Whether a grant would open more on a node without the agent, which applies it in full. */
    public boolean wouldWiden(Permission permission) {
        AccessEntry acl = permission.entry();
        int last = departures.era() - 1;
        if (acl.denies() || !permission.stamp().imported() || last < 0) {
            return false;
        }
        Departures.Departure left = departures.all().get(last);
        return !(left.keepsGrants() && crosses(left.link(), acl) && coversAll(left.link(), acl));
    }

    /**
     * What a lifted denial keeps closed, and would not once the link has these settings.
     *
     * @param topics those that exist. No broker knows all groups, so their pattern stands for them
     */
    public List<String> wouldOpen(Permission permission, LinkSpec next, Collection<String> topics) {
        AccessEntry acl = permission.entry();
        String prefix = acl.prefix();
        if (!permission.stamp().lifted() || prefix == null) {
            return List.of();
        }
        if (!ofTopics(acl)) {
            boolean same = links.stream().anyMatch(link -> link.groups().equals(next.groups()));
            return same || !AccessScope.reaches(next.groups(), prefix) ? List.of() : List.of(prefix + "*");
        }
        return topics.stream()
                .filter(name ->
                        name.startsWith(prefix) && covers(next, acl, name) && of(permission, name) == Verdict.APPLIES)
                .toList();
    }

    /** Kafka's internal topics tell of every group, so they go with a link only if it has all groups. */
    private static boolean covers(LinkSpec link, AccessEntry acl, String name) {
        return filter(link, acl).matches(name) && (!ofTopics(acl) || !Internal.isInternal(name) || hasAllGroups(link));
    }

    private static boolean coversAll(LinkSpec link, AccessEntry acl) {
        String prefix = Objects.requireNonNull(acl.prefix());
        return AccessScope.includes(filter(link, acl), prefix)
                && (!ofTopics(acl) || !mayNameInternal(prefix) || hasAllGroups(link));
    }

    public static boolean mayNameInternal(String prefix) {
        return "__".startsWith(prefix) || prefix.startsWith("__");
    }

    private static boolean hasAllGroups(LinkSpec link) {
        return AccessScope.includes(link.groups(), "");
    }

    private static boolean crosses(LinkSpec link, AccessEntry acl) {
        return acl.denies()
                || new AccessScope(link, List.of(), Set.of())
                        .coversPrincipal(acl.key().get(0));
    }

    private static NameFilter filter(LinkSpec link, AccessEntry acl) {
        return ofTopics(acl) ? link.topics() : link.groups();
    }

    private static boolean ofTopics(AccessEntry acl) {
        return acl.key().get(3).equals("TOPIC");
    }
}
