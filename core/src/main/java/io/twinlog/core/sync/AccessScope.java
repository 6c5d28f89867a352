package io.twinlog.core.sync;

import io.twinlog.core.link.LinkSpec;
import io.twinlog.core.link.NameFilter;
import java.util.List;
import java.util.Set;

/**
 * Whose permissions cross a link, and for what.
 *
 * @param superUsers each cluster's own administrators and brokers, such as {@code User:kafka}, which never cross
 */
public record AccessScope(LinkSpec link, Set<String> superUsers) {
    private static final String USER = "User:";

    /** A pattern may name a user with or without its type. */
    public boolean coversPrincipal(String principal) {
        String name = principal.startsWith(USER) ? principal.substring(USER.length()) : principal;
        NameFilter included = new NameFilter(link.principals().include(), List.of());
        NameFilter excluded = new NameFilter(link.principals().exclude(), List.of());
        return !superUsers.contains(principal)
                && (included.matches(principal) || included.matches(name))
                && !excluded.matches(principal)
                && !excluded.matches(name);
    }

    public boolean coversUser(String user) {
        return coversPrincipal(USER + user);
    }

    /** Whether some name that starts with the prefix is likely to pass the filter. The empty prefix is the wildcard. */
    public static boolean reaches(NameFilter filter, String prefix) {
        return filter.matches(prefix + "x")
                || filter.matches(prefix)
                || filter.include().stream()
                        .anyMatch(pattern -> pattern.replace("\\", "").startsWith(prefix));
    }
}
