package io.twinlog.core.migration;

import com.fasterxml.jackson.annotation.JsonValue;
import io.twinlog.core.link.Internal;
import io.twinlog.core.link.NameFilter;
import io.twinlog.core.link.Positions;
import io.twinlog.core.link.StateCodec;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The move of some topics into this cluster from one that has no agent. It is no link: it has no lease, no generation
 * and no way back. A cluster stores one at a time.
 *
 * @param version rises with each change, which is a compare-and-set
 * @param topics by name, those that are copied
 * @param level null while no topic is compacted
 * @param order the cut-over that is under way, or being undone, or done
 * @param failure why the last cut-over was given up
 * @param lifted a fence that may yet return, since the source may still carry out a request that it never answered
 */
public record Migration(
        Spec spec,
        long version,
        Map<String, Topic> topics,
        @Nullable Level level,
        Step step,
        @Nullable Order order,
        @Nullable String failure,
        @Nullable Outcome outcome,
        @Nullable FencePlan lifted) {
    public static final String OWNER = StateCodec.CLUSTER;
    public static final String KEY = "migration";

    /** An abort deletes the copies in one batch of the metadata log. */
    public static final int MOST_TOPICS = 5_000;

    public Migration {
        topics = Collections.unmodifiableMap(new TreeMap<>(topics));
    }

    /** A cut-over goes from the second to {@link #OPEN} in order, or leaves by {@link #LIFTING} or {@link #ABORTING}. */
    public enum Step {
        COPYING(FencePlan.Level.NONE),
        PREPARING(FencePlan.Level.NONE),
        FENCING(FencePlan.Level.RECORDS),
        DRAINING(FencePlan.Level.RECORDS),
        SEALING(FencePlan.Level.EVERYTHING),
        COMPARING(FencePlan.Level.EVERYTHING),
        OPEN(FencePlan.Level.EVERYTHING),
        /** On the way back to {@link #COPYING}. */
        LIFTING(FencePlan.Level.NONE),
        ABORTING(FencePlan.Level.NONE),
        ABORTED(FencePlan.Level.NONE);

        /** What the source is to refuse. */
        public final FencePlan.Level fence;

        Step(FencePlan.Level fence) {
            this.fence = fence;
        }

        public boolean hasEnded() {
            return this == OPEN || this == ABORTED;
        }

        /** Whether an order is being carried out. */
        public boolean isUnderWay() {
            return this != COPYING && !hasEnded();
        }

        @JsonValue
        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** What the operator chose. */
    public record Choice(List<String> source, NameFilter topics, NameFilter groups, NameFilter principals) {
        public boolean coversTopic(String topic) {
            return !Internal.staysLocal(topic) && topics.matches(topic);
        }
    }

    /**
     * @param band of the copies' own leader epochs, above all of the source's
     * @param notices what the operator was told at the start
     */
    public record Spec(UUID id, Choice choice, String sourceClusterId, int band, List<String> notices) {}

    /** @param localId a new one makes every replica of the copy start again from nothing */
    public record Topic(UUID sourceId, UUID localId) {}

    /** Where the source's compacted logs ended at a time. It tells a copy's new leader how old the tombstones that it lacks can be. */
    public record Level(long atMs, Positions ends) {}

    public record Version(UUID id, long version) {}

    /**
     * @param fence null until the source is about to be fenced
     * @param aborted the transactional IDs whose transactions did not end in time, but for those seen to have committed
     * @param unsettled those of them whose outcome has not been seen
     */
    public record Order(
            MigrationCalls.OrderCutover terms,
            @Nullable FencePlan fence,
            long fencedAtMs,
            Set<String> aborted,
            Map<String, Undecided> unsettled) {

        public Order {
            unsettled = Objects.requireNonNullElse(unsettled, Map.of());
        }

        public Order(MigrationCalls.OrderCutover terms) {
            this(terms, null, 0, Set.of(), Map.of());
        }

        Order fenced(@Nullable FencePlan with, long atMs) {
            return new Order(terms, with, atMs, aborted, unsettled);
        }

        Order aborting(Map<String, Undecided> open) {
            Map<String, Undecided> all = new TreeMap<>(open);
            all.putAll(unsettled);
            Set<String> named = new TreeSet<>(aborted);
            named.addAll(open.keySet());
            return new Order(terms, fence, fencedAtMs, named, all);
        }

        /** @param committed by transactional ID, for those that have ended */
        Order settled(Map<String, Boolean> committed) {
            Map<String, Undecided> left = new TreeMap<>(unsettled);
            left.keySet().removeAll(committed.keySet());
            Set<String> named = new TreeSet<>(aborted);
            named.removeIf(id -> committed.getOrDefault(id, false));
            return new Order(terms, fence, fencedAtMs, named, left);
        }

        public Set<String> seenAborted() {
            Set<String> seen = new TreeSet<>(aborted);
            seen.removeAll(unsettled.keySet());
            return seen;
        }
    }

    /** An open transaction. Its producer's first marker in that log, from that offset on, is its outcome. */
    public record Undecided(String topic, int partition, long producerId, long fromOffset) {}

    /**
     * @param cuts where each log ended, by local topic ID
     * @param grown the later ends that the source has been seen with
     * @param strays what it has taken in chosen topics that it has made since
     * @param offsets a digest of the last offsets of each group that the fence leaves out
     * @param liftingMayCome whether a request that lifts an earlier fence may still be on its way
     */
    public record Outcome(
            Positions cuts,
            long pauseMs,
            Positions grown,
            List<MigrationCalls.Growth> strays,
            Map<String, Integer> offsets,
            boolean liftingMayCome) {
        public Outcome {
            strays = Objects.requireNonNullElse(strays, List.of());
            offsets = Objects.requireNonNullElse(offsets, Map.of());
        }
    }

    /** @param before the migration that it replaces */
    public static Migration begin(Spec spec, @Nullable Migration before) {
        FencePlan lifted =
                before != null && before.spec.sourceClusterId().equals(spec.sourceClusterId()) ? before.lifted : null;
        return new Migration(spec, 1, Map.of(), null, Step.COPYING, null, null, null, lifted);
    }

    public Version at() {
        return new Version(spec.id(), version);
    }

    /** Whether a topic here holds only what the source wrote, and takes nothing from clients. */
    public boolean copies(String topic) {
        return !step.hasEnded() && topics.containsKey(topic);
    }

    public @Nullable FencePlan fence() {
        return order == null ? null : order.fence();
    }

    /** The topics' names, by local ID. */
    public Map<UUID, String> names() {
        return topics.entrySet().stream()
                .collect(Collectors.toMap(topic -> topic.getValue().localId(), Map.Entry::getKey));
    }

    public Migration withTopics(Map<String, Topic> next) {
        return new Migration(spec, version + 1, next, level, step, order, failure, outcome, lifted);
    }

    public Migration withLevel(Level next) {
        return new Migration(spec, version + 1, topics, next, step, order, failure, outcome, lifted);
    }

    public Migration to(Step next) {
        return to(next, order);
    }

    public Migration to(Step next, @Nullable Order under) {
        return new Migration(
                spec,
                version + 1,
                next == Step.ABORTED ? Map.of() : topics,
                level,
                next,
                under,
                next == Step.COPYING ? failure : null,
                null,
                lifted);
    }

    /**
     * Once the order's fence has been lifted. The order stays only to name what it aborted.
     *
     * @param mayReturn whether a request for that fence may still be on its way
     */
    Migration unfenced(Step next, boolean mayReturn) {
        Migration after = to(next, order == null || order.aborted().isEmpty() ? null : order.fenced(null, 0));
        FencePlan fence = fence();
        return fence == null || !mayReturn
                ? after
                : new Migration(
                        spec,
                        after.version,
                        after.topics,
                        level,
                        next,
                        after.order,
                        after.failure,
                        null,
                        fence.and(lifted));
    }

    public Migration givenUp(String why) {
        return new Migration(spec, version + 1, topics, level, Step.LIFTING, order, why, null, lifted);
    }

    public Migration opened(Outcome with) {
        return new Migration(spec, version + 1, topics, null, Step.OPEN, order, null, with, null);
    }
}
