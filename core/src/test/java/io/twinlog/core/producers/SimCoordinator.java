package io.twinlog.core.producers;

import io.twinlog.core.producers.Judge.Stage;
import io.twinlog.core.producers.TransactionalId.State;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** One cluster's coordinator of a single transactional ID, with its shadows of the other's log. */
final class SimCoordinator {
    /** @param link the one that an unfinished transaction writes */
    record Row(TransactionalId id, @Nullable UUID link, List<Long> lineage) {}

    /** This cluster's side of one link. */
    static final class Side {
        /** Null on the first writer, and on a deposed one. */
        @Nullable
        Stage stage;

        boolean writes;
        boolean blind;
        boolean owed;
        /** How many rows of the other cluster's log the shadow has, and how many the point covers. */
        int copied;

        int point;
        Set<Long> aborted = Set.of();
    }

    final List<Row> log = new ArrayList<>();
    final Map<UUID, Side> sides = new HashMap<>();
    SimCoordinator peer = this;
    Lineages lineages = new Lineages();

    @Nullable
    TransactionalId entry() {
        return log.isEmpty() ? null : log.get(log.size() - 1).id();
    }

    Side side(UUID link) {
        return sides.computeIfAbsent(link, id -> new Side());
    }

    void store(TransactionalId id, @Nullable UUID link) {
        if (!id.equals(entry())) {
            log.add(new Row(id, id.state() == State.OPEN ? link : null, lineages.of(id.producerId())));
        }
    }

    /** Loads a log that has been compacted. */
    void restart() {
        lineages = new Lineages();
        if (!log.isEmpty()) {
            learn(log.get(log.size() - 1));
        }
    }

    private void learn(Row row) {
        lineages.learn(row.id().producerId(), row.lineage());
    }

    boolean holds() {
        TransactionalId entry = entry();
        return (entry == null || entry.mark() != null)
                && sides.values().stream().anyMatch(side -> side.owed);
    }

    void retire(UUID link) {
        TransactionalId entry = entry();
        if (entry != null
                && (entry.isIdle() || link.equals(log.get(log.size() - 1).link()))) {
            store(entry.retired(Marking.tag(link)), null);
        }
    }

    /** @param weaken changes the rules, to show that the model notices */
    void settle(UUID link, UnaryOperator<Succession> weaken) {
        boolean lossy = side(link).stage == Stage.FAILED_OVER;
        List<UUID> others = sides.keySet().stream()
                .filter(other -> !other.equals(link) && side(other).stage != null)
                .toList();
        Succession rules = weaken.apply(new Succession(
                judge(link),
                others.stream().map(this::judge).toList(),
                !lossy,
                sides.entrySet().stream().anyMatch(other -> !other.getKey().equals(link) && other.getValue().writes),
                false,
                lineages));
        Sighting own = read(side(link).copied);
        Sighting theirs = own;
        Sighting settled = null;
        for (Judge other : rules.others()) {
            Sighting seen = read(side(other.link()).copied);
            if ((lossy || other.stage() != Stage.STANDBY) && seen != null && (theirs == null || seen.isAfter(theirs))) {
                theirs = seen;
            }
            settled = other.blind() || (other.stage() != Stage.STANDBY && !side(other.link()).owed) ? seen : settled;
        }
        TransactionalId ours = entry();
        if (ours != null && ours.mark() == null) {
            return;
        }
        if (!lossy && own != null && !own.id().isIdle()) {
            if (link.equals(own.link())) {
                store(own.id(), link);
            }
        } else if (theirs != null
                && (ours == null || rules.prefers(theirs, settled != null && !theirs.isAfter(settled), ours))) {
            if (lossy || theirs.id().isIdle()) {
                store(rules.adopt(theirs, theirs.id()), null);
            }
        } else if (ours != null && (theirs != null || lossy || rules.own().hasRetired(ours))) {
            store(rules.keep(ours, ours, theirs), null);
        }
    }

    private Judge judge(UUID link) {
        Side side = side(link);
        Stage stage = side.stage == null ? Stage.STANDBY : side.stage;
        return new Judge(
                link,
                stage,
                side.blind,
                seen -> stage == Stage.SWITCHED_OVER || seen.offset() < side.point,
                side.aborted);
    }

    private @Nullable Sighting read(int rows) {
        Sighting last = null;
        for (int offset = 0; offset < rows; offset++) {
            Row row = peer.log.get(offset);
            last = Sighting.of(last, row.id(), 0, offset, row.link());
        }
        if (rows > 0) {
            learn(peer.log.get(rows - 1));
        }
        return last;
    }
}
