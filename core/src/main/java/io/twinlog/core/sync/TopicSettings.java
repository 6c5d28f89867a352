package io.twinlog.core.sync;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Which settings a standby's copy of a topic has. */
public final class TopicSettings {
    public static final String TIERED = "remote.storage.enable";
    public static final String COPY_DISABLED = "remote.log.copy.disable";
    static final String MIN_IN_SYNC = "min.insync.replicas";
    private static final String UNCLEAN = "unclean.leader.election.enable";

    /** These name brokers, so each cluster keeps its own. */
    private static final Set<String> LOCAL =
            Set.of("leader.replication.throttled.replicas", "follower.replication.throttled.replicas");

    /** These decide what a topic accepts and keeps, so they cross over even where they are the writer's defaults. */
    private static final List<String> INHERITED = List.of(
            "cleanup.policy",
            "retention.ms",
            "retention.bytes",
            "delete.retention.ms",
            "min.compaction.lag.ms",
            "max.compaction.lag.ms",
            "max.message.bytes",
            "segment.bytes",
            "compression.type",
            "message.timestamp.type",
            "message.timestamp.before.max.ms",
            "message.timestamp.after.max.ms",
            "flush.messages",
            "flush.ms",
            MIN_IN_SYNC,
            UNCLEAN);

    private TopicSettings() {}

    public static boolean isLocal(String key) {
        return LOCAL.contains(key);
    }

    public static boolean isTiered(TopicSpec topic) {
        return isOn(topic.settings().get(TIERED));
    }

    public static boolean isOn(@Nullable String value) {
        return value != null && Boolean.parseBoolean(value.trim());
    }

    static Map<String, String> shared(Map<String, String> settings) {
        Map<String, String> shared = new TreeMap<>(settings);
        shared.keySet().removeAll(LOCAL);
        return shared;
    }

    /** The writer's defaults that must be set on each copy, because the standby's differ and are not safer. */
    static Map<String, String> inherited(Catalog writer, Catalog standby) {
        Map<String, String> inherited = new TreeMap<>();
        for (String key : INHERITED) {
            String theirs = writer.defaults().get(key);
            String ours = standby.defaults().get(key);
            if (theirs != null && ours != null && !theirs.equals(ours) && !isSafer(key, ours, theirs)) {
                inherited.put(key, theirs);
            }
        }
        return inherited;
    }

    /**
     * A copy's settings that the writer's Kafka release does not know, as its defaults show. They are from before a flip to
     * that release, and stay for the way back.
     */
    static Map<String, String> unknownTo(Catalog writer, Catalog standby, @Nullable TopicSpec copy) {
        Map<String, String> kept = shared(copy == null || writer.defaults().isEmpty() ? Map.of() : copy.settings());
        kept.keySet().retainAll(standby.defaults().keySet());
        kept.keySet().removeAll(writer.defaults().keySet());
        return kept;
    }

    private static boolean isSafer(String key, String value, String other) {
        return switch (key) {
            case MIN_IN_SYNC -> Long.parseLong(value.trim()) > Long.parseLong(other.trim());
            case "flush.messages", "flush.ms" -> Long.parseLong(value.trim()) < Long.parseLong(other.trim());
            case UNCLEAN -> !Boolean.parseBoolean(value.trim());
            default -> false;
        };
    }
}
