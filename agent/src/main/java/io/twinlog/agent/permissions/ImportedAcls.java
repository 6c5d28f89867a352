package io.twinlog.agent.permissions;

import io.twinlog.agent.Agent;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.controller.AccessCodec;
import io.twinlog.agent.controller.PermissionNotes;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkSpec;
import io.twinlog.core.store.StateCodec;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import net.bytebuddy.asm.Advice;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.image.MetadataDelta;
import org.apache.kafka.image.MetadataImage;
import org.apache.kafka.metadata.authorizer.StandardAcl;
import org.apache.kafka.server.authorizer.Action;
import org.apache.kafka.server.authorizer.AuthorizationResult;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a wildcard or prefixed ACL that came from the other cluster to the linked topics and groups, on brokers and
 * controllers alike. Kafka has no ACL that could say so.
 */
public final class ImportedAcls {
    private static volatile Limits limits = new Limits(Set.of(), List.of());

    private record Limits(Set<StandardAcl> imported, List<LinkSpec> links) {}

    private ImportedAcls() {}

    /** Before the authorizer gets the same metadata. */
    public static void update(MetadataDelta delta, MetadataImage image) {
        try {
            if (delta.configsDelta() == null) {
                return;
            }
            Set<StandardAcl> imported = delta.configsDelta().changes().containsKey(PermissionNotes.RESOURCE)
                    ? PermissionNotes.imported(image)
                            .map(note -> AccessCodec.acl(note.entry()))
                            .collect(Collectors.toSet())
                    : limits.imported();
            List<Link> links = imported.isEmpty()
                    ? List.of()
                    : StateCodec.links(image.configs().configMapForResource(LinkView.STATE));
            limits = new Limits(imported, links.stream().map(Link::spec).toList());
        } catch (RuntimeException | LinkageError e) {
            throw Agent.halt(e);
        }
    }

    /** Whether an ACL that matches an action counts. */
    public static boolean applies(StandardAcl acl, Action action) {
        Limits now = limits;
        if (now.links().isEmpty() || !now.imported().contains(acl)) {
            return true;
        }
        for (LinkSpec link : now.links()) {
            if ((acl.resourceType() == ResourceType.TOPIC ? link.topics() : link.groups())
                    .matches(action.resourcePattern().name())) {
                return true;
            }
        }
        return false;
    }

    static final class Publish {
        @Advice.OnMethodEnter
        static void enter(@Advice.Argument(0) MetadataDelta delta, @Advice.Argument(1) MetadataImage image) {
            update(delta, image);
        }
    }

    @SuppressWarnings("UnusedVariable")
    static final class Match {
        @Advice.OnMethodExit
        static void exit(
                @Advice.Argument(0) Action action,
                @Advice.Argument(3) StandardAcl acl,
                @Advice.Return(readOnly = false) @Nullable AuthorizationResult result) {
            result = result == null || applies(acl, action) ? result : null;
        }
    }
}
