package io.twinlog.core.move;

import io.twinlog.core.link.Cuts;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Position;
import io.twinlog.core.link.Positions;
import io.twinlog.core.link.StateCodec;
import io.twinlog.core.store.Json;
import io.twinlog.core.sync.Catalog;
import io.twinlog.core.sync.Inheritance;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * How other links' flips began this generation for the topics that have since moved to a link. It is for the rules about
 * logs and settings. Those about groups go by the link's own {@link Cuts}, which belong with its mark.
 */
public record MovedCuts(List<Origin> origins) {
    /** The name of the attachment. */
    public static final String KEY = "moved-cuts";

    public static final MovedCuts NONE = new MovedCuts(List.of());

    /** One flip's part. */
    public record Origin(Cuts cuts, Inheritance inheritance) {
        private Origin only(Predicate<UUID> topics) {
            Map<PartitionId, Position> kept = new HashMap<>(cuts.positions().byPartition());
            kept.keySet().removeIf(partition -> !topics.test(partition.topic()));
            return new Origin(cuts.at(new Positions(kept), Set.of(), Set.of(), Positions.NONE), inheritance);
        }
    }

    /** What a link has stored. */
    public static MovedCuts of(Map<String, String> settings, String link) {
        return read(settings, link, KEY, MovedCuts.class).orElse(NONE);
    }

    /** With those topics' part of what the link that had them has stored, and without earlier generations. */
    public MovedCuts gaining(Map<String, String> settings, String former, Set<UUID> topics, int generation) {
        Stream<Origin> own = read(settings, former, Cuts.KEY, Cuts.class).stream()
                .map(cuts -> new Origin(
                        cuts,
                        read(settings, former, Inheritance.KEY, Inheritance.class)
                                .orElse(Inheritance.NONE)));
        Stream<Origin> gained =
                Stream.concat(own, of(settings, former).origins.stream()).map(origin -> origin.only(topics::contains));
        return new MovedCuts(Stream.concat(
                        origins.stream().map(origin -> origin.only(topic -> !topics.contains(topic))), gained)
                .filter(origin -> origin.cuts.generation() == generation
                        && !origin.cuts.positions().byPartition().isEmpty())
                .toList());
    }

    private static <T> Optional<T> read(Map<String, String> settings, String link, String name, Class<T> type) {
        return StateCodec.attachment(settings, link, name).map(json -> Json.read(json, type));
    }

    /** Those with which a partition began that generation. */
    public Optional<Cuts> having(PartitionId partition, int generation) {
        return in(generation)
                .map(Origin::cuts)
                .filter(cuts -> cuts.positions().get(partition) != null)
                .findFirst();
    }

    /** As {@link Inheritance#mark}. */
    public Catalog markInherited(Catalog own, int generation) {
        Catalog marked = own;
        for (Origin origin : in(generation).toList()) {
            Set<UUID> topics = origin.cuts.positions().byPartition().keySet().stream()
                    .map(PartitionId::topic)
                    .collect(Collectors.toSet());
            marked = origin.inheritance.mark(marked, topics::contains);
        }
        return marked;
    }

    private Stream<Origin> in(int generation) {
        return origins.stream().filter(origin -> origin.cuts.generation() == generation);
    }
}
