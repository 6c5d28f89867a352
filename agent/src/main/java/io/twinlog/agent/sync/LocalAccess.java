package io.twinlog.agent.sync;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.controller.AccessCodec;
import io.twinlog.core.link.Internal;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkSpec;
import io.twinlog.core.sync.AccessEntry;
import io.twinlog.core.sync.AccessScope;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.image.MetadataImage;
import org.apache.kafka.metadata.authorizer.StandardAcl;
import org.jspecify.annotations.Nullable;

/** The ACLs, quotas, SCRAM credentials and group settings of this cluster that concern a link. */
final class LocalAccess {
    private static final String EVERYONE = "User:*";

    private final Set<String> superUsers;
    private final boolean enforced;

    /** The attachment that lists what has crossed over. It holds fingerprints of names, and no value. */
    record Ledger(List<String> fingerprints) {
        static final String KEY = "access";
    }

    /** Sorted, so that equal listings have equal digests. */
    record Listing(List<AccessEntry> entries, Ledger ledger, List<String> superUsers, boolean enforced) {}

    LocalAccess(Broker broker) {
        enforced = !broker.server().config().getString("authorizer.class.name").isBlank();
        String names = String.valueOf(broker.server().config().originals().getOrDefault("super.users", ""));
        superUsers = Arrays.stream(names.split(";")).map(String::trim).collect(Collectors.toCollection(TreeSet::new));
    }

    /** What came through a link in the other direction is marked, or an entry revoked there would come back. */
    Listing offer(LinkView view, Link link, boolean inTheClear) {
        Set<String> imported = new HashSet<>();
        view.links().stream()
                .filter(other -> !other.phase().writerSide())
                .forEach(other -> imported.addAll(ledger(view, other).fingerprints()));
        List<AccessEntry> entries = entries(view.image(), scope(view, link, List.of())).stream()
                .map(entry -> imported.contains(entry.fingerprint()) ? entry.asImported() : entry)
                .map(entry -> inTheClear ? entry.withoutSecret() : entry)
                .sorted(Comparator.comparing(AccessEntry::toString))
                .toList();
        return new Listing(entries, ledger(view, link), List.copyOf(staying(view)), enforced);
    }

    /** Whether this cluster checks ACLs at all. */
    boolean enforced() {
        return enforced;
    }

    /** Super users, and the logins of either cluster's brokers: one cluster must not set the other's passwords. */
    private Set<String> staying(LinkView view) {
        Set<String> principals = new TreeSet<>(superUsers);
        view.image().acls().acls().values().stream()
                .filter(acl -> acl.operation() == AclOperation.CLUSTER_ACTION
                        && acl.resourceType() == ResourceType.CLUSTER
                        && acl.permissionType() == AclPermissionType.ALLOW
                        && !acl.principal().equals(EVERYONE))
                .forEach(acl -> principals.add(acl.principal()));
        return principals;
    }

    AccessScope scope(LinkView view, Link link, List<String> peerSuperUsers) {
        Set<String> both = staying(view);
        both.addAll(peerSuperUsers);
        return new AccessScope(link.spec(), both);
    }

    static Ledger ledger(LinkView view, Link link) {
        return view.attachment(link.name(), Ledger.KEY, Ledger.class).orElse(new Ledger(List.of()));
    }

    static List<AccessEntry> entries(MetadataImage image, AccessScope scope) {
        List<AccessEntry> entries = new ArrayList<>();
        image.acls().acls().values().forEach(acl -> entries.add(AccessCodec.of(acl)));
        image.clientQuotas()
                .entities()
                .forEach((entity, quotas) ->
                        quotas.quotas().forEach((quota, value) -> entries.add(AccessCodec.of(entity, quota, value))));
        image.scram()
                .mechanisms()
                .forEach((mechanism, users) ->
                        users.forEach((user, credential) -> entries.add(AccessCodec.of(user, mechanism, credential))));
        image.configs().resourceData().forEach((resource, settings) -> {
            if (resource.type() == ConfigResource.Type.GROUP) {
                settings.data().forEach((setting, value) -> entries.add(AccessCodec.of(resource, setting, value)));
            }
        });
        return entries.stream().filter(entry -> covers(scope, entry)).toList();
    }

    static boolean covers(AccessScope scope, AccessEntry entry) {
        return switch (entry.kind()) {
            case ACL -> covers(scope, AccessCodec.acl(entry));
            case SCRAM -> scope.coversUser(entry.key().get(0));
            case GROUP_SETTING -> scope.link().coversGroup(entry.key().get(0));
            case QUOTA -> {
                Map<String, String> entity = AccessCodec.entity(entry).entries();
                String user = entity.get(ClientQuotaEntity.USER);
                yield !entity.containsKey(ClientQuotaEntity.IP) && scope.coversUser(user == null ? "*" : user);
            }
        };
    }

    /** Rights over the cluster itself stay where they were granted. */
    private static boolean covers(AccessScope scope, StandardAcl acl) {
        LinkSpec link = scope.link();
        String prefix = prefix(acl);
        return scope.coversPrincipal(acl.principal())
                && switch (acl.resourceType()) {
                    case TOPIC ->
                        prefix == null
                                ? link.coversTopic(acl.resourceName())
                                : !Internal.isTwinlogs(prefix) && AccessScope.reaches(link.topics(), prefix);
                    case GROUP ->
                        prefix == null
                                ? link.coversGroup(acl.resourceName())
                                : AccessScope.reaches(link.groups(), prefix);
                    case TRANSACTIONAL_ID -> true;
                    case CLUSTER -> acl.operation() == AclOperation.IDEMPOTENT_WRITE;
                    default -> false;
                };
    }

    /** What each name that the ACL applies to starts with; null if it applies to one name. */
    static @Nullable String prefix(StandardAcl acl) {
        if (acl.patternType() == PatternType.PREFIXED) {
            return acl.resourceName();
        }
        return acl.resourceName().equals(ResourcePattern.WILDCARD_RESOURCE) ? "" : null;
    }
}
