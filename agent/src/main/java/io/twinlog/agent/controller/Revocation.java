package io.twinlog.agent.controller;

import io.twinlog.core.link.Link;
import io.twinlog.core.permissions.Permission;
import io.twinlog.core.store.Json;
import io.twinlog.core.sync.Digest;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.acl.AccessControlEntryFilter;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePatternFilter;
import org.apache.kafka.common.resource.ResourceType;
import org.jspecify.annotations.Nullable;

/**
 * A client's deletion of grants, kept until this cluster has merged all that another had by then. A matching grant that
 * was still on its way is revoked as it arrives.
 *
 * @param peer the other cluster's ID
 */
public record Revocation(
        String peer,
        long atMillis,
        ResourceType type,
        PatternType pattern,
        @Nullable String name,
        @Nullable String principal,
        @Nullable String host,
        AclOperation operation) {
    private static final String PREFIX = "revocation.";
    private static final long CLOCKS_APART_MS = 60_000;

    static Revocation of(String peer, long atMillis, AclBindingFilter filter) {
        ResourcePatternFilter resource = filter.patternFilter();
        AccessControlEntryFilter entry = filter.entryFilter();
        return new Revocation(
                peer,
                atMillis,
                resource.resourceType(),
                resource.patternType(),
                resource.name(),
                entry.principal(),
                entry.host(),
                entry.operation());
    }

    static boolean isKey(String name) {
        return name.startsWith(PREFIX);
    }

    /** Among the stored notes. */
    public static List<Revocation> in(Map<String, String> notes) {
        return notes.entrySet().stream()
                .filter(note -> isKey(note.getKey()))
                .map(note -> Json.read(note.getValue(), Revocation.class))
                .toList();
    }

    /** Whether it must meet what that cluster has. A replaced standby's successor may have been made from its backup. */
    public boolean awaits(@Nullable String cluster, List<Link> links) {
        return peer.equals(cluster)
                || links.stream().noneMatch(link -> peer.equals(link.spec().peerClusterId()));
    }

    /** A repeat replaces the earlier one. */
    String key() {
        return PREFIX + Digest.of(Json.write(of(peer, 0, filter())));
    }

    /** It outlasts a failover on an old writer, and must spare what the new one has granted since. */
    boolean matches(Permission grant) {
        return grant.stamp().latest() <= atMillis + CLOCKS_APART_MS
                && filter().matches(AccessCodec.acl(grant.entry()).toBinding());
    }

    private AclBindingFilter filter() {
        return new AclBindingFilter(
                new ResourcePatternFilter(type, name, pattern),
                new AccessControlEntryFilter(principal, host, operation, AclPermissionType.ALLOW));
    }
}
