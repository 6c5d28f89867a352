package io.twinlog.core.sync;

import java.util.List;

/**
 * One ACL, one quota of one client, one SCRAM credential, or one setting of one group.
 *
 * @param key the fields that identify it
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

    public AccessEntry asImported() {
        return new AccessEntry(kind, key, value, true);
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
