package io.twinlog.agent.migration;

import io.twinlog.agent.controller.AccessCodec;
import io.twinlog.core.link.Internal;
import io.twinlog.core.migration.FencePlan;
import io.twinlog.core.migration.MigratedNames;
import io.twinlog.core.sync.AccessEntry;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeAclsRequest;
import org.apache.kafka.common.requests.DescribeAclsResponse;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.metadata.authorizer.StandardAcl;
import org.jspecify.annotations.Nullable;

/** The source's ACLs. */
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
        return MigratedNames.guardedBy(type.name(), entries(all));
    }

    /** Without this fence, and without those of earlier migrations. */
    Set<AccessEntry> unfenced(@Nullable FencePlan fence) {
        Set<AclBinding> own = new HashSet<>(all);
        if (fence != null) {
            FenceAcls.all(fence).forEach(own::remove);
        }
        own.removeAll(FenceAcls.within(own));
        return entries(own);
    }

    Set<String> kindsOfTopics() {
        return kinds(ResourceType.TOPIC).stream()
                .filter(name -> Topic.isValid(name) && !Internal.isInternal(name))
                .collect(Collectors.toSet());
    }

    /** A name for each way in which they can judge a resource: one for every name and prefix, and one that has none. */
    List<String> kinds(ResourceType type) {
        String madeUp = "twinlog-trial";
        return Stream.concat(
                        Stream.of(madeUp),
                        entries(all).stream()
                                .filter(acl -> acl.key().get(3).equals(type.name()))
                                .map(acl -> acl.prefix() == null ? acl.key().get(5) : acl.prefix() + madeUp))
                .distinct()
                .toList();
    }

    private static Set<AccessEntry> entries(Set<AclBinding> acls) {
        return acls.stream()
                .filter(acl -> !acl.isUnknown())
                .map(acl -> AccessCodec.of(StandardAcl.fromAclBinding(acl)))
                .collect(Collectors.toSet());
    }
}
