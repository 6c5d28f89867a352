package io.twinlog.core.permissions;

import io.twinlog.core.Call;
import io.twinlog.core.link.Link;
import io.twinlog.core.sync.AccessEntry;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One linked permission as an operator sees it. It never holds a value.
 *
 * @param owner the ID of the cluster whose value stands: the writer, or of two writers the one that changed it last
 * @param exists false for one that was removed, which is listed while that is pending
 * @param narrowed whether it applies here to linked names only
 * @param lifted whether it is a denial that applies here to unlinked names only
 */
public record Ownership(
        AccessEntry.Kind kind,
        List<String> key,
        String owner,
        boolean exists,
        boolean pending,
        boolean narrowed,
        boolean lifted) {
    /** To the driver. Without a link's name, for all links. */
    public record ListPermissions(@Nullable String link) implements Call<Owned> {}

    public record Owned(String clusterId, List<Ownership> permissions) {}

    /** @param covering by name, and at least one */
    public static Ownership of(Permission permission, List<Link> covering, String clusterId) {
        List<String> writers = covering.stream()
                .map(link -> link.state().inOffice() ? clusterId : link.spec().peerClusterId())
                .toList();
        Stamp stamp = permission.stamp();
        String owner = stamp.changed().entrySet().stream()
                .filter(change -> writers.contains(change.getKey()))
                .max(Map.Entry.comparingByValue())
                .map(Map.Entry::getKey)
                .orElse(writers.get(0));
        return new Ownership(
                permission.kind(),
                permission.key(),
                owner,
                permission.exists(),
                stamp.pending(),
                stamp.imported(),
                false);
    }

    /** An ACL that no link carries any more, and that still applies to fewer names than Kafka lists. */
    public static Ownership ofRemainder(Permission acl, String clusterId) {
        return new Ownership(
                acl.kind(),
                acl.key(),
                clusterId,
                true,
                false,
                acl.stamp().imported(),
                acl.stamp().lifted());
    }
}
