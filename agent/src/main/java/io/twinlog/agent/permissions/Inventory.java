package io.twinlog.agent.permissions;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.controller.AccessCodec;
import io.twinlog.agent.controller.PermissionNotes;
import io.twinlog.core.permissions.Differences;
import io.twinlog.core.permissions.Permission;
import io.twinlog.core.permissions.Stamp;
import io.twinlog.core.store.Json;
import io.twinlog.core.sync.AccessEntry;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.image.MetadataImage;
import org.apache.kafka.metadata.authorizer.StandardAcl;
import org.jspecify.annotations.Nullable;

/** This cluster's permissions with their stamps, of which only those that have changed are read again. */
final class Inventory {
    private final Broker broker;

    /** By fingerprint. */
    private final Map<String, AccessEntry> present = new HashMap<>();

    private Map<String, AccessEntry> besideAcls = Map.of();
    private Inputs inputs = new Inputs(Map.of(), Map.of(), List.of(), List.of());
    private @Nullable Snapshot snapshot;

    /**
     * @param revision changes with the permissions, and with the links' settings and roles
     * @param permissions by fingerprint, linked or not, and those that are gone too
     * @param staying this cluster's super users and brokers
     */
    record Snapshot(UUID revision, LinkView view, Map<String, Permission> permissions, Set<String> staying) {}

    Inventory(Broker broker) {
        this.broker = broker;
    }

    synchronized Snapshot current() {
        LinkView view = broker.view();
        Inputs now = Inputs.of(view);
        if (snapshot == null || !now.equals(inputs)) {
            snapshot = read(view, now);
            inputs = now;
        }
        return snapshot;
    }

    /** Kafka keeps the parts of an image that did not change, so these are quick to compare. */
    private record Inputs(Map<Uuid, StandardAcl> acls, Map<String, String> notes, List<?> others, List<?> links) {
        static Inputs of(LinkView view) {
            MetadataImage image = view.image();
            return new Inputs(
                    image.acls().acls(),
                    PermissionNotes.stored(image),
                    List.of(
                            image.scram().mechanisms(),
                            image.clientQuotas().entities(),
                            image.configs().resourceData().entrySet().stream()
                                    .filter(settings -> settings.getKey().type() == ConfigResource.Type.GROUP)
                                    .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue))),
                    view.links().stream()
                            .map(link -> List.of(
                                    link.spec(),
                                    link.phase().mirrors(),
                                    link.state().inOffice()))
                            .toList());
        }
    }

    private Snapshot read(LinkView view, Inputs now) {
        Set<String> changed = Differences.between(inputs.notes(), now.notes());
        Set<Uuid> acls = Differences.between(inputs.acls(), now.acls());
        changed.addAll(replace(entries(inputs.acls(), acls), entries(now.acls(), acls)));
        if (!now.others().equals(inputs.others())) {
            Map<String, AccessEntry> before = besideAcls;
            besideAcls = byFingerprint(AccessCodec.besideAcls(view.image()).stream());
            changed.addAll(replace(before, besideAcls));
        }
        Map<String, Permission> permissions = new HashMap<>(snapshot == null ? Map.of() : snapshot.permissions());
        changed.forEach(fingerprint -> permissions.compute(
                fingerprint,
                (same, earlier) -> stamped(present.get(fingerprint), now.notes().get(fingerprint))));
        Set<String> staying = AccessCodec.staying(
                broker.server().config().originals(), now.acls().values());
        return new Snapshot(UUID.randomUUID(), view, permissions, staying);
    }

    /** Returns the fingerprints that it changed. */
    private Set<String> replace(Map<String, AccessEntry> before, Map<String, AccessEntry> after) {
        before.keySet().forEach(present::remove);
        present.putAll(after);
        return Differences.between(before, after);
    }

    private static Map<String, AccessEntry> entries(Map<Uuid, StandardAcl> acls, Set<Uuid> ids) {
        return byFingerprint(
                ids.stream().map(acls::get).filter(Objects::nonNull).map(AccessCodec::of));
    }

    private static Map<String, AccessEntry> byFingerprint(Stream<AccessEntry> entries) {
        return entries.collect(Collectors.toMap(AccessEntry::fingerprint, entry -> entry, (one, same) -> one));
    }

    private static @Nullable Permission stamped(@Nullable AccessEntry entry, @Nullable String note) {
        Permission noted = note == null ? null : Json.read(note, Permission.class);
        return entry == null ? noted : Permission.of(entry, noted == null ? Stamp.NONE : noted.stamp());
    }
}
