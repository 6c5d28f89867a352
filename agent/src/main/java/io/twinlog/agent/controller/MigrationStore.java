package io.twinlog.agent.controller;

import io.twinlog.agent.broker.AgentFeature;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.core.Call;
import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.Refusal;
import io.twinlog.core.call.ProtocolVersion;
import io.twinlog.core.link.EpochBands;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Phase;
import io.twinlog.core.link.StateCodec;
import io.twinlog.core.migration.Migration;
import io.twinlog.core.store.Json;
import io.twinlog.core.sync.AccessEntry;
import io.twinlog.core.sync.Names;
import io.twinlog.core.sync.TopicSpec;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.metadata.PartitionRecord;
import org.apache.kafka.common.metadata.RemoveTopicRecord;
import org.apache.kafka.server.common.ApiMessageAndVersion;
import org.jspecify.annotations.Nullable;

/** Keeps the {@link Migration} in the metadata log, and makes the topics and ACLs that it brings. */
public final class MigrationStore {
    private final MetadataLog log;
    private final MirrorTopics topics;
    private final MigratedAcls acls;
    private final NarrowedAcls narrowed;

    public record ReadMigration() implements Call<Stored> {}

    public record Stored(@Nullable Migration migration, long offset) {}

    /**
     * A compare-and-set. It deletes each copy that the next state no longer names, unless the copies were opened.
     *
     * @param expected null if there must be none
     */
    public record CommitMigration(
            Migration.@Nullable Version expected, @Nullable Migration next) implements Call<ControllerCalls.Applied> {}

    /** Creates, grows and reconfigures copies. It does as many as fit one batch. */
    public record MakeCopies(Migration.Version at, List<TopicSpec> topics) implements Call<ControllerCalls.Applied> {}

    /** Adds these ACLs, and removes the others that this migration added. It does as many as fit one batch. */
    public record TakeAcls(Migration.Version at, List<AccessEntry> acls) implements Call<ControllerCalls.Applied> {}

    /** Replaces the {@link CopiedGroups}. */
    public record NoteGroups(Migration.Version at, Set<Long> digests) implements Call<ControllerCalls.Applied> {}

    MigrationStore(MetadataLog log, MirrorTopics topics, MigratedAcls acls, NarrowedAcls narrowed) {
        this.log = log;
        this.topics = topics;
        this.acls = acls;
        this.narrowed = narrowed;
    }

    CompletableFuture<Stored> read(ReadMigration call) {
        return log.write("ReadMigration", batch -> log.migration())
                .thenApply(read -> new Stored(read.answer().orElse(null), read.offset()));
    }

    Map<String, String> commit(CommitMigration call, Batch batch) {
        Optional<Migration> current = log.migration();
        if (!Objects.equals(current.map(Migration::at).orElse(null), call.expected())) {
            throw movedOn();
        }
        Migration next = call.next();
        if (next != null && !next.step().hasEnded()) {
            checkNodes();
            next.topics().keySet().stream()
                    .filter(name ->
                            current.filter(before -> before.copies(name)).isEmpty())
                    .forEach(this::checkFree);
            FeatureLevel.require(log.quorum(), batch);
        } else if (log.links().isEmpty()) {
            narrowed.migrationEnded(batch);
        }
        Set<UUID> kept = next == null ? Set.of() : next.names().keySet();
        current.filter(before -> !before.step().hasEnded()).stream()
                .flatMap(before -> before.names().keySet().stream())
                .filter(id -> !kept.contains(id))
                .map(LinkView::kafkaId)
                .filter(id -> log.quorum().topicName(id).isPresent())
                .forEach(id -> batch.add(new RemoveTopicRecord().setTopicId(id)));
        store(log, next, batch);
        return Map.of();
    }

    private static void store(MetadataLog log, @Nullable Migration next, Batch batch) {
        Map<String, String> state = log.quorum().settings(LinkView.STATE);
        LinkStore.write(
                StateCodec.changes(state, Migration.OWNER, Map.of(Migration.KEY, next == null ? "" : Json.write(next))),
                batch);
        if (next == null
                || log.migration()
                        .filter(before -> before.spec().id().equals(next.spec().id()))
                        .isEmpty()) {
            LinkStore.write(AdoptedAcls.none(state), batch);
            LinkStore.write(CopiedGroups.only(Set.of(), state), batch);
        }
        log.hurry();
    }

    private void checkNodes() {
        List<String> older = AgentFeature.nodesBelow(
                ProtocolVersion.OLDEST, log.quorum().brokers(), log.quorum().controllers());
        if (!older.isEmpty()) {
            throw new Refusal("A migration needs Twinlog " + ProtocolVersion.OLDEST_RELEASE
                    + " or later on every node; install it on " + Names.some(older) + ".");
        }
    }

    private void checkFree(String topic) {
        conflict(topic, log.quorum().topicId(topic).isPresent(), log.links()).ifPresent(why -> {
            throw new Refusal(why);
        });
    }

    /** Why a topic of the source cannot be copied here. */
    public static Optional<String> conflict(String topic, boolean exists, List<Link> links) {
        return exists
                ? Optional.of("This cluster has its own topic " + topic + "; delete it, or exclude it.")
                : links.stream()
                        .filter(link -> wants(link, topic))
                        .findFirst()
                        .map(link -> "Link " + link.name() + " would cover " + topic
                                + "; exclude it with 'twinlog link alter' until the cut-over.");
    }

    /**
     * A link would take a copy for a topic that this cluster writes. But a later writer's link can have it only if it was cut
     * over, and this cluster is a backup from before that. The migration is then forgotten, and the rejoin compares its copies.
     */
    static void keepApart(MetadataLog log, @Nullable Link before, Link link, Batch batch) {
        List<String> both = log.migration().stream()
                .flatMap(migration -> migration.topics().keySet().stream().filter(migration::copies))
                .filter(topic -> wants(link, topic))
                .toList();
        if (!both.isEmpty()
                && before != null
                && !link.state().inOffice()
                && (before.phase() == Phase.DEPOSED || before.generation() < link.generation())) {
            store(log, null, batch);
            return;
        }
        if (!both.isEmpty()) {
            throw new Refusal("A migration is still copying " + Names.some(both)
                    + "; run 'twinlog migrate cutover' first, or exclude those topics from the link.");
        }
    }

    private static boolean wants(Link link, String topic) {
        return link.spec().coversTopic(topic) || link.claims().stream().anyMatch(claim -> claim.coversTopic(topic));
    }

    Map<String, String> make(MakeCopies call, Batch batch) {
        Migration migration = at(call.at());
        Map<UUID, String> names = new HashMap<>(migration.names());
        Map<String, String> refused = new TreeMap<>();
        for (TopicSpec topic : call.topics()) {
            try {
                if (!topic.name().equals(names.remove(topic.id()))) {
                    throw new Refusal("The migration does not name it, or it is listed twice.");
                }
                List<ApiMessageAndVersion> records = topics.plan(topic);
                for (ApiMessageAndVersion record : records) {
                    if (record.message() instanceof PartitionRecord partition) {
                        partition.setLeaderEpoch(
                                EpochBands.firstEpoch(migration.spec().band()));
                    }
                }
                if (!batch.offer(records)) {
                    break;
                }
            } catch (ApiException | Refusal e) {
                refused.put(topic.name(), Futures.message(e));
            }
        }
        return refused;
    }

    Map<String, String> take(TakeAcls call, Batch batch) {
        UUID id = at(call.at()).spec().id();
        return acls.take(id, AdoptedAcls.onlyOf(id, log.quorum().settings(LinkView.STATE)), call.acls(), batch);
    }

    Map<String, String> note(NoteGroups call, Batch batch) {
        at(call.at());
        LinkStore.write(CopiedGroups.only(call.digests(), log.quorum().settings(LinkView.STATE)), batch);
        return Map.of();
    }

    private Migration at(Migration.Version version) {
        return log.migration()
                .filter(migration ->
                        migration.at().equals(version) && !migration.step().hasEnded())
                .orElseThrow(MigrationStore::movedOn);
    }

    private static NoAnswer movedOn() {
        return new NoAnswer("the migration has moved on");
    }
}
