package io.twinlog.agent.mirror.lossy;

import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Position;
import io.twinlog.core.link.Positions;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Folds the notes of {@link DroppedSuffixes} into a few places for each partition, so that they can stay for good. */
final class PastSuffixes {
    static final int MOST = 8;

    private PastSuffixes() {}

    /** Each partition's oldest place, then each one's next, and so on. */
    static List<Positions> fold(Collection<Positions> notes) {
        Map<PartitionId, List<Position>> all = new HashMap<>();
        notes.forEach(note -> note.byPartition()
                .forEach((id, place) ->
                        all.computeIfAbsent(id, first -> new ArrayList<>()).add(place)));
        List<Map<PartitionId, Position>> layers = new ArrayList<>();
        all.forEach((id, places) -> {
            List<Position> kept = fewest(places);
            for (int i = 0; i < kept.size(); i++) {
                if (i == layers.size()) {
                    layers.add(new HashMap<>());
                }
                layers.get(i).put(id, kept.get(i));
            }
        });
        return layers.stream().map(Positions::new).toList();
    }

    private static List<Position> fewest(List<Position> places) {
        places.sort(Comparator.comparingInt(Position::leaderEpoch).reversed().thenComparingLong(Position::offset));
        List<Position> kept = new ArrayList<>();
        for (Position place : places) {
            // One of a later epoch that is no higher says all that this one does.
            if (!kept.isEmpty() && place.offset() >= kept.get(0).offset()) {
                continue;
            }
            if (kept.size() < MOST) {
                kept.add(0, place);
            } else {
                // So old a disk then loses more to the quarantine than it must, but keeps no suffix.
                kept.set(0, new Position(place.offset(), kept.get(0).leaderEpoch()));
            }
        }
        return kept;
    }
}
