package io.twinlog.core.readiness;

import io.twinlog.core.report.Problem;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * What decides whether one broker accepts a client's login and requests. It holds no secret.
 *
 * @param features the cluster's levels
 * @param settings those that have a {@link SettingRule} and hold for the whole broker
 * @param listeners those of each listener that clients may use
 * @param following the listeners that follow the link
 */
public record Terms(
        Map<String, Integer> features,
        Map<String, String> settings,
        Map<String, Map<String, String>> listeners,
        List<String> following) {
    /** No client can tell their levels. */
    private static final Set<String> INTERNAL_FEATURES =
            Set.of("metadata.version", "kraft.version", "eligible.leader.replicas.version", "twinlog.version");

    /** Where a standby with these terms would refuse what the writer accepts. */
    public List<Problem> shortOf(Terms writer) {
        List<Problem> problems = new ArrayList<>();
        new TreeMap<>(writer.features).forEach((feature, level) -> {
            int ours = features.getOrDefault(feature, 0);
            if (ours < level && !INTERNAL_FEATURES.contains(feature)) {
                problems.add(new Problem(
                        "feature-differs",
                        true,
                        "The feature " + feature + " is at level " + ours + " on the standby and " + level
                                + " on the writer, so clients that use it would fail after a flip.",
                        "On the standby, run 'kafka-features.sh upgrade --feature " + feature + "=" + level + "'."));
            }
        });
        compare(
                writer.settings,
                settings,
                difference -> problems.add(new Problem(
                        "setting-differs",
                        true,
                        "The setting " + difference + ", so a flip could fail clients that work now.",
                        "Give the standby's brokers the writer's value.")));
        new TreeMap<>(writer.listeners).forEach((name, theirs) -> {
            String counterpart = counterpart(writer, name);
            compare(
                    theirs,
                    listeners.getOrDefault(counterpart, Map.of()),
                    difference -> problems.add(new Problem(
                            "listener-differs",
                            writer.following.contains(name),
                            "On the listener " + counterpart + ", " + difference
                                    + ", so the writer's clients may be locked out.",
                            "Give that listener of the standby's brokers the writer's value.")));
        });
        return problems;
    }

    /** The clusters may name their following listeners differently. */
    private String counterpart(Terms writer, String listener) {
        int place = writer.following.indexOf(listener);
        return place < 0 || place >= following.size() || following.contains(listener) ? listener : following.get(place);
    }

    /** A setting that only one Kafka release has cannot be compared. */
    private static void compare(Map<String, String> writer, Map<String, String> standby, Consumer<String> difference) {
        new TreeMap<>(writer).forEach((name, theirs) -> {
            String ours = standby.get(name);
            if (ours != null) {
                // A listener's setting may be for one login mechanism, whose name then comes first.
                SettingRule.of(name.replaceFirst("^[^.]+\\.(?=sasl\\.)", ""))
                        .filter(rule -> !rule.isMet(theirs, ours))
                        .ifPresent(rule -> difference.accept(name + " " + rule.shortfall(theirs, ours)));
            }
        });
    }
}
