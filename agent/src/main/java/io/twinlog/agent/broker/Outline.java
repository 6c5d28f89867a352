package io.twinlog.agent.broker;

import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkSpec;
import io.twinlog.core.link.StateCodec;
import io.twinlog.core.store.Json;
import io.twinlog.core.sync.Digest;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.image.MetadataImage;

/**
 * A link's topics, settings and permissions in brief. A synchronous writer stores that of the last metadata which has
 * crossed, so that a node without the earlier metadata can tell what has not.
 */
public record Outline(Map<String, String> facts) {
    public static final String ACLS = "acls";
    public static final String QUOTAS = "quotas";
    public static final String USERS = "users";
    public static final ConfigResource DEFAULTS = new ConfigResource(ConfigResource.Type.BROKER, "");

    private static final String PREFIX = "crossed.";
    private static final String TOPIC = "topic/";
    private static final String SETTINGS = "settings/";

    /** A change rewrites only its own part. */
    private static final int PARTS = 16;

    private static final int DIGEST_CHARS = 16;

    public static Outline of(MetadataImage image, LinkSpec link) {
        Map<String, String> facts = new HashMap<>();
        image.topics().topicsByName().forEach((name, topic) -> {
            if (link.coversTopic(name)) {
                facts.put(TOPIC + topic.id(), String.valueOf(topic.partitions().size()));
            }
        });
        image.configs().resourceData().forEach((resource, settings) -> {
            if (covers(link, resource) && !settings.isEmpty()) {
                facts.put(key(resource), digest(settings.data().entrySet().stream()));
            }
        });
        facts.put(ACLS, digest(image.acls().acls().keySet().stream()));
        facts.put(
                QUOTAS,
                digest(image.clientQuotas().entities().entrySet().stream()
                        .map(each -> new TreeMap<>(each.getKey().entries()) + "="
                                + new TreeMap<>(each.getValue().quotas()))));
        facts.put(
                USERS,
                digest(image.scram().mechanisms().values().stream()
                        .flatMap(users -> users.entrySet().stream())
                        .map(user ->
                                user.getKey() + Arrays.toString(user.getValue().storedKey()))));
        return new Outline(facts);
    }

    /** Whether these settings cross by the link. */
    public static boolean covers(LinkSpec link, ConfigResource resource) {
        return switch (resource.type()) {
            case TOPIC -> link.coversTopic(resource.name());
            case GROUP -> link.coversGroup(resource.name());
            case BROKER -> resource.isDefault();
            default -> false;
        };
    }

    /** Where a resource's settings come from. A topic has the cluster's defaults too. */
    public static Stream<ConfigResource> sourcesOf(ConfigResource resource) {
        return resource.type() == ConfigResource.Type.TOPIC ? Stream.of(resource, DEFAULTS) : Stream.of(resource);
    }

    public static String key(ConfigResource resource) {
        return SETTINGS + resource.type() + "/" + resource.name();
    }

    private static String digest(Stream<?> parts) {
        return Digest.of(parts.map(String::valueOf).sorted().collect(Collectors.joining("\n")))
                .substring(0, DIGEST_CHARS);
    }

    /** One without facts, until the driver has stored the first. */
    public static Outline stored(MetadataImage image, Link link) {
        Map<String, String> state = image.configs().configMapForResource(LinkView.STATE);
        Map<String, String> facts = new HashMap<>();
        for (int part = 0; part < PARTS; part++) {
            StateCodec.attachment(state, link.name(), PREFIX + part)
                    .ifPresent(
                            json -> facts.putAll(Json.read(json, Outline.class).facts()));
        }
        return new Outline(facts);
    }

    /** The change of attachments that stores it. */
    public Map<String, String> replacing(Outline stored) {
        Map<String, String> changes = new HashMap<>();
        for (int index = 0; index < PARTS; index++) {
            Outline part = part(index);
            if (!part.equals(stored.part(index))) {
                changes.put(PREFIX + index, part.facts.isEmpty() ? "" : Json.write(part));
            }
        }
        return changes;
    }

    private Outline part(int index) {
        return new Outline(facts.entrySet().stream()
                .filter(fact -> Math.floorMod(fact.getKey().hashCode(), PARTS) == index)
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)));
    }

    public boolean differs(Outline other, String key) {
        return !Objects.equals(facts.get(key), other.facts.get(key));
    }

    /** 0 if it lacks the topic. */
    public int partitions(Uuid topic) {
        return Integer.parseInt(facts.getOrDefault(TOPIC + topic, "0"));
    }

    public List<ConfigResource> settingsUnlike(Outline other) {
        return Stream.concat(facts.keySet().stream(), other.facts.keySet().stream())
                .filter(key -> key.startsWith(SETTINGS) && differs(other, key))
                .distinct()
                .map(key -> key.split("/", 3))
                .map(words -> new ConfigResource(ConfigResource.Type.valueOf(words[1]), words[2]))
                .toList();
    }
}
