package io.twinlog.agent.migration;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.controller.MigrationStore;
import io.twinlog.agent.sync.Intake;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.migration.MigratedAccess;
import io.twinlog.core.migration.Migration;
import io.twinlog.core.sync.Catalog;
import io.twinlog.core.sync.Names;
import io.twinlog.core.sync.TopicSettings;
import io.twinlog.core.sync.TopicSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.Collectors;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** On the driver: makes this cluster's topics, settings and ACLs follow the source's. Its methods block. */
final class CopiedMetadata {
    private final Broker broker;
    private final Intake intake;
    private final SourceCluster source;
    private final CopiedAcls acls;

    /**
     * @param problems sentences about what cannot be copied until somebody acts
     * @param settled whether nothing was left to change
     */
    record Result(Migration migration, List<String> problems, boolean settled) {}

    CopiedMetadata(Broker broker, Intake intake, SourceCluster source, CopiedAcls acls) {
        this.acls = acls;
        this.broker = broker;
        this.intake = intake;
        this.source = source;
    }

    /** Each change names the state for which the source was read, so no fence is ever copied. */
    Result follow(Migration before) {
        List<String> problems = new ArrayList<>();
        SourceLayout layout = source.layout().only(before.spec().choice()::coversTopic);
        Map<String, SourceSettings> settings =
                SourceSettings.read(source, layout.topics().keySet());
        // Such a fence may be that of a cut-over which a restore has made this cluster forget.
        List<String> fenced = settings.entrySet().stream()
                .filter(topic -> before.copies(topic.getKey()))
                .flatMap(topic -> SourceFence.earlier(topic.getKey(), topic.getValue()).stream())
                .toList();
        if (!fenced.isEmpty()) {
            return new Result(before, fenced, false);
        }
        Map<String, Migration.Topic> topics = members(before, layout, settings, problems);
        Migration now = topics.equals(before.topics()) ? before : before.withTopics(topics);
        MigratedAccess.Plan access = acls.plan(now);
        if (now != before) {
            intake.change(new MigrationStore.CommitMigration(before.at(), now));
        }
        // Before the copies, which could be read by anyone meanwhile.
        problems.addAll(acls.apply(now, access));
        List<TopicSpec> differing = differing(now, layout, settings);
        if (!differing.isEmpty()) {
            intake.change(new MigrationStore.MakeCopies(now.at(), differing))
                    .forEach((topic, why) -> problems.add("This cluster refuses the copy of " + topic + ": " + why));
        }
        return new Result(now, problems, differing.isEmpty());
    }

    private Map<String, Migration.Topic> members(
            Migration migration, SourceLayout layout, Map<String, SourceSettings> settings, List<String> problems) {
        Map<String, Migration.Topic> topics = new TreeMap<>(migration.topics());
        topics.keySet().removeAll(deleted(migration, layout, problems));
        CopyReport copies = CopyReport.gather(broker, migration);
        topics.replaceAll((name, topic) -> copies.spoilt().contains(topic.localId())
                        && isCompared(layout.topics().get(name), topic, copies)
                ? newCopy(topic.sourceId())
                : topic);
        for (SourceLayout.Topic topic : layout.topics().values()) {
            if (migration.topics().containsKey(topic.name())) {
                // One that was made anew keeps its name here throughout, or a reader would have Kafka create it.
                topics.computeIfAbsent(topic.name(), name -> newCopy(LinkView.id(topic.id())));
                continue;
            }
            Optional<String> obstacle = topics.size() < Migration.MOST_TOPICS
                    ? obstacle(topic, Objects.requireNonNull(settings.get(topic.name())))
                    : Optional.of(tooMany());
            obstacle.ifPresentOrElse(problems::add, () -> topics.put(topic.name(), newCopy(LinkView.id(topic.id()))));
        }
        return topics;
    }

    /** A topic starts again only then, since a partition whose leader is away may have lost records too. */
    private boolean isCompared(SourceLayout.@Nullable Topic theirs, Migration.Topic copy, CopyReport copies) {
        Map<PartitionId, Inflow.Extent> extents = copies.extents();
        return theirs != null
                && theirs.partitions().stream()
                        .filter(route -> broker.view()
                                .partitions(theirs.name())
                                .containsKey(route.name().partition()))
                        .allMatch(route -> {
                            Inflow.Extent extent = extents.get(
                                    new PartitionId(copy.localId(), route.name().partition()));
                            return extent != null && extent.isComparedAt(route.leaderEpoch());
                        });
    }

    static String tooMany() {
        return "A migration takes " + Migration.MOST_TOPICS + " topics at most; move them in several, with --topics.";
    }

    private static Migration.Topic newCopy(UUID sourceId) {
        return new Migration.Topic(sourceId, LinkView.id(Uuid.randomUuid()));
    }

    /** Why a topic that has no copy yet cannot get one. */
    Optional<String> obstacle(SourceLayout.Topic topic, SourceSettings settings) {
        if (topic.id().equals(Uuid.ZERO_UUID)) {
            return Optional.of("The source gives " + topic.name()
                    + " no topic ID; it needs Kafka 2.8 or later, and inter.broker.protocol.version to match.");
        }
        LinkView view = broker.view();
        return MigrationStore.conflict(topic.name(), view.image().topics().getTopic(topic.name()) != null, view.links())
                .or(() -> SourceFence.earlier(topic.name(), settings));
    }

    /** One broker may be behind, and a topic that the login may no longer see is left out too. So each is asked by name. */
    private Set<String> deleted(Migration migration, SourceLayout layout, List<String> problems) {
        Set<String> missing = new TreeSet<>(migration.topics().keySet());
        missing.removeIf(name -> layout.has(name, migration.topics().get(name)));
        if (missing.isEmpty()) {
            return missing;
        }
        if (missing.size() > 1 && missing.size() == migration.topics().size()) {
            problems.add("The source has lost all of the migrated topics at once, so their copies are kept;"
                    + " if that was meant, run 'twinlog migrate abort'.");
            return Set.of();
        }
        List<SourceLayout> views = source.onEach(layout.brokers().values(), one -> source.layout(one, missing));
        Map<Boolean, List<String>> byCertainty = missing.stream()
                .collect(Collectors.partitioningBy(name -> views.stream()
                        .allMatch(view -> view.errors().get(name) == Errors.UNKNOWN_TOPIC_OR_PARTITION
                                || (view.topics().containsKey(name)
                                        && !view.has(name, migration.topics().get(name))))));
        List<String> hidden = byCertainty.getOrDefault(false, List.of());
        if (!hidden.isEmpty()) {
            problems.add("The source no longer shows " + Names.some(hidden)
                    + "; check its brokers, and the login's permissions.");
        }
        return Set.copyOf(byCertainty.getOrDefault(true, List.of()));
    }

    private List<TopicSpec> differing(Migration migration, SourceLayout layout, Map<String, SourceSettings> settings) {
        Catalog catalog = intake.catalog(migration::copies);
        Map<String, TopicSpec> local = catalog.byName();
        List<TopicSpec> differing = new ArrayList<>();
        for (SourceLayout.Topic topic : layout.topics().values()) {
            Migration.Topic copy = migration.topics().get(topic.name());
            SourceSettings theirs = Objects.requireNonNull(settings.get(topic.name()));
            if (copy == null || !layout.has(topic.name(), copy)) {
                continue;
            }

            TopicSpec wanted = new TopicSpec(
                    topic.name(),
                    copy.localId(),
                    topic.partitions().size(),
                    topic.replicationFactor(),
                    theirs.forCopy(catalog).settings());
            if (!isLike(local.get(topic.name()), wanted)) {
                differing.add(wanted);
            }
        }
        return differing;
    }

    private static boolean isLike(@Nullable TopicSpec copy, TopicSpec wanted) {
        if (copy == null) {
            return false;
        }
        Map<String, String> settings = new TreeMap<>(copy.settings());
        settings.keySet().removeIf(TopicSettings::isLocal);
        return copy.partitions() >= wanted.partitions() && settings.equals(wanted.settings());
    }

    Set<String> compacted(Migration migration) {
        Catalog local = intake.catalog(migration::copies);
        String key = TopicConfig.CLEANUP_POLICY_CONFIG;
        return local.topics().stream()
                .filter(topic -> topic.settings()
                        .getOrDefault(key, local.defaults().getOrDefault(key, ""))
                        .contains(TopicConfig.CLEANUP_POLICY_COMPACT))
                .map(TopicSpec::name)
                .collect(Collectors.toSet());
    }
}
