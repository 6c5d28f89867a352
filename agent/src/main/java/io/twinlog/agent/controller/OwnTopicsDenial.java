package io.twinlog.agent.controller;

import io.twinlog.core.Call;
import io.twinlog.core.link.Internal;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.metadata.RemoveAccessControlEntryRecord;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.controller.TwinlogPermissions;
import org.apache.kafka.metadata.authorizer.StandardAcl;
import org.apache.kafka.metadata.authorizer.StandardAclWithId;

/**
 * A cluster without links may lose its agent, which alone keeps a wildcard grant from reading the quarantine. So for as long as
 * it has a topic of Twinlog's, it has a denial that plain Kafka obeys too.
 */
public final class OwnTopicsDenial {
    private static final StandardAcl DENIAL = new StandardAcl(
            ResourceType.TOPIC,
            Internal.PREFIX,
            PatternType.PREFIXED,
            "User:*",
            "*",
            AclOperation.READ,
            AclPermissionType.DENY);

    /** Starts its ID, which tells it from an operator's equal one. */
    private static final long OURS = 0x7477696e6c6f6701L;

    /**
     * Makes the {@link #change} that is due, if any.
     *
     * @param closed whether the brokers refuse everyone a name that has no ACL
     */
    public record GuardOwnTopics(boolean closed) implements Call<ControllerCalls.Applied> {}

    private OwnTopicsDenial() {}

    public static Optional<ApiMessage> change(
            boolean linked, boolean closed, Collection<String> topics, Map<Uuid, StandardAcl> acls) {
        // Where names without ACLs are open, a first one would keep the operator from deleting them.
        if (!linked
                && topics.stream().anyMatch(Internal::isTwinlogs)
                && (closed || acls.values().stream().anyMatch(OwnTopicsDenial::reaches))) {
            Uuid id = new Uuid(OURS, Uuid.randomUuid().getLeastSignificantBits());
            return acls.containsValue(DENIAL)
                    ? Optional.empty()
                    : Optional.of(new StandardAclWithId(id, DENIAL).toRecord());
        }
        return acls.keySet().stream()
                .filter(id -> id.getMostSignificantBits() == OURS)
                .findAny()
                .map(id -> new RemoveAccessControlEntryRecord().setId(id));
    }

    private static boolean reaches(StandardAcl acl) {
        String prefix = AccessCodec.of(acl).prefix();
        return acl.resourceType() == ResourceType.TOPIC
                && acl.permissionType() == AclPermissionType.ALLOW
                && List.of(AclOperation.READ, AclOperation.ALL).contains(acl.operation())
                && prefix != null
                && Internal.PREFIX.startsWith(prefix);
    }

    static Map<String, String> apply(GuardOwnTopics call, MetadataLog log, TwinlogPermissions kafka, Batch batch) {
        change(!log.links().isEmpty(), call.closed(), log.quorum().topics().keySet(), kafka.acls())
                .ifPresent(batch::add);
        return Map.of();
    }
}
