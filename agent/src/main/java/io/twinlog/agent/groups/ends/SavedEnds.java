package io.twinlog.agent.groups.ends;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.groups.ends.LostStarts.End;
import io.twinlog.core.store.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The file in which a sample of {@link LostStarts} outlasts a restart. One that is lost or unreadable counts as none. */
final class SavedEnds {
    private static final Logger LOG = LoggerFactory.getLogger(SavedEnds.class);
    private static final int VERSION = 1;

    record Saved(int version, int generation, long wallMs, Map<UUID, Integer> widths, List<End> ends) {}

    private final Path file;

    SavedEnds(Broker broker, UUID link) {
        file = Path.of(broker.server().config().logDirs().get(0), "twinlog-ends." + link);
    }

    @Nullable
    Saved read() {
        try {
            Saved saved = Files.exists(file) ? Json.read(Files.readString(file), Saved.class) : null;
            return saved != null && saved.version() == VERSION ? saved : null;
        } catch (IOException | RuntimeException e) {
            LOG.warn("Ignoring {}: {}", file, e.toString());
            return null;
        }
    }

    void write(int generation, long wallMs, Map<UUID, Integer> widths, List<End> ends) {
        Path draft = file.resolveSibling(file.getFileName() + ".tmp");
        try {
            Files.writeString(draft, Json.write(new Saved(VERSION, generation, wallMs, widths, ends)));
            // A loss of power may then leave the earlier file, but no empty one.
            Utils.flushFileIfExists(draft);
            Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            LOG.warn("Could not write {}: {}", file, e.toString());
        }
    }

    void delete() {
        try {
            Files.deleteIfExists(file);
        } catch (IOException e) {
            LOG.warn("Could not delete {}: {}", file, e.toString());
        }
    }
}
