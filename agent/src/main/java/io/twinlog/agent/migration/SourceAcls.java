package io.twinlog.agent.migration;

import io.twinlog.agent.controller.AccessCodec;
import io.twinlog.core.migration.Migration;
import io.twinlog.core.sync.AccessEntry;
import io.twinlog.core.sync.AccessScope;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeAclsRequest;
import org.apache.kafka.common.requests.DescribeAclsResponse;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.metadata.authorizer.StandardAcl;
import org.jspecify.annotations.Nullable;

/** The source's ACLs, and which of them cross. */
record SourceAcls(Set<AclBinding> all) {
    /** Empty if it has no authorizer. */
    static Optional<SourceAcls> read(SourceCluster source) {
        return parse(source.onAny(connection -> connection.call(request(), SourceCluster.TIMEOUT)));
    }

    /** A broker answers from what it enforces itself. */
    static DescribeAclsRequest.Builder request() {
        return new DescribeAclsRequest.Builder(AclBindingFilter.ANY);
    }

    static Optional<SourceAcls> parse(DescribeAclsResponse answer) {
        if (answer.error().error() == Errors.SECURITY_DISABLED) {
            return Optional.empty();
        }
        SourceCluster.check("list its ACLs", answer.error().error().code());
        return Optional.of(new SourceAcls(Set.copyOf(DescribeAclsResponse.aclBindings(answer.acls()))));
    }

    /** Tells whether any ACL applies to a name. */
    Predicate<String> guards(ResourceType type) {
        Set<ResourcePattern> patterns = all.stream()
                .map(AclBinding::pattern)
                .filter(pattern -> pattern.resourceType() == type)
                .collect(Collectors.toSet());
        List<ResourcePattern> wide =
                patterns.stream().filter(pattern -> prefix(pattern) != null).toList();
        return name -> patterns.contains(new ResourcePattern(type, name, PatternType.LITERAL))
                || wide.stream().anyMatch(pattern -> matches(pattern, name));
    }

    /**
     * @param copies the topics that are migrated
     * @param own this cluster's other topics, to which the source's ACLs must not reach
     */
    Set<AccessEntry> crossing(Migration.Choice choice, Set<String> copies, Collection<String> own) {
        Set<AclBinding> fences = FenceAcls.within(all);
        AccessScope.Chosen scope = new AccessScope.Chosen(
                choice.topics(),
                choice.groups(),
                choice.principals(),
                copies::contains,
                choice.groups()::matches,
                Set.of());
        return all.stream()
                .filter(acl -> !acl.isUnknown() && !fences.contains(acl) && scope.coversAcl(entry(acl)))
                .flatMap(acl -> narrowed(acl, copies, own))
                .map(SourceAcls::entry)
                .collect(Collectors.toSet());
    }

    private static Stream<AclBinding> narrowed(AclBinding acl, Set<String> copies, Collection<String> own) {
        ResourcePattern pattern = acl.pattern();
        if (pattern.resourceType() != ResourceType.TOPIC
                || prefix(pattern) == null
                || own.stream().noneMatch(topic -> matches(pattern, topic))) {
            return Stream.of(acl);
        }
        return copies.stream()
                .filter(topic -> matches(pattern, topic))
                .map(topic -> new AclBinding(
                        new ResourcePattern(ResourceType.TOPIC, topic, PatternType.LITERAL), acl.entry()));
    }

    private static AccessEntry entry(AclBinding acl) {
        return AccessCodec.of(StandardAcl.fromAclBinding(acl));
    }

    private static @Nullable String prefix(ResourcePattern pattern) {
        if (pattern.patternType() == PatternType.PREFIXED) {
            return pattern.name();
        }
        return pattern.name().equals(ResourcePattern.WILDCARD_RESOURCE) ? "" : null;
    }

    private static boolean matches(ResourcePattern pattern, String name) {
        String prefix = prefix(pattern);
        return prefix == null ? name.equals(pattern.name()) : name.startsWith(prefix);
    }
}
