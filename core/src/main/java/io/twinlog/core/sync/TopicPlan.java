package io.twinlog.core.sync;

import io.twinlog.core.link.LinkSpec;
import io.twinlog.core.link.Shadow;
import io.twinlog.core.report.Problem;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The difference between the writer's topics and the standby's.
 *
 * @param changes topics and shadows to create, grow or reconfigure, as they should become
 * @param orphans copies whose topic ID the writer does not have
 * @param recreated the names of the orphans for which the writer has another topic
 * @param oversized copies with partitions that the writer does not have, as the writer has them
 * @param weaker the names of the copies with fewer replicas than the writer's
 * @param unknownSettings the writer's settings that the standby's Kafka release does not know
 * @param inheritance the writer's defaults among the copies' settings
 */
public record TopicPlan(
        List<TopicSpec> changes,
        List<TopicSpec> orphans,
        Set<String> recreated,
        List<TopicSpec> oversized,
        Set<String> weaker,
        Set<String> unknownSettings,
        Inheritance inheritance) {
    public static final String HELD_REMEDY = "Finish the upgrade, or settle the writer's restore; "
            + "or drop the copy with 'twinlog link accept-deletion --topic NAME' on the standby.";

    /**
     * @param shadows the link's shadows that the standby has, by name
     * @param knownSettings the topic settings that the standby accepts
     */
    public static TopicPlan between(
            LinkSpec link, Catalog writer, Catalog standby, Map<String, TopicSpec> shadows, Set<String> knownSettings) {
        Map<String, String> inherited = TopicSettings.inherited(writer, standby);
        TopicPlan plan = new TopicPlan(
                new ArrayList<>(),
                new ArrayList<>(),
                new TreeSet<>(),
                new ArrayList<>(),
                new TreeSet<>(),
                new TreeSet<>(),
                Inheritance.of(inherited, writer.topics()));
        Function<TopicSpec, Map<String, String>> settingsOf = source -> plan.settings(source, standby, knownSettings);
        Twins twins = new Twins(writer.brokers(), standby.brokers());
        for (Shadow shadow : Shadow.values()) {
            writer.source(shadow).ifPresent(source -> {
                String name = shadow.topic(link);
                TopicSpec copy = shadows.get(name);
                UUID id = copy != null ? copy.id() : UUID.randomUUID();
                plan.compare(
                        new TopicSpec(
                                name,
                                id,
                                source.partitions(),
                                source.replicationFactor(),
                                settingsOf.apply(source),
                                source.leaders()),
                        copy,
                        twins);
            });
        }
        Map<String, TopicSpec> unmatched = new TreeMap<>(standby.byName());
        for (TopicSpec source : writer.topics()) {
            TopicSpec copy = unmatched.get(source.name());
            if (copy != null && !copy.id().equals(source.id())) {
                plan.recreated.add(source.name());
            } else if (link.coversTopic(source.name())) {
                unmatched.remove(source.name());
                Map<String, String> settings = TopicSettings.unknownTo(writer, standby, copy);
                settings.putAll(settingsOf.apply(source));
                plan.compare(
                        new TopicSpec(
                                source.name(),
                                source.id(),
                                source.partitions(),
                                source.replicationFactor(),
                                settings,
                                source.leaders()),
                        copy,
                        twins);
            }
        }
        plan.orphans.addAll(unmatched.values());
        return plan;
    }

    private Map<String, String> settings(TopicSpec source, Catalog standby, Set<String> known) {
        Map<String, String> settings = new TreeMap<>(inheritance.defaults());
        TopicSettings.shared(source.settings()).forEach((key, value) -> {
            if (source.inherited().contains(key)
                    && value.equals(standby.defaults().get(key))) {
                settings.remove(key);
            } else if (known.contains(key)) {
                settings.put(key, value);
            } else {
                unknownSettings.add(key);
            }
        });
        return settings;
    }

    private void compare(TopicSpec wanted, @Nullable TopicSpec copy, Twins twins) {
        int replicas =
                copy != null ? copy.replicationFactor() : Math.min(wanted.replicationFactor(), twins.standbyBrokers());
        if (replicas < wanted.replicationFactor()) {
            weaker.add(wanted.name());
        }
        if (copy != null && copy.partitions() > wanted.partitions()) {
            oversized.add(wanted);
        }
        if (copy == null
                || copy.partitions() < wanted.partitions()
                || !TopicSettings.shared(copy.settings()).equals(wanted.settings())) {
            changes.add(new TopicSpec(
                    wanted.name(),
                    wanted.id(),
                    wanted.partitions(),
                    replicas,
                    wanted.settings(),
                    twins.leaders(wanted)));
        }
    }

    /** The names of the orphans for which the writer has no other topic. */
    public Set<String> deleted() {
        return orphans.stream()
                .map(TopicSpec::name)
                .filter(name -> !recreated.contains(name))
                .collect(Collectors.toSet());
    }

    /** What an operator must know of this difference, leaving out what the sync removes by itself. */
    public List<Problem> problems() {
        List<Problem> problems = new ArrayList<>();
        Set<String> deleted = deleted();
        if (!deleted.isEmpty()) {
            problems.add(new Problem(
                    "topic-deleted",
                    false,
                    "The writer does not have " + Names.some(deleted)
                            + "; the standby cannot set its copy aside yet, so a failover would bring it back.",
                    HELD_REMEDY));
        }
        if (!recreated.isEmpty()) {
            problems.add(new Problem(
                    "topic-recreated",
                    true,
                    "The writer has another " + Names.some(recreated)
                            + "; the standby cannot set its old copy aside yet, and does not mirror the new topic.",
                    HELD_REMEDY));
        }
        if (!weaker.isEmpty()) {
            problems.add(
                    new Problem(
                            "weaker-replication",
                            false,
                            "The standby has fewer replicas than the writer of " + Names.some(weaker) + ".",
                            "Add replicas on the standby with kafka-reassign-partitions, after adding brokers if it has too few."));
        }
        if (!unknownSettings.isEmpty()) {
            problems.add(new Problem(
                    "unknown-settings",
                    false,
                    "The standby's Kafka release does not know the topic settings " + Names.some(unknownSettings) + ".",
                    "Upgrade Kafka on the standby."));
        }
        return problems;
    }
}
