package io.twinlog.cli;

import io.twinlog.core.call.ClusterNames;
import io.twinlog.core.link.FailoverPolicy;
import io.twinlog.core.link.LinkSpec;
import io.twinlog.core.link.NameFilter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One link as a file has it, in the flags' own words. It is the same from both clusters, whichever writes.
 *
 * @param settings by flag: a text, or a list of them
 * @param clusters by cluster ID, each with some of {@link #CLUSTER_KEYS}
 */
record LinkEntry(String link, Map<String, Object> settings, Map<String, Map<String, String>> clusters) {
    static final String NAME = "name";
    static final String ADDRESS = "bootstrap-server";
    static final String WITNESS = "witness";
    static final List<String> CLUSTER_KEYS = List.of(NAME, ADDRESS, WITNESS);
    static final List<String> LISTS = List.of(
            "topics",
            "exclude-topics",
            "groups",
            "exclude-groups",
            "principals",
            "exclude-principals",
            "follow-listener",
            "transactional-ids",
            "keep-transactions");
    static final List<String> SINGLES =
            List.of("mode", "degrade-after", "auto-failover", "max-loss", "lease", "throttle");

    /** @param peers the other cluster's side of the link, if that is known */
    static LinkEntry of(LinkSpec own, @Nullable LinkSpec peers, ClusterNames.Named names) {
        Map<String, Map<String, String>> clusters = new TreeMap<>();
        clusters.put(names.clusterId(), cluster(names.byId().get(names.clusterId()), own, peers));
        clusters.put(own.peerClusterId(), cluster(names.byId().get(own.peerClusterId()), peers, own));
        return new LinkEntry(own.name(), settings(own), clusters);
    }

    private static Map<String, String> cluster(
            @Nullable String name, @Nullable LinkSpec its, @Nullable LinkSpec others) {
        Map<String, String> cluster = new LinkedHashMap<>();
        if (name != null) {
            cluster.put(NAME, name);
        }
        if (others != null) {
            cluster.put(ADDRESS, String.join(",", others.peerBootstrap()));
        }
        if (its != null) {
            cluster.put(WITNESS, its.witness());
        }
        return cluster;
    }

    private static Map<String, Object> settings(LinkSpec link) {
        Map<String, Object> settings = new LinkedHashMap<>();
        put(settings, "topics", link.topics());
        put(settings, "groups", link.groups());
        put(settings, "principals", link.principals());
        settings.put("follow-listener", link.followingListeners());
        if (!link.takesOtherIds()) {
            settings.put("transactional-ids", link.ids().include());
        }
        FailoverPolicy policy = link.failover();
        settings.put("mode", policy.mode().name().toLowerCase(Locale.ROOT));
        settings.put("degrade-after", policy.degrades() ? time(policy.degradeAfterMs()) : "never");
        settings.put("auto-failover", policy.automatic().name().toLowerCase(Locale.ROOT));
        if (policy.maxLossMs() != null) {
            settings.put("max-loss", time(policy.maxLossMs()));
        }
        settings.put("lease", time(policy.leaseMs()));
        settings.put("keep-transactions", policy.keepTransactions());
        settings.put("throttle", link.throttleBytesPerSecond());
        return settings;
    }

    private static void put(Map<String, Object> settings, String flag, NameFilter filter) {
        settings.put(flag, filter.include());
        settings.put("exclude-" + flag, filter.exclude());
    }

    private static String time(long ms) {
        return ms % 1000 == 0 ? ms / 1000 + "s" : ms + "ms";
    }

    /** An empty value empties a flag's list. */
    List<String> flags() {
        return settings.entrySet().stream()
                .flatMap(setting -> {
                    List<String> values = values(setting.getValue());
                    return (values.isEmpty() ? List.of("") : values)
                            .stream().map(value -> "--" + setting.getKey() + "=" + value);
                })
                .toList();
    }

    static List<String> values(Object setting) {
        return (setting instanceof List<?> list ? list : List.of(setting))
                .stream().map(String::valueOf).toList();
    }

    Map<String, String> cluster(String id) {
        return clusters.getOrDefault(id, Map.of());
    }
}
