package io.twinlog.agent.controller;

import io.twinlog.core.link.Link;
import io.twinlog.core.store.Json;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.apache.kafka.common.metadata.ConfigRecord;
import org.apache.kafka.controller.TwinlogPermissions;
import org.apache.kafka.server.common.ApiMessageAndVersion;
import org.jspecify.annotations.Nullable;

/** Keeps a standby's refusals in the metadata log, so that they outlast a controller. For the controller's thread. */
final class RefusedChanges {
    private static final int MAX_KEPT = 2_000;
    private static final int MAX_CHARS = 1_000;
    private static final Duration KEPT = Duration.ofDays(1);
    /** A client that repeats a change without a pause must not fill the log. */
    private static final Duration REWRITE = Duration.ofMinutes(1);

    private final MetadataLog log;
    private final TwinlogPermissions kafka;
    private final LongSupplier wallMillis;
    private final Map<String, RefusedChange> unwritten = new HashMap<>();

    RefusedChanges(MetadataLog log, TwinlogPermissions kafka, LongSupplier wallMillis) {
        this.log = log;
        this.kafka = kafka;
        this.wallMillis = wallMillis;
    }

    /** The refused operation writes nothing, so the note follows in one of its own. */
    void note(Link link, String what, @Nullable String principal) {
        String key = RefusedChange.key(link, what, principal);
        RefusedChange before = find(key);
        long now = wallMillis.getAsLong();
        if (before != null && before.repeated() && now - before.lastMillis() < REWRITE.toMillis()) {
            return;
        }
        if (unwritten.size() < MAX_KEPT) {
            unwritten.put(
                    key,
                    new RefusedChange(
                            link.spec().id(),
                            link.generation(),
                            what.substring(0, Math.min(what.length(), MAX_CHARS)),
                            principal,
                            before != null,
                            now));
        }
    }

    /** Call it after the notes of one request. */
    void store() {
        if (!unwritten.isEmpty()) {
            log.write("NoteRefusals", this::write);
        }
    }

    boolean has(Link link, String what, String principal) {
        return find(RefusedChange.key(link, what, principal)) != null;
    }

    /** Whether a refusal to this principal may have found no room. */
    boolean mayLack(Link link, String principal) {
        Map<String, String> stored = log.quorum().settings(RefusedChange.RESOURCE);
        return stored.size() >= MAX_KEPT
                && RefusedChange.in(stored).stream()
                        .anyMatch(change ->
                                change.isOf(link) && !isOld(change) && Objects.equals(change.principal(), principal));
    }

    void linkDeleted(Link link, Batch batch) {
        remove(change -> change.link().equals(link.spec().id()), batch);
    }

    private @Nullable RefusedChange find(String key) {
        String text = kafka.setting(RefusedChange.RESOURCE, key);
        RefusedChange found = unwritten.getOrDefault(key, text == null ? null : Json.read(text, RefusedChange.class));
        return found == null || isOld(found) ? null : found;
    }

    private boolean isOld(RefusedChange change) {
        return wallMillis.getAsLong() - change.lastMillis() > KEPT.toMillis();
    }

    private int write(Batch batch) {
        if (unwritten.isEmpty()) {
            return 0;
        }
        Predicate<RefusedChange> over =
                change -> isOld(change) || log.links().stream().noneMatch(change::isOf);
        int kept = remove(over, batch);
        unwritten.values().removeIf(over);
        for (Map.Entry<String, RefusedChange> note : unwritten.entrySet()) {
            boolean isNew = kafka.setting(RefusedChange.RESOURCE, note.getKey()) == null;
            if (!isNew || kept++ < MAX_KEPT) {
                batch.offer(setting(note.getKey(), Json.write(note.getValue())));
            }
        }
        unwritten.clear();
        return kept;
    }

    /** Answers with how many stay. */
    private int remove(Predicate<RefusedChange> which, Batch batch) {
        int kept = 0;
        for (Map.Entry<String, String> note :
                log.quorum().settings(RefusedChange.RESOURCE).entrySet()) {
            if (which.test(Json.read(note.getValue(), RefusedChange.class))) {
                batch.offer(setting(note.getKey(), null));
            } else {
                kept++;
            }
        }
        return kept;
    }

    private static List<ApiMessageAndVersion> setting(String key, @Nullable String value) {
        return List.of(new ApiMessageAndVersion(
                new ConfigRecord()
                        .setResourceType(RefusedChange.RESOURCE.type().id())
                        .setResourceName(RefusedChange.RESOURCE.name())
                        .setName(key)
                        .setValue(value),
                (short) 0));
    }
}
