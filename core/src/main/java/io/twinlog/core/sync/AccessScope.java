package io.twinlog.core.sync;

import io.twinlog.core.link.Internal;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkSpec;
import io.twinlog.core.link.Links;
import io.twinlog.core.link.NameFilter;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;

/**
 * Whose permissions cross a link, and for what.
 *
 * @param links this cluster's by name, since another may have a group that this one matches
 * @param superUsers each cluster's own administrators and brokers, such as {@code User:kafka}, which never cross
 */
public record AccessScope(LinkSpec link, List<Link> links, Set<String> superUsers) {
    private static final String USER = "User:";
    private static final String EVERYONE = USER + "*";
    private static final Pattern OPEN_ENDED = Pattern.compile("([\\w-]|\\\\?\\.)*\\.\\*");

    public boolean covers(AccessEntry entry) {
        List<String> key = entry.key();
        return switch (entry.kind()) {
            case ACL -> chosen().coversAcl(entry);
            case SCRAM -> coversUser(key.get(0));
            case GROUP_SETTING -> Links.hasGroup(links, link, key.get(0));
            case QUOTA -> {
                // After the quota's name come pairs of a type and either "default" or "=NAME".
                int user = key.indexOf("user");
                boolean named = user > 0 && key.get(user + 1).startsWith("=");
                yield !key.contains("ip")
                        && coversUser(named ? key.get(user + 1).substring(1) : "*");
            }
        };
    }

    /** For a credential or a grant on the cluster: the links that select its principal, whatever its rights. */
    public static List<Link> selecting(List<Link> links, AccessEntry entry) {
        String holder = entry.holder();
        return links.stream()
                .filter(link -> holder != null && new AccessScope(link.spec(), links, Set.of()).coversPrincipal(holder))
                .toList();
    }

    /** Also a grant to everyone where the link selects only some: those may live on it, though it must not cross. */
    public boolean concerns(AccessEntry entry) {
        return covers(entry)
                || (entry.kind() == AccessEntry.Kind.ACL
                        && entry.key().get(0).equals(EVERYONE)
                        && !names(link.principals().exclude(), EVERYONE)
                        && chosen().coversResource(entry));
    }

    private Chosen chosen() {
        return new Chosen(
                link.topics(),
                link.groups(),
                link.principals(),
                link::coversTopic,
                group -> Links.hasGroup(links, link, group),
                superUsers);
    }

    /** What a link or a migration has chosen, which decides the ACLs that cross. */
    public record Chosen(
            NameFilter topics,
            NameFilter groups,
            NameFilter principals,
            Predicate<String> hasTopic,
            Predicate<String> hasGroup,
            Set<String> superUsers) {
        /** A denial crosses whoever it names, since a grant to everyone may. */
        public boolean coversAcl(AccessEntry acl) {
            String principal = acl.key().get(0);
            return (acl.denies() ? !superUsers.contains(principal) : coversPrincipal(principal)) && coversResource(acl);
        }

        /** Rights over the cluster itself stay. */
        private boolean coversResource(AccessEntry acl) {
            String name = acl.key().get(5);
            String prefix = acl.prefix();
            return switch (acl.key().get(3)) {
                case "TOPIC" ->
                    prefix == null ? hasTopic.test(name) : !Internal.isTwinlogs(prefix) && reaches(topics, prefix);
                case "GROUP" -> prefix == null ? hasGroup.test(name) : reaches(groups, prefix);
                case "TRANSACTIONAL_ID" -> true;
                case "CLUSTER" -> acl.key().get(2).equals("IDEMPOTENT_WRITE");
                default -> false;
            };
        }

        private boolean coversPrincipal(String principal) {
            return !superUsers.contains(principal)
                    && names(principals.include(), principal)
                    && !names(principals.exclude(), principal);
        }
    }

    public boolean coversPrincipal(String principal) {
        return chosen().coversPrincipal(principal);
    }

    /** A pattern may name a user with or without its type. */
    private static boolean names(List<String> patterns, String principal) {
        NameFilter filter = new NameFilter(patterns, List.of());
        return filter.matches(principal)
                || (principal.startsWith(USER) && filter.matches(principal.substring(USER.length())));
    }

    public boolean coversUser(String user) {
        return coversPrincipal(USER + user);
    }

    /** False only if no name that starts with the prefix can pass the filter. The empty prefix is the wildcard. */
    public static boolean reaches(NameFilter filter, String prefix) {
        return filter.include().stream().anyMatch(pattern -> mayMatchSome(pattern, prefix))
                && filter.exclude().stream().noneMatch(pattern -> matchesAll(pattern, prefix));
    }

    /** True only if every name that starts with the prefix passes the filter. */
    public static boolean includes(NameFilter filter, String prefix) {
        return filter.include().stream().anyMatch(pattern -> matchesAll(pattern, prefix))
                && filter.exclude().stream().noneMatch(pattern -> mayMatchSome(pattern, prefix));
    }

    /** RE2 cannot say whether more input might match, and Java's engine can. */
    private static boolean mayMatchSome(String pattern, String prefix) {
        // The two read POSIX classes and flags differently.
        if (pattern.startsWith(".*") || pattern.contains("[:") || pattern.contains("(?")) {
            return true;
        }
        try {
            Matcher matcher = Pattern.compile(pattern).matcher(prefix);
            return matcher.matches() || matcher.hitEnd();
        } catch (PatternSyntaxException e) {
            return true;
        }
    }

    private static boolean matchesAll(String pattern, String prefix) {
        return !pattern.matches(".*[(\\[].*|.*\\\\[^.].*")
                && Arrays.stream(pattern.split("\\|", -1))
                        .anyMatch(choice -> OPEN_ENDED.matcher(choice).matches()
                                && !choice.endsWith("\\.*")
                                && prefix.matches(choice));
    }
}
