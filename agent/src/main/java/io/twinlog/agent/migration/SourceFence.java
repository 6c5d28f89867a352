package io.twinlog.agent.migration;

import io.twinlog.core.Refusal;
import io.twinlog.core.migration.FencePlan;
import io.twinlog.core.migration.FencePlan.Level;
import io.twinlog.core.migration.Migration;
import io.twinlog.core.sync.Names;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.AlterConfigsOptions;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.resource.ResourceType;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Stops a source's writers with what stock Kafka offers. ACLs stop all but super users. A size limit stops those too. It must
 * let markers pass, which is room for a tiny record, so the broker also compresses: no batch is that small with gzip's frame.
 */
final class SourceFence {
    static final String LIMIT = TopicConfig.MAX_MESSAGE_BYTES_CONFIG;

    static final String CODEC = TopicConfig.COMPRESSION_TYPE_CONFIG;

    private static final String GZIP = "gzip";
    private static final int MARKER_BYTES = 78;

    /** A KRaft controller takes 10,000 changes at once, and ZooKeeper must get through them in time. */
    private static final int CHANGES_A_REQUEST = 1_000;

    /** ZooKeeper's authorizer makes a resource's name a node of a path. */
    private static final Pattern NO_ZNODE =
            Pattern.compile("^\\.\\.?$|[/\\p{Cc}\\x{d800}-\\x{f8ff}\\x{fff0}-\\x{10ffff}]");

    private final SourceCluster source;

    SourceFence(SourceCluster source) {
        this.source = source;
    }

    /** The topic's own limit at a level; empty for none. */
    static String limit(FencePlan fence, String topic, Level level) {
        return switch (level) {
            case NONE -> fence.limits().getOrDefault(topic, "");
            case RECORDS -> String.valueOf(MARKER_BYTES);
            case EVERYTHING -> fence.codecs().containsKey(topic) ? String.valueOf(MARKER_BYTES) : "0";
        };
    }

    /** Whether a topic with these settings of its own refuses what the level calls for. */
    static boolean refuses(FencePlan fence, String topic, Level level, Map<String, String> own) {
        return own.entrySet().containsAll(settings(fence, topic, level).entrySet());
    }

    private static Map<String, String> settings(FencePlan fence, String topic, Level level) {
        String codec = fence.codecs().get(topic);
        return codec == null
                ? Map.of(LIMIT, limit(fence, topic, level))
                : Map.of(LIMIT, limit(fence, topic, level), CODEC, level == Level.NONE ? codec : GZIP);
    }

    /** Why a topic cannot be migrated, if an earlier cut-over has fenced it. */
    static Optional<String> earlier(String topic, SourceSettings settings) {
        return Optional.ofNullable(settings.own().get(LIMIT))
                .filter(limit -> Long.parseLong(limit.trim()) <= MARKER_BYTES)
                .map(limit -> "The source has " + LIMIT + "=" + limit + " on " + topic
                        + ", as after an earlier cut-over; exclude it, or raise the setting.");
    }

    static Refusal cannotFence(String why) {
        return new Refusal("The source cannot be fenced: " + why
                + ". Stop its producers and consumers, and repeat the command with --producers-stopped.");
    }

    /** @param readers the groups that the source shows to read nothing but migrated topics */
    FencePlan plan(Migration migration, Set<String> readers) {
        boolean stopped = Objects.requireNonNull(migration.order()).terms().producersStopped();
        Set<String> topics = migration.topics().keySet();
        Set<Integer> silent = source.silentBrokers(topics);
        if (!silent.isEmpty() && !stopped) {
            throw cannotFence("its brokers " + silent + " are down or cut off, and would not learn of the fence");
        }
        Map<String, String> limits = new TreeMap<>();
        Map<String, String> codecs = new TreeMap<>();
        SourceSettings.read(source, topics).forEach((topic, settings) -> {
            earlier(topic, settings).ifPresent(why -> {
                throw new Refusal(why);
            });
            limits.put(topic, settings.own().getOrDefault(LIMIT, ""));
            codecs.put(topic, settings.own().getOrDefault(CODEC, ""));
        });
        FencePlan bare = new FencePlan(limits, true, false, Set.of(), Set.of(), Set.of(), codecs);
        Optional<SourceAcls> acls = SourceAcls.read(source);
        if (acls.isEmpty() && !stopped) {
            throw cannotFence("it has no authorizer");
        }
        boolean sizes = isAllowed(stopped, () -> restrict(bare, topics, Level.EVERYTHING, true));
        Set<String> present = FenceAcls.openings(acls.map(SourceAcls::all).orElse(Set.of()));
        AtomicBoolean shutsOut = new AtomicBoolean();
        if (acls.isEmpty()
                || !isAllowed(stopped, () -> shutsOut.set(new UnguardedNames(source).firstAclShutsOut(migration)))) {
            return new FencePlan(limits, sizes, false, Set.of(), Set.of(), present, codecs);
        }
        // After a restore, an operator has lifted the fence of the cut-over that was forgotten.
        delete(Stream.of(FenceAcls.opened(migration))
                .filter(acls.get().all()::contains)
                .toList());
        Set<String> unguarded = new TreeSet<>();
        Set<String> groups = fenceable(readers, acls.get(), stopped);
        // Only on proof: where names without ACLs are closed, these grants would open them to all.
        if (shutsOut.get()) {
            Map.of(ResourceType.TOPIC, topics, ResourceType.GROUP, groups)
                    .forEach((type, names) -> names.stream()
                            .filter(acls.get().guards(type).negate())
                            .forEach(name -> unguarded.add(FenceAcls.key(type, name))));
        }
        FencePlan whole = new FencePlan(limits, sizes, true, groups, unguarded, Set.of(), codecs);
        FenceAcls.denials(whole, Level.EVERYTHING).stream()
                .filter(acls.get().all()::contains)
                .map(FenceAcls::key)
                .forEach(present::add);
        return new FencePlan(limits, sizes, true, groups, unguarded, present, codecs);
    }

    private static boolean isAllowed(boolean producersStopped, Runnable trial) {
        try {
            trial.run();
            return true;
        } catch (Refusal e) {
            if (producersStopped) {
                return false;
            }
            throw new Refusal(
                    e.getMessage()
                            + " If it cannot be allowed, stop the source's producers and consumers, and add --producers-stopped.");
        }
    }

    /** Kafka leaves out a group's offsets for the topics that the login may not describe, and says nothing of it. */
    private Set<String> fenceable(Set<String> readers, SourceAcls acls, boolean stopped) {
        Map<String, Errors> hidden = new TreeMap<>(
                readers.isEmpty()
                        ? Map.of()
                        : source.layout(acls.kindsOfTopics()).errors());
        hidden.values().removeIf(error -> error != Errors.TOPIC_AUTHORIZATION_FAILED);
        if (!hidden.isEmpty() && !stopped) {
            throw cannotFence("the login needs Describe on every topic to tell whether " + Names.some(readers)
                    + " also read one that stays, and lacks it for names such as " + Names.some(hidden.keySet()));
        }
        Set<String> groups = new TreeSet<>(hidden.isEmpty() ? readers : Set.of());
        List<String> odd = groups.stream().filter(NO_ZNODE.asPredicate()).toList();
        if (!odd.isEmpty() && !source.onAny(broker -> broker.serves(ApiKeys.DESCRIBE_QUORUM, SourceCluster.TIMEOUT))) {
            if (!stopped) {
                throw cannotFence("ZooKeeper cannot store an ACL for the groups " + Names.some(odd));
            }
            odd.forEach(groups::remove);
        }
        return groups;
    }

    void impose(Migration migration, @Nullable FencePlan fence, Level level) {
        Set<AclBinding> acls = acls();
        delete(FenceAcls.trials(migration).stream().filter(acls::contains).toList());
        if (fence == null) {
            return;
        }
        if (level == Level.NONE) {

            // One topic's refused setting must not leave the denials on all.
            source.together(
                    () -> restore(fence, own -> true),
                    () -> lift(FenceAcls.all(fence).toList()));
        } else {
            create(FenceAcls.grants(fence).stream()
                    .filter(acl -> !acls.contains(acl))
                    .toList());
            source.together(
                    () -> FenceAcls.missing(fence, level, acls, CHANGES_A_REQUEST)
                            .forEach(this::create),
                    () -> restrict(fence, fence.limits().keySet(), level, false));
        }
    }

    private Set<AclBinding> acls() {
        return SourceAcls.read(source).map(SourceAcls::all).orElse(Set.of());
    }

    static boolean isOwn(String limit) {
        return limit.equals("0") || limit.equals(String.valueOf(MARKER_BYTES));
    }

    private static boolean hasOwnLimit(Map<String, String> own) {
        return isOwn(own.getOrDefault(LIMIT, ""));
    }

    /** By topic, for those of the fence that still exist. */
    private Map<String, SourceSettings> current(FencePlan fence) {
        return SourceSettings.read(
                source,
                fence.sizes() ? source.layout(fence.limits().keySet()).topics().keySet() : Set.of());
    }

    void markOpened(Migration migration) {
        FencePlan fence = migration.fence();
        if (fence != null && fence.acls()) {
            create(List.of(FenceAcls.opened(migration)));
        }
    }

    boolean showsOpened(Migration migration) {
        return acls().contains(FenceAcls.opened(migration));
    }

    boolean hasReturned(FencePlan lifted) {
        boolean shows = !returnedAcls(lifted).isEmpty()
                || current(lifted).values().stream().anyMatch(topic -> hasOwnLimit(topic.own()));
        return shows && !FenceAcls.anyOpenedSince(lifted, acls());
    }

    void liftAgain(FencePlan lifted) {
        LoggerFactory.getLogger(SourceFence.class)
                .warn("Part of a lifted fence has returned on the source, and is lifted again");
        source.together(() -> restore(lifted, SourceFence::hasOwnLimit), () -> lift(returnedAcls(lifted)));
    }

    private List<AclBinding> returnedAcls(FencePlan lifted) {
        return FenceAcls.returned(lifted, acls());
    }

    /** The grants go last, since they keep the denials from shutting out readers. */
    private void lift(List<AclBinding> acls) {
        for (AclPermissionType type : List.of(AclPermissionType.DENY, AclPermissionType.ALLOW)) {
            delete(acls.stream()
                    .filter(acl -> acl.entry().permissionType() == type)
                    .toList());
        }
    }

    /** Those of these topics that lack part of the whole fence. */
    Set<String> unfenced(FencePlan fence, Set<String> topics) {
        Set<String> open = current(fence).entrySet().stream()
                .filter(topic -> !refuses(
                        fence,
                        topic.getKey(),
                        Level.EVERYTHING,
                        topic.getValue().own()))
                .map(Map.Entry::getKey)
                .collect(Collectors.toCollection(TreeSet::new));
        Set<AclBinding> acls = acls();
        FenceAcls.denials(fence, Level.RECORDS).stream()
                .filter(acl -> !acls.contains(acl))
                .forEach(acl -> open.add(acl.pattern().name()));
        open.retainAll(topics);
        return open;
    }

    void create(List<AclBinding> acls) {
        inParts(
                acls,
                some -> source.admin(
                        "create ACLs", admin -> admin.createAcls(some).all()));
    }

    void delete(List<AclBinding> acls) {
        inParts(
                acls.stream().map(AclBinding::toFilter).toList(),
                some -> source.admin(
                        "delete ACLs", admin -> admin.deleteAcls(some).all()));
    }

    private void restrict(FencePlan fence, Set<String> topics, Level level, boolean dryRun) {
        if (fence.sizes()) {
            set(
                    topics.stream().collect(Collectors.toMap(topic -> topic, topic -> settings(fence, topic, level))),
                    dryRun);
        }
    }

    /** A broker that shows the old value may be behind, and any third one is an operator's. */
    private void restore(FencePlan fence, Predicate<Map<String, String>> chosen) {
        Map<String, Map<String, String>> byTopic = new HashMap<>();
        current(fence).forEach((topic, now) -> {
            Map<String, String> old = new HashMap<>(settings(fence, topic, Level.NONE));
            old.entrySet().removeIf(setting -> {
                String value = now.own().getOrDefault(setting.getKey(), "");
                return !isOwn(value) && !value.equals(GZIP) && !value.equals(setting.getValue());
            });
            if (chosen.test(now.own()) && !old.isEmpty()) {
                byTopic.put(topic, old);
            }
        });
        set(byTopic, false);
    }

    /** An empty value removes the setting. */
    private void set(Map<String, Map<String, String>> byTopic, boolean dryRun) {
        inParts(List.copyOf(byTopic.entrySet()), topics -> {
            Map<ConfigResource, Collection<AlterConfigOp>> changes = new HashMap<>();
            for (var topic : topics) {
                changes.put(
                        new ConfigResource(ConfigResource.Type.TOPIC, topic.getKey()),
                        topic.getValue().entrySet().stream()
                                .map(setting -> new AlterConfigOp(
                                        new ConfigEntry(setting.getKey(), setting.getValue()),
                                        setting.getValue().isEmpty()
                                                ? AlterConfigOp.OpType.DELETE
                                                : AlterConfigOp.OpType.SET))
                                .toList());
            }
            source.admin(
                    "change " + LIMIT + " and " + CODEC,
                    admin -> admin.incrementalAlterConfigs(changes, new AlterConfigsOptions().validateOnly(dryRun))
                            .all());
        });
    }

    private static <T> void inParts(List<T> changes, Consumer<List<T>> request) {
        for (int from = 0; from < changes.size(); from += CHANGES_A_REQUEST) {
            request.accept(changes.subList(from, Math.min(changes.size(), from + CHANGES_A_REQUEST)));
        }
    }
}
