package io.twinlog.agent.controller;

import io.twinlog.core.Refusal;
import io.twinlog.core.permissions.Permission;
import io.twinlog.core.permissions.Stamp;
import io.twinlog.core.sync.AccessEntry;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.metadata.AccessControlEntryRecord;
import org.apache.kafka.common.metadata.ClientQuotaRecord;
import org.apache.kafka.common.metadata.ConfigRecord;
import org.apache.kafka.common.metadata.RemoveAccessControlEntryRecord;
import org.apache.kafka.common.metadata.RemoveUserScramCredentialRecord;
import org.apache.kafka.common.metadata.UserScramCredentialRecord;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.image.MetadataImage;
import org.apache.kafka.metadata.ScramCredentialData;
import org.apache.kafka.metadata.authorizer.StandardAcl;
import org.jspecify.annotations.Nullable;

/** Kafka's ACLs, quotas, SCRAM credentials and group settings as {@link AccessEntry}, and back. */
public final class AccessCodec {
    /** Stands for the default user or client ID of a quota. No name can be it, since each has a prefix. */
    private static final String DEFAULT_NAME = "default";

    private static final String NAMED = "=";

    private AccessCodec() {}

    /** All that a cluster has, linked or not. */
    public static List<AccessEntry> entries(MetadataImage image) {
        List<AccessEntry> entries = new ArrayList<>();
        image.acls().acls().values().forEach(acl -> entries.add(of(acl)));
        image.clientQuotas()
                .entities()
                .forEach((entity, quotas) ->
                        quotas.quotas().forEach((quota, value) -> entries.add(of(entity, quota, value))));
        image.scram()
                .mechanisms()
                .forEach((mechanism, users) ->
                        users.forEach((user, credential) -> entries.add(of(user, mechanism, credential))));
        image.configs().resourceData().forEach((resource, settings) -> {
            if (resource.type() == ConfigResource.Type.GROUP) {
                settings.data().forEach((setting, value) -> entries.add(of(resource.name(), setting, value)));
            }
        });
        return entries;
    }

    /** Super users, and the logins of either cluster's brokers: one cluster must not set the other's passwords. */
    public static Set<String> staying(Map<?, ?> nodeSettings, Collection<StandardAcl> acls) {
        return superUsersAnd(nodeSettings, acls, acl -> acl.admittedNode() != null);
    }

    /** Those of them that are surely no application, unlike a principal that merely has All on the cluster. */
    public static Set<String> nodes(Map<?, ?> nodeSettings, Collection<StandardAcl> acls) {
        return superUsersAnd(nodeSettings, acls, acl -> acl.allowsOnCluster("CLUSTER_ACTION"));
    }

    public static Set<String> superUsers(Map<?, ?> nodeSettings) {
        return superUsersAnd(nodeSettings, List.of(), acl -> false);
    }

    private static Set<String> superUsersAnd(
            Map<?, ?> nodeSettings, Collection<StandardAcl> acls, Predicate<AccessEntry> admits) {
        Set<String> principals = new TreeSet<>();
        for (String name : Objects.toString(nodeSettings.get("super.users"), "").split(";", -1)) {
            principals.add(name.trim());
        }
        acls.stream()
                .filter(acl -> acl.resourceType() == ResourceType.CLUSTER && admits.test(of(acl)))
                .map(StandardAcl::principal)
                .forEach(principals::add);
        return principals;
    }

    /** What a metadata record makes of a permission, without a secret; null if it concerns none. */
    static @Nullable Permission change(ApiMessage record, Map<Uuid, StandardAcl> acls) {
        if (record instanceof AccessControlEntryRecord added) {
            return change(StandardAcl.fromRecord(added), true);
        }
        if (record instanceof RemoveAccessControlEntryRecord removed) {
            return change(Objects.requireNonNull(acls.get(removed.id())), false);
        }
        if (record instanceof UserScramCredentialRecord set) {
            return changed(named(set.name(), set.mechanism()), true);
        }
        if (record instanceof RemoveUserScramCredentialRecord removed) {
            return changed(named(removed.name(), removed.mechanism()), false);
        }
        if (record instanceof ClientQuotaRecord quota) {
            Map<String, @Nullable String> entity = new HashMap<>();
            quota.entity().forEach(part -> entity.put(part.entityType(), part.entityName()));
            return changed(of(new ClientQuotaEntity(entity), quota.key(), quota.value()), !quota.remove());
        }
        if (record instanceof ConfigRecord setting && setting.resourceType() == ConfigResource.Type.GROUP.id()) {
            return changed(of(setting.resourceName(), setting.name(), ""), setting.value() != null);
        }
        return null;
    }

    static Permission change(StandardAcl acl, boolean exists) {
        return changed(of(acl), exists);
    }

    private static Permission changed(AccessEntry entry, boolean exists) {
        return new Permission(entry.kind(), entry.key(), exists ? "" : null, Stamp.NONE);
    }

    private static AccessEntry named(String user, byte mechanism) {
        return new AccessEntry(
                AccessEntry.Kind.SCRAM,
                List.of(user, ScramMechanism.fromType(mechanism).name()),
                "",
                false);
    }

    public static AccessEntry of(StandardAcl acl) {
        return new AccessEntry(
                AccessEntry.Kind.ACL,
                List.of(
                        acl.principal(),
                        acl.permissionType().name(),
                        acl.operation().name(),
                        acl.resourceType().name(),
                        acl.patternType().name(),
                        acl.resourceName(),
                        acl.host()),
                "",
                false);
    }

    public static StandardAcl acl(AccessEntry entry) {
        List<String> key = entry.key();
        return new StandardAcl(
                ResourceType.valueOf(key.get(3)),
                key.get(5),
                PatternType.valueOf(key.get(4)),
                key.get(0),
                key.get(6),
                AclOperation.valueOf(key.get(2)),
                AclPermissionType.valueOf(key.get(1)));
    }

    private static AccessEntry of(ClientQuotaEntity entity, String quota, double value) {
        List<String> key = new ArrayList<>(List.of(quota));
        new TreeMap<>(entity.entries())
                .forEach((type, name) -> Collections.addAll(key, type, name == null ? DEFAULT_NAME : NAMED + name));
        return new AccessEntry(AccessEntry.Kind.QUOTA, key, Double.toString(value), false);
    }

    private static ClientQuotaEntity entity(AccessEntry entry) {
        Map<String, @Nullable String> entity = new HashMap<>();
        for (int i = 1; i < entry.key().size(); i += 2) {
            String name = entry.key().get(i + 1);
            entity.put(entry.key().get(i), name.equals(DEFAULT_NAME) ? null : name.substring(NAMED.length()));
        }
        return new ClientQuotaEntity(entity);
    }

    static ClientQuotaAlteration quota(AccessEntry entry, boolean remove) {
        Double value = remove ? null : Double.valueOf(entry.value());
        return new ClientQuotaAlteration(
                entity(entry), List.of(new ClientQuotaAlteration.Op(entry.key().get(0), value)));
    }

    /** The value is what the broker stores: keys derived from the password, never the password. */
    private static AccessEntry of(String user, ScramMechanism mechanism, ScramCredentialData credential) {
        HexFormat hex = HexFormat.of();
        String value = String.join(
                ",",
                hex.formatHex(credential.salt()),
                hex.formatHex(credential.storedKey()),
                hex.formatHex(credential.serverKey()),
                Integer.toString(credential.iterations()));
        return new AccessEntry(AccessEntry.Kind.SCRAM, List.of(user, mechanism.name()), value, false);
    }

    private static AccessEntry of(String group, String setting, String value) {
        return new AccessEntry(AccessEntry.Kind.GROUP_SETTING, List.of(group, setting), value, false);
    }

    static UserScramCredentialRecord credential(AccessEntry entry) {
        String[] parts = entry.value().split(",", -1);
        HexFormat hex = HexFormat.of();
        return new ScramCredentialData(
                        hex.parseHex(parts[0]),
                        hex.parseHex(parts[1]),
                        hex.parseHex(parts[2]),
                        Integer.parseInt(parts[3]))
                .toRecord(entry.key().get(0), mechanism(entry));
    }

    static ScramMechanism mechanism(AccessEntry entry) {
        ScramMechanism mechanism = ScramMechanism.valueOf(entry.key().get(1));
        if (mechanism == ScramMechanism.UNKNOWN) {
            throw new Refusal("The SCRAM mechanism of " + entry + " is unknown; upgrade Kafka on the standby.");
        }
        return mechanism;
    }
}
