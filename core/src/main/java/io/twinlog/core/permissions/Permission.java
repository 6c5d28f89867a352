package io.twinlog.core.permissions;

import io.twinlog.core.sync.AccessEntry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one cluster has of an ACL, quota, credential or group setting. Without its value, it is also the stored note.
 *
 * @param value null if the cluster does not have it; a secret for a credential
 */
public record Permission(
        AccessEntry.Kind kind, List<String> key, @Nullable String value, Stamp stamp) {
    public static Permission of(AccessEntry entry, Stamp stamp) {
        return new Permission(entry.kind(), entry.key(), entry.value(), stamp);
    }

    public AccessEntry entry() {
        return new AccessEntry(kind, key, value == null ? "" : value, false);
    }

    public Permission with(@Nullable String otherValue, Stamp otherStamp) {
        return new Permission(kind, key, otherValue, otherStamp);
    }

    public boolean exists() {
        return value != null;
    }

    /** Whether this state allows less than the opposite one: a denial that exists, or a grant or user that does not. */
    public boolean restricts() {
        return decidesAccess() && exists() == entry().denies();
    }

    boolean decidesAccess() {
        return kind == AccessEntry.Kind.ACL || kind == AccessEntry.Kind.SCRAM;
    }

    /** As it crosses a line without TLS. */
    public Permission withoutSecret() {
        return kind == AccessEntry.Kind.SCRAM && exists() ? with("", stamp) : this;
    }

    public boolean lacksSecret() {
        return kind == AccessEntry.Kind.SCRAM && "".equals(value);
    }

    @Override
    public String toString() {
        return entry().toString();
    }
}
