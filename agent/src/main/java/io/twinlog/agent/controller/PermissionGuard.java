package io.twinlog.agent.controller;

import io.twinlog.core.Futures;
import io.twinlog.core.link.Link;
import io.twinlog.core.permissions.Permission;
import io.twinlog.core.permissions.Stamp;
import io.twinlog.core.sync.AccessEntry;
import io.twinlog.core.sync.AccessScope;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.controller.TwinlogPermissions;
import org.apache.kafka.server.common.ApiMessageAndVersion;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What clients may do to the permissions that cross a link: revoke them anywhere, and grant them only under a lease. It
 * reviews the records that each of Kafka's operations plans, whatever request asked for them, and stamps each change.
 */
final class PermissionGuard {
    private static final Logger LOG = LoggerFactory.getLogger(PermissionGuard.class);

    private final MetadataLog log;
    private final TwinlogPermissions kafka;
    private final PassedLeases leases;
    private final String clusterId;

    PermissionGuard(MetadataLog log, TwinlogPermissions kafka, PassedLeases leases, String clusterId) {
        this.log = log;
        this.kafka = kafka;
        this.leases = leases;
        this.clusterId = clusterId;
    }

    /** Any exception but an {@link ApiException} would make the controller resign. */
    List<ApiMessageAndVersion> review(List<ApiMessageAndVersion> records) {
        try {
            return records.stream().anyMatch(record -> changeIn(record) != null)
                            && leases.inForce()
                            && !log.links().isEmpty()
                    ? stamped(records)
                    : records;
        } catch (ApiException e) {
            throw e;
        } catch (RuntimeException e) {
            LOG.error("Cannot tell whether a permission is linked, so the change is refused", e);
            throw new PolicyViolationException("Twinlog cannot read its links: " + Futures.message(e));
        }
    }

    private @Nullable Permission changeIn(ApiMessageAndVersion record) {
        return AccessCodec.change(record.message(), kafka.acls());
    }

    private List<ApiMessageAndVersion> stamped(List<ApiMessageAndVersion> records) {
        // One request may both make a login the link's own and give it its other rights.
        Stream<AccessEntry> added =
                records.stream().map(this::changeIn).filter(Objects::nonNull).map(Permission::entry);
        Set<String> staying =
                AccessCodec.staying(kafka.nodeSettings(), kafka.acls().values());
        added.map(AccessEntry::admittedNode).filter(Objects::nonNull).forEach(staying::add);
        List<Link> links = log.links();
        List<ApiMessageAndVersion> stamped = new ArrayList<>();
        for (ApiMessageAndVersion record : records) {
            Permission change = changeIn(record);
            if (change != null) {
                List<Link> covering = links.stream()
                        .filter(link -> new AccessScope(link.spec(), staying).covers(change.entry()))
                        .toList();
                stamped.addAll(admit(change, covering));
            }
            stamped.add(record);
        }
        return stamped;
    }

    /** Its note. One that has left the links keeps a true one, in case it returns. */
    private List<ApiMessageAndVersion> admit(Permission change, List<Link> covering) {
        Stamp before = PermissionNotes.stamp(kafka, change.entry().fingerprint());
        if (covering.isEmpty() && before.equals(Stamp.NONE)) {
            return List.of();
        }
        if (!covering.isEmpty() && !change.restricts()) {
            requireLease(change, covering);
        }
        Stamp after = new Stamp(
                before.changedAgain(clusterId, System.currentTimeMillis()),
                // Kafka's authorizer drops the ACL a moment after Twinlog reads this.
                before.imported() && !change.exists(),
                !covering.isEmpty() && (change.restricts() || replacesPassword(change)));
        return List.of(PermissionNotes.note(change.with(null, after)));
    }

    private boolean replacesPassword(Permission change) {
        return change.kind() == AccessEntry.Kind.SCRAM
                && kafka.hasCredential(change.key().get(0), AccessCodec.mechanism(change.entry()));
    }

    private void requireLease(Permission change, List<Link> covering) {
        boolean setOnBoth =
                change.kind() == AccessEntry.Kind.SCRAM && covering.stream().allMatch(leases::inTheClear);
        if (setOnBoth || covering.stream().anyMatch(leases::holds)) {
            return;
        }
        String what = "Cannot " + (change.exists() ? "set " : "remove ") + change;
        throw covering.stream()
                .filter(link -> link.phase().takesWrites())
                .findFirst()
                .map(link -> leases.refusal(link, what).exception())
                .orElseGet(() -> new PolicyViolationException(what + TopicGuard.notWriter(covering.get(0))
                        + " It then crosses over. For a principal of this cluster alone, use"
                        + " 'twinlog link alter --exclude-principals'."));
    }
}
