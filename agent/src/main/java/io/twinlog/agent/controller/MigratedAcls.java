package io.twinlog.agent.controller;

import io.twinlog.core.Futures;
import io.twinlog.core.link.Link;
import io.twinlog.core.permissions.Permission;
import io.twinlog.core.sync.AccessEntry;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.metadata.AccessControlEntryRecord;
import org.apache.kafka.common.metadata.RemoveAccessControlEntryRecord;
import org.apache.kafka.controller.TwinlogPermissions;
import org.apache.kafka.metadata.authorizer.StandardAcl;
import org.apache.kafka.server.common.ApiMessageAndVersion;

/** Adds and removes a migration's ACLs. Each change is stamped as a client's would be, so that a link carries it. */
record MigratedAcls(TwinlogPermissions kafka, PermissionGuard guard) {

    /**
     * Does as many as fit the batch. Denials come first and go last, and no name is without an ACL in between.
     *
     * @return the reason for each that was refused
     */
    Map<String, String> take(UUID migration, Predicate<Uuid> removable, List<AccessEntry> wanted, Batch batch) {
        Function<Permission, List<ApiMessageAndVersion>> notes = guard.ownNotes();
        Function<Permission, Optional<Link>> unleased = guard.unleased();
        Map<String, String> refused = new TreeMap<>();
        Predicate<ApiMessageAndVersion> fits = record -> {
            Permission change = Objects.requireNonNull(AccessCodec.change(record.message(), kafka.acls()));
            Optional<Link> link = unleased.apply(change);
            link.ifPresent(its -> refused.put(
                    change.toString(),
                    "link " + its.name() + " mirrors it, and this cluster has no lease; "
                            + (change.exists() ? "add" : "delete")
                            + " it on that link's writer, or wait until this cluster is."));
            return link.isPresent()
                    || batch.offer(Stream.concat(notes.apply(change).stream(), Stream.of(record))
                            .toList());
        };
        boolean room = additions(migration, wanted, true, refused).allMatch(fits);
        boolean denied = refused.isEmpty();
        room = room && (!denied || additions(migration, wanted, false, refused).allMatch(fits));
        for (ApiMessageAndVersion removal : removals(removable, wanted, denied)) {
            room = room && fits.test(removal);
        }
        return refused;
    }

    private Stream<ApiMessageAndVersion> additions(
            UUID migration, List<AccessEntry> wanted, boolean denials, Map<String, String> refused) {
        return wanted.stream().distinct().filter(acl -> acl.denies() == denials).flatMap(acl -> {
            try {
                List<ApiMessageAndVersion> records =
                        kafka.planAcl(AccessCodec.acl(acl).toBinding());
                records.forEach(record -> ((AccessControlEntryRecord) record.message())
                        .setId(new Uuid(
                                migration.getMostSignificantBits(),
                                Uuid.randomUuid().getLeastSignificantBits())));
                return records.stream();
            } catch (ApiException e) {
                refused.put(acl.toString(), Futures.message(e));
                return Stream.empty();
            }
        });
    }

    private List<ApiMessageAndVersion> removals(
            Predicate<Uuid> removable, List<AccessEntry> wanted, boolean denialsToo) {
        Set<StandardAcl> kept = wanted.stream().map(AccessCodec::acl).collect(Collectors.toSet());
        return kafka.acls().entrySet().stream()
                .filter(acl -> removable.test(acl.getKey()) && !kept.contains(acl.getValue()))
                .filter(acl -> denialsToo || !denies(acl.getValue()))
                .sorted(Comparator.comparing(acl -> denies(acl.getValue())))
                .map(acl ->
                        new ApiMessageAndVersion(new RemoveAccessControlEntryRecord().setId(acl.getKey()), (short) 0))
                .toList();
    }

    private static boolean denies(StandardAcl acl) {
        return acl.permissionType() == AclPermissionType.DENY;
    }
}
