package io.twinlog.agent.controller;

import io.twinlog.core.link.Link;
import io.twinlog.core.store.Json;
import io.twinlog.core.sync.Digest;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.kafka.common.config.ConfigResource;
import org.jspecify.annotations.Nullable;

/**
 * A client's change that a standby has refused, and would take as the writer.
 *
 * @param principal who asked; null for a topic, where Kafka does not say
 * @param repeated whether it was asked for more than once, as by a tool that reconciles the cluster with its own files
 */
public record RefusedChange(
        UUID link, int generation, String what, @Nullable String principal, boolean repeated, long lastMillis) {
    /** One setting each, of another absent broker than the links', whose settings are copied at each recovery point. */
    public static final ConfigResource RESOURCE = new ConfigResource(ConfigResource.Type.BROKER, "2147483645");

    public static List<RefusedChange> in(Map<String, String> settings) {
        return settings.values().stream()
                .map(text -> Json.read(text, RefusedChange.class))
                .toList();
    }

    static String key(Link link, String what, @Nullable String principal) {
        return Digest.of(link.spec().id() + "\0" + link.generation() + "\0" + what + "\0" + principal);
    }

    public boolean isOf(Link standby) {
        return link.equals(standby.spec().id()) && generation == standby.generation();
    }
}
