package io.twinlog.core.sync;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One ACL, one quota of one client, one SCRAM credential, or one setting of one group.
 *
 * @param key the fields that identify it; of an ACL: principal, permission, operation, resource type, pattern type,
 *     name and host
 * @param value what it is set to; a secret for a credential
 * @param imported whether the cluster that lists it got it from the other one, through a link in the other direction
 */
public record AccessEntry(Kind kind, List<String> key, String value, boolean imported) {
    public enum Kind {
        ACL,
        QUOTA,
        SCRAM,
        GROUP_SETTING
    }

    /** Stands for the entry in Twinlog's own state. The value has no part in it. */
    public String fingerprint() {
        return Digest.of(kind + "\0" + String.join("\0", key)).substring(0, 20);
    }

    /** Whether this is an ACL that denies. */
    public boolean denies() {
        return kind == Kind.ACL && key.get(1).equals("DENY");
    }

    /** What each name that an ACL applies to starts with; null if it applies to one name, or is no ACL. */
    public @Nullable String prefix() {
        if (kind != Kind.ACL) {
            return null;
        }
        if (key.get(4).equals("PREFIXED")) {
            return key.get(5);
        }
        return key.get(5).equals("*") ? "" : null;
    }

    /** For an ACL, and a name of its type of resource. */
    public boolean appliesTo(String name) {
        String prefix = prefix();
        return prefix == null ? name.equals(key.get(5)) : name.startsWith(prefix);
    }

    /** Whether this is an ACL on many topics or groups, which may reach beyond a link. */
    public boolean spans() {
        return prefix() != null && List.of("TOPIC", "GROUP").contains(key.get(3));
    }

    /** The principal of an ACL that lets it act as a broker, or as the login of the other cluster's brokers. */
    public @Nullable String admittedNode() {
        return allowsOnCluster("CLUSTER_ACTION") || allowsOnCluster("ALL") ? key.get(0) : null;
    }

    /** The principal of a credential, or of a grant on the cluster itself. */
    public @Nullable String holder() {
        if (kind == Kind.SCRAM) {
            return "User:" + key.get(0);
        }
        return kind == Kind.ACL && !denies() && key.get(3).equals("CLUSTER") ? key.get(0) : null;
    }

    public boolean allowsOnCluster(String operation) {
        return kind == Kind.ACL
                && key.subList(1, 4).equals(List.of("ALLOW", operation, "CLUSTER"))
                && !key.get(0).equals("User:*");
    }

    /** Such a credential is only named. The standby leaves its own as it is, as it does for an imported one. */
    public AccessEntry withoutSecret() {
        return kind == Kind.SCRAM ? new AccessEntry(kind, key, "", true) : this;
    }

    public boolean lacksSecret() {
        return kind == Kind.SCRAM && value.isEmpty();
    }

    @Override
    public String toString() {
        return kind + "(" + String.join(" ", key) + ")";
    }
}
