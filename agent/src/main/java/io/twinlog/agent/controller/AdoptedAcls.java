package io.twinlog.agent.controller;

import io.twinlog.agent.broker.LinkView;
import io.twinlog.core.link.StateCodec;
import io.twinlog.core.migration.Migration;
import io.twinlog.core.store.Json;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.metadata.authorizer.StandardAcl;
import org.apache.kafka.server.common.ApiMessageAndVersion;

/**
 * A migration's ACLs that a client has asked for too, and that are therefore this cluster's own. Kafka stores nothing for a
 * repeat, and a new ID would lift the ACL for a moment. They are kept in parts, so that a request rewrites little.
 *
 * @param ids the last 64 bits of each
 */
public record AdoptedAcls(Set<Long> ids) {
    private static final String PREFIX = "adopted-acls.";
    private static final int PARTS = 64;

    /** Tells the ACLs that only the migration wants. The ID of each that it adds begins as its own does. */
    public static Predicate<Uuid> onlyOf(UUID migration, Map<String, String> state) {
        Set<Long> adopted = keys().flatMap(key -> read(state, key).stream()).collect(Collectors.toSet());
        return acl -> acl.getMostSignificantBits() == migration.getMostSignificantBits()
                && !adopted.contains(acl.getLeastSignificantBits());
    }

    /** For a client's request that creates these: the records that keep those which a migration had added. */
    static List<ApiMessageAndVersion> notes(List<AclBinding> created, MetadataLog log, Map<Uuid, StandardAcl> held) {
        Optional<Migration> running = created.isEmpty()
                ? Optional.empty()
                : log.migration().filter(now -> !now.step().hasEnded());
        if (running.isEmpty()) {
            return List.of();
        }
        Map<String, String> state = log.quorum().settings(LinkView.STATE);
        Set<AclBinding> wanted = Set.copyOf(created);
        List<Uuid> repeated = held.entrySet().stream()
                .filter(acl -> wanted.contains(acl.getValue().toBinding()))
                .map(Map.Entry::getKey)
                .filter(onlyOf(running.get().spec().id(), state))
                .toList();
        Batch notes = new Batch();
        LinkStore.write(with(repeated, state), notes);
        return notes.records();
    }

    private static Map<String, String> with(List<Uuid> acls, Map<String, String> state) {
        Map<String, Set<Long>> parts = new HashMap<>();
        acls.stream()
                .map(Uuid::getLeastSignificantBits)
                .forEach(id -> parts.computeIfAbsent(
                                PREFIX + Math.floorMod(id, PARTS), key -> new TreeSet<>(read(state, key)))
                        .add(id));
        Map<String, String> values = new HashMap<>();
        parts.forEach((key, ids) -> values.put(key, Json.write(new AdoptedAcls(ids))));
        return StateCodec.changes(state, Migration.OWNER, values);
    }

    static Map<String, String> none(Map<String, String> state) {
        return StateCodec.changes(state, Migration.OWNER, keys().collect(Collectors.toMap(key -> key, key -> "")));
    }

    private static Stream<String> keys() {
        return IntStream.range(0, PARTS).mapToObj(part -> PREFIX + part);
    }

    private static Set<Long> read(Map<String, String> state, String key) {
        return StateCodec.attachment(state, Migration.OWNER, key)
                .map(json -> Json.read(json, AdoptedAcls.class).ids())
                .orElse(Set.of());
    }
}
