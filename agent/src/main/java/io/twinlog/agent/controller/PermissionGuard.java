package io.twinlog.agent.controller;

import io.twinlog.core.Futures;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkSpec;
import io.twinlog.core.link.Phase;
import io.twinlog.core.permissions.OwnChanges;
import io.twinlog.core.permissions.Permission;
import io.twinlog.core.permissions.Stamp;
import io.twinlog.core.sync.AccessEntry;
import io.twinlog.core.sync.AccessScope;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.kafka.common.acl.AccessControlEntryFilter;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.resource.ResourcePatternFilter;
import org.apache.kafka.controller.TwinlogPermissions;
import org.apache.kafka.metadata.authorizer.StandardAcl;
import org.apache.kafka.server.common.ApiMessageAndVersion;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What clients may do to the permissions that cross a link: deny anywhere, grant only under a lease, and delete
 * as {@link StandbyDeletions} allows. It reviews the records that each of Kafka's operations plans, whatever request asked for them, and stamps each change.
 * Kafka plans nothing for an ACL that is already as a client wants it, so those are taken from the command itself.
 */
final class PermissionGuard {
    private static final Logger LOG = LoggerFactory.getLogger(PermissionGuard.class);

    private final MetadataLog log;
    private final TwinlogPermissions kafka;
    private final PassedLeases leases;
    private final NarrowedAcls narrowed;
    private final RefusedChanges refused;
    private final StandbyDeletions deletions;
    private final String clusterId;

    /** What a client asked for, in a request that creates or deletes ACLs. */
    record Command(List<AclBinding> created, List<AclBindingFilter> deleted) {
        static final Command OTHER = new Command(List.of(), List.of());
    }

    PermissionGuard(
            MetadataLog log,
            TwinlogPermissions kafka,
            PassedLeases leases,
            NarrowedAcls narrowed,
            RefusedChanges refused,
            StandbyDeletions deletions,
            String clusterId) {
        this.refused = refused;
        this.deletions = deletions;
        this.narrowed = narrowed;
        this.log = log;
        this.kafka = kafka;
        this.leases = leases;
        this.clusterId = clusterId;
    }

    /** Any exception but an {@link ApiException} would make the controller resign. */
    List<ApiMessageAndVersion> review(Command command, String principal, List<ApiMessageAndVersion> records) {
        try {
            // After the last link, the notes of narrowed ACLs must still be kept true.
            return !command.equals(Command.OTHER) || records.stream().anyMatch(record -> changeIn(record) != null)
                    ? stamped(command, principal, records)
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

    /** For each change, the links that it crosses once these records apply. */
    private Function<Permission, List<Link>> covering(List<ApiMessageAndVersion> records) {
        // One request may both make a login the link's own and give it its other rights.
        Stream<AccessEntry> added =
                records.stream().map(this::changeIn).filter(Objects::nonNull).map(Permission::entry);
        Set<String> staying =
                AccessCodec.staying(kafka.nodeSettings(), kafka.acls().values());
        added.map(AccessEntry::admittedNode).filter(Objects::nonNull).forEach(staying::add);
        List<Link> links = log.links();
        return change -> links.stream()
                .filter(link -> new AccessScope(link.spec(), links, staying).covers(change.entry()))
                .toList();
    }

    /** For one of Twinlog's own operations: gives the note of each change that it makes as this cluster's. */
    Function<Permission, List<ApiMessageAndVersion>> ownNotes() {
        Function<Permission, List<Link>> covering = covering(List.of());
        List<LinkSpec> written = narrowed.written();
        long now = System.currentTimeMillis();
        return change -> note(change, covering.apply(change), written, now);
    }

    /** For the same: a link that would carry a change to its writer, since this cluster holds the lease of none that covers it. */
    Function<Permission, Optional<Link>> unleased() {
        return covering(List.of())
                .andThen(links -> links.stream().anyMatch(leases::holds)
                        ? Optional.empty()
                        : links.stream().findFirst());
    }

    private List<ApiMessageAndVersion> stamped(Command command, String principal, List<ApiMessageAndVersion> records) {
        Function<Permission, List<Link>> covering = covering(records);
        checkDeletions(principal, records, covering);
        List<LinkSpec> written = narrowed.written();
        long now = System.currentTimeMillis();
        List<ApiMessageAndVersion> stamped = new ArrayList<>(revocations(command, now));
        stamped.addAll(AdoptedAcls.notes(command.created(), log, kafka.acls()));
        for (Permission change : unrecorded(command, covering)) {
            stamped.addAll(admit(change, covering.apply(change), written, principal, now));
        }
        for (ApiMessageAndVersion record : records) {
            Permission change = changeIn(record);
            if (change != null) {
                stamped.addAll(admit(change, covering.apply(change), written, principal, now));
            }
            stamped.add(record);
        }
        return stamped;
    }

    private void checkDeletions(
            String principal, List<ApiMessageAndVersion> records, Function<Permission, List<Link>> covering) {
        List<StandbyDeletions.Deletion> found = new ArrayList<>();
        for (ApiMessageAndVersion record : records) {
            Permission change = changeIn(record);
            if (change != null && change.restricts() && !change.exists()) {
                List<Link> links = covering.apply(change);
                if (!links.isEmpty()
                        && links.stream().noneMatch(link -> link.state().inOffice())) {
                    found.add(new StandbyDeletions.Deletion(change, links.get(0)));
                }
            }
        }
        deletions.check(found, principal);
    }

    /**
     * A repeated denial, which may yet be lifted from afar; a repeated grant that came from the other cluster, and now is
     * this one's too; and the writer's removal of a denial that only the standby may have.
     */
    private List<Permission> unrecorded(Command command, Function<Permission, List<Link>> covering) {
        Set<StandardAcl> held = command.equals(Command.OTHER)
                ? Set.of()
                : Set.copyOf(kafka.acls().values());
        Stream<Permission> repeated = command.created().stream()
                .map(StandardAcl::fromAclBinding)
                .filter(held::contains)
                .map(acl -> AccessCodec.change(acl, true))
                .filter(change -> change.restricts() || stampOf(change).imported());
        Stream<Permission> absent = command.deleted().stream()
                .filter(filter -> filter.matchesAtMostOne()
                        && filter.patternFilter().patternType().isSpecific()
                        && filter.entryFilter().permissionType() == AclPermissionType.DENY)
                .map(PermissionGuard::onlyMatch)
                .filter(acl -> !held.contains(acl))
                .map(acl -> AccessCodec.change(acl, false))
                .filter(change -> covering.apply(change).stream().anyMatch(leases::holds));
        return Stream.concat(repeated, absent).distinct().toList();
    }

    private static StandardAcl onlyMatch(AclBindingFilter filter) {
        ResourcePatternFilter resource = filter.patternFilter();
        AccessControlEntryFilter entry = filter.entryFilter();
        return new StandardAcl(
                resource.resourceType(),
                resource.name(),
                resource.patternType(),
                entry.principal(),
                entry.host(),
                entry.operation(),
                entry.permissionType());
    }

    private List<ApiMessageAndVersion> revocations(Command command, long now) {
        return command.deleted().stream()
                .filter(filter ->
                        !filter.isUnknown() && filter.entryFilter().permissionType() != AclPermissionType.DENY)
                .flatMap(filter -> log.links().stream()
                        .map(link -> Revocation.of(link.spec().peerClusterId(), now, filter)))
                .distinct()
                .map(PermissionNotes::note)
                .toList();
    }

    private Stamp stampOf(Permission change) {
        return PermissionNotes.stamp(kafka, change.entry().fingerprint());
    }

    /** The other cluster may have a copy from before its name left, or its principal came to stay, which would undo it. */
    private static boolean revokesWhatCrossed(Permission change, List<LinkSpec> written) {
        return change.restricts()
                && written.stream().anyMatch(link -> new AccessScope(link, List.of(), Set.of()).covers(change.entry()));
    }

    private List<ApiMessageAndVersion> admit(
            Permission change, List<Link> covering, List<LinkSpec> written, String principal, long now) {
        List<ApiMessageAndVersion> note = note(change, covering, written, now);
        if (!note.isEmpty() && !covering.isEmpty() && !change.restricts()) {
            requireLease(change, covering, principal);
        }
        return note;
    }

    /** One that has left the links keeps a true note, in case it returns. */
    private List<ApiMessageAndVersion> note(Permission change, List<Link> covering, List<LinkSpec> written, long now) {
        Stamp stored = stampOf(change);
        Stamp before = covering.isEmpty() ? dated(change, stored, now) : stored;
        if (covering.isEmpty() && stored.with(null).equals(Stamp.NONE) && !revokesWhatCrossed(change, written)) {
            return before.equals(stored) ? List.of() : List.of(PermissionNotes.note(change.with(null, before)));
        }
        // What is left of a lifted denial is this cluster's alone.
        if (before.lifted() && !change.exists() && covering.stream().noneMatch(leases::holds)) {
            return List.of();
        }
        Stamp after = before.after(
                before.changedAgain(clusterId, now),
                covering.isEmpty()
                        ? change.kind() == AccessEntry.Kind.ACL && revokesWhatCrossed(change, writtenNow())
                        : change.restricts() || replacesPassword(change));
        if (change.restricts() && !covering.isEmpty()) {
            after = after.with(before.ownChanges().withdrawn(now, false));
        }
        // A removed ACL stays narrow, since Kafka's authorizer drops it a moment after Twinlog reads this.
        return List.of(PermissionNotes.note(change.with(null, change.exists() ? after.reaching(false, 0) : after)));
    }

    /** A password or a right on the cluster that does not cross. Only the dates show that the other cluster has an old one. */
    private Stamp dated(Permission change, Stamp before, long now) {
        List<Link> selecting = AccessScope.selecting(log.links(), change.entry());
        if (selecting.isEmpty()) {
            return before;
        }
        boolean writes = selecting.stream().anyMatch(link -> link.state().inOffice());
        OwnChanges own = before.ownChanges();
        return before.with(change.restricts() || replacesPassword(change) ? own.withdrawn(now, writes) : own.made(now));
    }

    private List<LinkSpec> writtenNow() {
        return log.links().stream()
                .filter(link -> link.state().inOffice())
                .map(Link::spec)
                .toList();
    }

    private boolean replacesPassword(Permission change) {
        return change.kind() == AccessEntry.Kind.SCRAM
                && kafka.hasCredential(change.key().get(0), AccessCodec.mechanism(change.entry()));
    }

    private void requireLease(Permission change, List<Link> covering, String principal) {
        boolean setOnBoth =
                change.kind() == AccessEntry.Kind.SCRAM && covering.stream().allMatch(leases::inTheClear);
        if (setOnBoth || covering.stream().anyMatch(leases::holds)) {
            return;
        }
        String asked = (change.exists() ? "set " : "remove ") + change;
        covering.stream()
                .filter(link -> link.phase() == Phase.FOLLOWING)
                .forEach(link -> refused.note(link, asked, principal));
        refused.store();
        String what = "Cannot " + asked;
        throw covering.stream()
                .filter(link -> link.phase().takesWrites())
                .findFirst()
                .map(link -> leases.refusal(link, what).exception())
                .orElseGet(() -> new PolicyViolationException(what + TopicGuard.notWriter(covering.get(0))
                        + " It then crosses over. For a principal of this cluster alone, use"
                        + " 'twinlog link alter --exclude-principals'."));
    }
}
