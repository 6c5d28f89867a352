package io.twinlog.agent.permissions;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.controller.AccessCodec;
import io.twinlog.agent.controller.PermissionNotes;
import io.twinlog.core.permissions.Permission;
import io.twinlog.core.permissions.Stamp;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.image.MetadataImage;
import org.apache.kafka.metadata.authorizer.StandardAcl;
import org.jspecify.annotations.Nullable;

/** This cluster's permissions with their stamps, read again only when one has changed. */
final class Inventory {
    private final Broker broker;
    private final PermissionNotes notes = new PermissionNotes();
    private List<Object> inputs = List.of();
    private @Nullable Snapshot snapshot;

    /**
     * @param revision changes with the permissions, and with the links' settings and roles
     * @param permissions by fingerprint, linked or not, and those that are gone too
     * @param staying this cluster's super users and brokers
     * @param nodes those of them that stay for more than having All on the cluster
     */
    record Snapshot(
            UUID revision,
            LinkView view,
            Map<String, Permission> permissions,
            Set<String> staying,
            Set<String> nodes,
            Set<String> superUsers) {}

    Inventory(Broker broker) {
        this.broker = broker;
    }

    synchronized Snapshot current() {
        LinkView view = broker.view();
        List<Object> now = inputsOf(view);
        if (snapshot == null || !now.equals(inputs)) {
            snapshot = read(view);
            inputs = now;
        }
        return snapshot;
    }

    /** Kafka keeps the parts of an image that did not change, so these are quick to compare. */
    private static List<Object> inputsOf(LinkView view) {
        MetadataImage image = view.image();
        return List.of(
                image.acls().acls(),
                image.scram().mechanisms(),
                image.clientQuotas().entities(),
                PermissionNotes.stored(image),
                image.configs().resourceData().entrySet().stream()
                        .filter(settings -> settings.getKey().type() == ConfigResource.Type.GROUP)
                        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)),
                view.links().stream()
                        .map(link -> List.of(
                                link.spec(),
                                link.phase().mirrors(),
                                link.state().inOffice()))
                        .toList());
    }

    private Snapshot read(LinkView view) {
        Map<String, Permission> permissions = new HashMap<>(notes.read(view.image()));
        AccessCodec.entries(view.image())
                .forEach(entry -> permissions.merge(
                        entry.fingerprint(),
                        Permission.of(entry, Stamp.NONE),
                        (note, found) -> note.stamp().lifted() ? note : note.with(found.value(), note.stamp())));
        Map<?, ?> settings = broker.server().config().originals();
        Collection<StandardAcl> acls = view.image().acls().acls().values();
        return new Snapshot(
                UUID.randomUUID(),
                view,
                permissions,
                AccessCodec.staying(settings, acls),
                AccessCodec.nodes(settings, acls),
                AccessCodec.superUsers(settings));
    }
}
