package io.twinlog.agent.controller;

import io.twinlog.core.link.StateCodec;
import io.twinlog.core.permissions.Departures;
import io.twinlog.core.permissions.Permission;
import io.twinlog.core.permissions.Stamp;
import io.twinlog.core.store.Json;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.metadata.ConfigRecord;
import org.apache.kafka.controller.TwinlogPermissions;
import org.apache.kafka.image.ConfigurationImage;
import org.apache.kafka.image.MetadataImage;
import org.apache.kafka.metadata.authorizer.StandardAcl;
import org.apache.kafka.server.common.ApiMessageAndVersion;
import org.jspecify.annotations.Nullable;

/**
 * The stamps of permissions in the metadata log: one setting each, by fingerprint, so that one change stores one note.
 * They belong to another absent broker than the links do, whose settings are copied at each recovery point.
 */
public final class PermissionNotes {
    public static final ConfigResource RESOURCE = new ConfigResource(ConfigResource.Type.BROKER, "2147483646");

    /** A record's string holds 32,767 bytes, and a character takes up to three. */
    private static final int MAX_CHARS = 10_000;

    private Map<String, Permission> decoded = Map.of();

    /** The notes as they are stored. The same map until one changes. */
    public static Map<String, String> stored(MetadataImage image) {
        ConfigurationImage notes = image.configs().resourceData().get(RESOURCE);
        return notes == null ? Map.of() : notes.data();
    }

    /** By fingerprint. Decodes only those that have changed since the last call. */
    public synchronized Map<String, Permission> read(MetadataImage image) {
        Map<String, Permission> byText = new HashMap<>();
        Map<String, Permission> notes = new HashMap<>();
        stored(image).forEach((fingerprint, text) -> {
            if (Revocation.isKey(fingerprint)) {
                return;
            }
            Permission known = decoded.get(text);
            Permission note = known != null ? known : Json.read(text, Permission.class);
            byText.put(text, note);
            notes.put(fingerprint, note);
        });
        decoded = byText;
        return notes;
    }

    /** Every node reads these as it applies its metadata, so the others are not even decoded. */
    public static Stream<Permission> narrowed(Map<String, String> notes) {
        return notes.values().stream()
                .filter(text -> text.contains("\"imported\":true") || text.contains("\"lifted\":true"))
                .map(text -> Json.read(text, Permission.class));
    }

    /** Without the notes that have outlived their ACLs. */
    public static List<Permission> narrowed(Map<String, String> notes, Collection<StandardAcl> acls) {
        Set<StandardAcl> existing = Set.copyOf(acls);
        return narrowed(notes)
                .filter(note -> existing.contains(AccessCodec.acl(note.entry())))
                .toList();
    }

    /** @param state the settings that hold the links */
    public static Departures departures(Map<String, String> state) {
        return StateCodec.attachment(state, Departures.OWNER, Departures.KEY)
                .map(json -> Json.read(json, Departures.class))
                .orElse(Departures.NONE);
    }

    static Stamp stamp(TwinlogPermissions controller, String fingerprint) {
        String text = controller.setting(RESOURCE, fingerprint);
        return text == null ? Stamp.NONE : Json.read(text, Permission.class).stamp();
    }

    /** Stores a permission's stamp, and never its value. */
    static ApiMessageAndVersion note(Permission permission) {
        return stored(
                permission.entry().fingerprint(),
                permission.stamp().equals(Stamp.NONE) ? null : Json.write(permission.with(null, permission.stamp())));
    }

    static ApiMessageAndVersion note(Revocation revocation) {
        return stored(revocation.key(), Json.write(revocation));
    }

    private static ApiMessageAndVersion stored(String name, @Nullable String text) {
        if (text != null && text.length() > MAX_CHARS) {
            throw new PolicyViolationException("The names in a linked permission are too long; use shorter ones.");
        }
        return new ApiMessageAndVersion(removal(name).setValue(text), (short) 0);
    }

    static ConfigRecord removal(String fingerprint) {
        return new ConfigRecord()
                .setResourceType(RESOURCE.type().id())
                .setResourceName(RESOURCE.name())
                .setName(fingerprint)
                .setValue(null);
    }
}
