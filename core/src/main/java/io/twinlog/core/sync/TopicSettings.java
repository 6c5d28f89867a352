package io.twinlog.core.sync;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Which settings a standby's copy of a topic has. */
public final class TopicSettings {
    public static final String TIERED = "remote.storage.enable";
    private static final String COPY_DISABLED = "remote.log.copy.disable";
    static final String MIN_IN_SYNC = "min.insync.replicas";
    private static final String UNCLEAN = "unclean.leader.election.enable";

    /** These name brokers, so each cluster keeps its own. */
    private static final Set<String> LOCAL =
            Set.of("leader.replication.throttled.replicas", "follower.replication.throttled.replicas");

    /** Each cluster has its own store and disks, so it keeps its own of these too. A copy only begins with the writer's. */
    private static final Set<String> TIERING = Set.of(
            TIERED,
            "local.retention.ms",
            "local.retention.bytes",
            "remote.copy.lag.ms",
            "remote.copy.lag.bytes",
            COPY_DISABLED,
            "remote.log.delete.on.disable");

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
        return LOCAL.contains(key) || TIERING.contains(key);
    }

    public static boolean isTiered(TopicSpec topic) {
        return isTiered(topic.settings());
    }

    public static boolean isTiered(Map<String, String> settings) {
        return isOn(settings, TIERED);
    }

    private static boolean isOn(Map<String, String> settings, String key) {
        return Boolean.parseBoolean(settings.getOrDefault(key, "").trim());
    }

    /**
     * The settings of tiering that must be set on a copy. One that has never said whether it tiers takes the writer's.
     *
     * @param shared the other settings that it will have, with the standby's defaults
     */
    static Map<String, String> tiering(
            TopicSpec source, Map<String, String> own, Map<String, String> shared, Set<String> known) {
        Map<String, String> changes = new TreeMap<>();
        if (isTiered(source) && known.contains(TIERED) && !own.containsKey(TIERED)) {
            changes.putAll(source.settings());
            changes.keySet().removeIf(key -> !TIERING.contains(key) || !known.contains(key) || own.containsKey(key));
        } else if (isTiered(own)) {
            // Kafka refuses a retention that is shorter than these, and the writer's decides.
            for (String unit : List.of("ms", "bytes")) {
                long whole = number(shared, "retention." + unit, -1);
                long local = number(own, "local.retention." + unit, -2);
                if (local != -2
                        && (isOn(own, COPY_DISABLED) ? local != whole : whole >= 0 && (local == -1 || local > whole))) {
                    changes.put("local.retention." + unit, "-2");
                }
                if (whole >= 0 && number(own, "remote.copy.lag." + unit, 0) > whole) {
                    changes.put("remote.copy.lag." + unit, "0");
                }
            }
        }
        return changes;
    }

    private static long number(Map<String, String> settings, String key, long otherwise) {
        String value = settings.get(key);
        return value == null ? otherwise : Long.parseLong(value.trim());
    }

    static Map<String, String> shared(Map<String, String> settings) {
        Map<String, String> shared = new TreeMap<>(settings);
        shared.keySet().removeIf(TopicSettings::isLocal);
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

    private static boolean isSafer(String key, String value, String other) {
        return switch (key) {
            case MIN_IN_SYNC -> Long.parseLong(value.trim()) > Long.parseLong(other.trim());
            case "flush.messages", "flush.ms" -> Long.parseLong(value.trim()) < Long.parseLong(other.trim());
            case UNCLEAN -> !Boolean.parseBoolean(value.trim());
            default -> false;
        };
    }
}
