package io.twinlog.agent.controller;

import io.twinlog.core.Futures;
import io.twinlog.core.permissions.Permission;
import io.twinlog.core.permissions.Reach;
import io.twinlog.core.permissions.Stamp;
import io.twinlog.core.permissions.Update;
import io.twinlog.core.store.Json;
import io.twinlog.core.sync.AccessEntry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.apache.kafka.clients.admin.AlterConfigOp.OpType;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.metadata.RemoveAccessControlEntryRecord;
import org.apache.kafka.common.metadata.RemoveUserScramCredentialRecord;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.controller.TwinlogPermissions;
import org.apache.kafka.metadata.authorizer.StandardAcl;
import org.apache.kafka.server.common.ApiMessageAndVersion;
import org.jspecify.annotations.Nullable;

/**
 * Applies the other cluster's permissions in one batch with their notes, under Kafka's own checks. Each operation
 * answers with Kafka's reason for what it declined.
 */
final class MirrorAccess {
    private final MetadataLog log;
    private final TwinlogPermissions kafka;
    private final NarrowedAcls narrowed;
    private final String clusterId;

    MirrorAccess(MetadataLog log, TwinlogPermissions kafka, NarrowedAcls narrowed, String clusterId) {
        this.log = log;
        this.kafka = kafka;
        this.narrowed = narrowed;
        this.clusterId = clusterId;
    }

    Map<String, String> merge(ControllerCalls.MergePermissions call, Batch batch) {
        for (Revocation settled : call.settled()) {
            if (Json.write(settled).equals(kafka.setting(PermissionNotes.RESOURCE, settled.key()))) {
                batch.add(PermissionNotes.removal(settled.key()));
            }
        }
        List<Update> updates = call.updates().stream()
                .filter(update -> !log.links().isEmpty()
                        && stampOf(update.next()).changed().equals(update.expected()))
                .toList();
        return apply(
                updates.stream().anyMatch(MirrorAccess::altersAcl) ? onArrival(updates, call.peer()) : updates, batch);
    }

    private static boolean altersAcl(Update update) {
        return update.alters() && update.next().kind() == AccessEntry.Kind.ACL;
    }

    /** Here and not on the driver, so that no revocation or change of a link can come in between. */
    private List<Update> onArrival(List<Update> updates, @Nullable String peer) {
        List<Revocation> revocations = Revocation.in(log.quorum().settings(PermissionNotes.RESOURCE)).stream()
                .filter(revocation -> revocation.awaits(peer, log.links()))
                .toList();
        Set<StandardAcl> held = Set.copyOf(kafka.acls().values());
        Reach reach = narrowed.reach();
        return updates.stream()
                .map(update -> {
                    if (!altersAcl(update)) {
                        return update;
                    }
                    Permission next = update.next();
                    Stamp before = stampOf(next);
                    if (next.exists()
                            && revocations.stream().anyMatch(revocation -> revokes(revocation, next, before))) {
                        Stamp revoked =
                                before.after(next.stamp().changedAgain(clusterId, System.currentTimeMillis()), true);
                        return new Update(update.expected(), next.with(null, revoked), false);
                    }
                    Permission ours = next.with(held.contains(AccessCodec.acl(next.entry())) ? "" : null, before);
                    return new Update(update.expected(), reach.onArrival(next, ours), true);
                })
                .toList();
    }

    /** Where the deletion found the grant, it is in the stamp, and a grant that still wins was made in its knowledge. */
    private boolean revokes(Revocation revocation, Permission grant, Stamp before) {
        return before.changed().getOrDefault(clusterId, 0L) < revocation.atMillis() && revocation.matches(grant);
    }

    private Stamp stampOf(Permission permission) {
        return PermissionNotes.stamp(kafka, permission.entry().fingerprint());
    }

    private Map<String, String> apply(List<Update> updates, Batch batch) {
        Map<StandardAcl, Uuid> aclIds = new HashMap<>();
        if (updates.stream()
                .anyMatch(update -> update.alters() && !update.next().exists())) {
            kafka.acls().forEach((id, acl) -> aclIds.put(acl, id));
        }
        Map<String, String> refused = new TreeMap<>();
        for (List<Update> whole : steps(updates)) {
            List<Update> step = whole.size() == 1 ? whole : acceptable(whole, refused);
            try {
                List<ApiMessageAndVersion> records = new ArrayList<>();
                step.stream()
                        .map(Update::next)
                        .filter(next -> !next.stamp().equals(stampOf(next)))
                        .forEach(next -> records.add(PermissionNotes.note(next)));
                if (step.stream().anyMatch(Update::alters)) {
                    records.addAll(plan(step.stream().map(Update::next).toList(), aclIds));
                }
                batch.addAll(records);
            } catch (ApiException e) {
                step.forEach(update -> refused.put(update.next().toString(), Futures.message(e)));
            }
        }
        return refused;
    }

    /** Of one group's settings. One that Kafka does not know must not keep the others out. */
    private List<Update> acceptable(List<Update> settings, Map<String, String> refused) {
        if (refusal(settings).isEmpty()) {
            return settings;
        }
        List<Update> taken = new ArrayList<>();
        for (Update setting : settings) {
            taken.add(setting);
            refusal(taken).ifPresent(why -> {
                taken.remove(setting);
                refused.put(setting.next().toString(), why);
            });
        }
        return taken;
    }

    private Optional<String> refusal(List<Update> settings) {
        try {
            planSettings(settings.stream().map(Update::next).toList());
            return Optional.empty();
        } catch (ApiException e) {
            return Optional.of(Futures.message(e));
        }
    }

    /** A group's settings change together, since Kafka checks them against each other. */
    private static List<List<Update>> steps(List<Update> updates) {
        Map<Object, List<Update>> steps = new LinkedHashMap<>();
        for (Update update : updates) {
            Permission next = update.next();
            boolean together = update.alters() && next.kind() == AccessEntry.Kind.GROUP_SETTING;
            steps.computeIfAbsent(together ? next.key().get(0) : update, key -> new ArrayList<>())
                    .add(update);
        }
        return List.copyOf(steps.values());
    }

    private List<ApiMessageAndVersion> plan(List<Permission> step, Map<StandardAcl, Uuid> aclIds) {
        Permission next = step.get(0);
        AccessEntry entry = next.entry();
        return switch (next.kind()) {
            case ACL -> {
                StandardAcl acl = AccessCodec.acl(entry);
                if (next.exists()) {
                    yield kafka.planAcl(acl.toBinding());
                }
                Uuid id = aclIds.remove(acl);
                yield id == null ? List.of() : only(new RemoveAccessControlEntryRecord().setId(id));
            }
            case QUOTA -> kafka.planQuota(AccessCodec.quota(entry, !next.exists()));
            // Kafka's operation needs the salted password, which the other cluster does not keep.
            case SCRAM -> next.exists() ? only(AccessCodec.credential(entry)) : planRemoval(entry);
            case GROUP_SETTING -> planSettings(step);
        };
    }

    private List<ApiMessageAndVersion> planRemoval(AccessEntry credential) {
        String user = credential.key().get(0);
        ScramMechanism mechanism = AccessCodec.mechanism(credential);
        return kafka.hasCredential(user, mechanism)
                ? only(new RemoveUserScramCredentialRecord().setName(user).setMechanism(mechanism.type()))
                : List.of();
    }

    private List<ApiMessageAndVersion> planSettings(List<Permission> settings) {
        Map<String, Map.Entry<OpType, String>> changes = new HashMap<>();
        settings.forEach(setting -> changes.put(
                setting.key().get(1),
                Map.entry(
                        setting.exists() ? OpType.SET : OpType.DELETE,
                        setting.entry().value())));
        String group = settings.get(0).key().get(0);
        return log.quorum().planSettings(new ConfigResource(ConfigResource.Type.GROUP, group), changes);
    }

    private static List<ApiMessageAndVersion> only(ApiMessage record) {
        return List.of(new ApiMessageAndVersion(record, (short) 0));
    }
}
