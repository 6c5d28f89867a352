package io.twinlog.agent.migration;

import io.twinlog.core.migration.FencePlan;
import io.twinlog.core.migration.FencePlan.Level;
import io.twinlog.core.migration.Migration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;

/** The ACLs that make up a fence. */
final class FenceAcls {
    private static final String EVERYONE = "User:*";

    /** Nobody. Its denial marks each fenced resource, for operators and for a later migration, which must not copy the fence. */
    private static final String MARK = "User:twinlog-fence";

    private static final String OPENED = "twinlog-opened-";

    private FenceAcls() {}

    static String key(ResourceType type, String name) {
        return type + ":" + name;
    }

    static String key(AclBinding acl) {
        return acl.entry().principal() + " " + acl.entry().operation() + " "
                + key(acl.pattern().resourceType(), acl.pattern().name());
    }

    /** Without those that the source had before. */
    static List<AclBinding> denials(FencePlan fence, Level level) {
        return resources(fence, level)
                .flatMap(FenceAcls::denials)
                .filter(acl -> !fence.present().contains(key(acl)))
                .toList();
    }

    /** With {@code allow.everyone.if.no.acl.found}, a resource's first denial would otherwise shut out its readers, and the copy. */
    static List<AclBinding> grants(FencePlan fence) {
        return resources(fence, Level.EVERYTHING)
                .filter(resource -> fence.unguarded().contains(key(resource.resourceType(), resource.name())))
                .map(resource -> acl(resource, EVERYONE, AclOperation.ALL, AclPermissionType.ALLOW))
                .toList();
    }

    static Stream<AclBinding> all(FencePlan fence) {
        return Stream.concat(denials(fence, Level.EVERYTHING).stream(), grants(fence).stream());
    }

    /** The denials to add, in requests of about a size. Each comes with its resource's mark, so a late one can be told. */
    static List<List<AclBinding>> missing(FencePlan fence, Level level, Set<AclBinding> acls, int size) {
        List<List<AclBinding>> requests = new ArrayList<>();
        for (List<AclBinding> together : denials(fence, level).stream()
                .collect(Collectors.groupingBy(AclBinding::pattern))
                .values()) {
            if (acls.containsAll(together)) {
                continue;
            }
            if (requests.isEmpty() || requests.get(requests.size() - 1).size() + together.size() > size) {
                requests.add(new ArrayList<>());
            }
            requests.get(requests.size() - 1).addAll(together);
        }
        return requests;
    }

    /** What a late request has put back. An operator's denial has no mark, and its grant has other ACLs beside it. */
    static List<AclBinding> returned(FencePlan lifted, Set<AclBinding> acls) {
        Map<ResourcePattern, Long> counts =
                acls.stream().collect(Collectors.groupingBy(AclBinding::pattern, Collectors.counting()));
        return all(lifted)
                .filter(acls::contains)
                .filter(acl -> acls.contains(mark(acl.pattern()))
                        || (acl.entry().permissionType() == AclPermissionType.ALLOW
                                && counts.getOrDefault(acl.pattern(), 0L) == 1))
                .toList();
    }

    /** What any migration's fence may have put among a source's ACLs. */
    static Set<AclBinding> within(Set<AclBinding> acls) {
        return acls.stream()
                .filter(acl -> acl.equals(mark(acl.pattern())))
                .map(AclBinding::pattern)
                .flatMap(resource -> Stream.concat(
                        denials(resource),
                        Stream.of(acl(resource, EVERYONE, AclOperation.ALL, AclPermissionType.ALLOW))))
                .collect(Collectors.toSet());
    }

    /** On a topic and a group that do not exist: they show whether the source takes ACLs, and what a first one does there. */
    static List<AclBinding> trials(Migration migration) {
        return Stream.of(ResourceType.TOPIC, ResourceType.GROUP)
                .map(type -> mark(new ResourcePattern(
                        type, "twinlog-trial-" + migration.spec().id(), PatternType.LITERAL)))
                .toList();
    }

    /** On a group that does not exist, so it closes nothing if it is left behind. */
    static AclBinding opened(Migration migration) {
        return mark(new ResourcePattern(
                ResourceType.GROUP, OPENED + migration.spec().id(), PatternType.LITERAL));
    }

    /** The keys of the marks that any migrations' openings have left. */
    static Set<String> openings(Set<AclBinding> acls) {
        return acls.stream()
                .filter(acl -> acl.pattern().name().startsWith(OPENED) && acl.equals(mark(acl.pattern())))
                .map(FenceAcls::key)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    /** If so, what looks like a lifted fence that has returned may be that cut-over's, and must stay. */
    static boolean anyOpenedSince(FencePlan lifted, Set<AclBinding> acls) {
        return !lifted.present().containsAll(openings(acls));
    }

    private static Stream<ResourcePattern> resources(FencePlan fence, Level level) {
        if (!fence.acls() || level == Level.NONE) {
            return Stream.empty();
        }
        // A transaction that is still open may have offsets to add.
        Set<String> groups = level == Level.EVERYTHING ? fence.groups() : Set.of();
        return Stream.concat(
                fence.limits().keySet().stream()
                        .map(topic -> new ResourcePattern(ResourceType.TOPIC, topic, PatternType.LITERAL)),
                groups.stream().map(group -> new ResourcePattern(ResourceType.GROUP, group, PatternType.LITERAL)));
    }

    private static Stream<AclBinding> denials(ResourcePattern resource) {
        Stream<AclOperation> operations = resource.resourceType() == ResourceType.TOPIC
                ? Stream.of(AclOperation.WRITE, AclOperation.ALTER, AclOperation.DELETE)
                : Stream.of(AclOperation.READ);
        return Stream.concat(
                Stream.of(mark(resource)),
                operations.map(operation -> acl(resource, EVERYONE, operation, AclPermissionType.DENY)));
    }

    private static AclBinding mark(ResourcePattern resource) {
        return acl(resource, MARK, AclOperation.DESCRIBE, AclPermissionType.DENY);
    }

    private static AclBinding acl(
            ResourcePattern resource, String principal, AclOperation operation, AclPermissionType permission) {
        return new AclBinding(resource, new AccessControlEntry(principal, "*", operation, permission));
    }
}
