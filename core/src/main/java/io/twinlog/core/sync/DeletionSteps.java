package io.twinlog.core.sync;

import io.twinlog.core.call.Outlasting;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The order of a {@link Deletion}. The topics are brought to a recovery point, and their deletion is decided. The standby then
 * sets its copies aside, and the writer's go last. Where the standby lacked a part, the writer sets its own copy aside too.
 * Every step may be repeated, by any broker.
 */
public final class DeletionSteps {
    /** Within the 30 s for which Kafka's clients wait by default. */
    public static final Duration PATIENCE = Duration.ofSeconds(20);

    private DeletionSteps() {}

    /** The cluster that writes one link. Its methods block, and throw if they fail. */
    public interface Writer {
        Leaving.Pair pair(Collection<TopicSpec> topics);

        /** By topic: the transactions that the coordinators have yet to end in it. */
        Map<String, List<Outlasting.Transaction>> unfinished(Collection<TopicSpec> topics);

        void store(Map<TopicSpec, Deletion> decided);

        /** Returns once the standby has all that is stored, or the link may do without that. */
        void awaitStandby();

        void keepOwn(List<TopicSpec> topics, Leaving.Ends ends);

        void delete(Collection<TopicSpec> topics);
    }

    /** Decides at least one. */
    public static void decide(Writer writer, Map<TopicSpec, Deletion> ordered) {
        Set<TopicSpec> topics = ordered.keySet();
        Leaving.Outcome outcome = Leaving.run(writer.pair(topics), TopicSpec.partitionsOf(topics), PATIENCE);
        Leaving.Ends ends = outcome.ends();
        List<TopicSpec> restless =
                topics.stream().filter(topic -> ends.offsetsOf(topic) == null).toList();
        Map<String, List<Outlasting.Transaction>> unfinished =
                restless.isEmpty() ? Map.of() : writer.unfinished(restless);
        Map<TopicSpec, Deletion> decided = new HashMap<>();
        ordered.forEach((topic, order) -> {
            // The standby was not asked if one topic did not come to rest, so the others get another turn.
            if (restless.isEmpty() || restless.contains(topic)) {
                List<Outlasting.Transaction> open = unfinished.get(topic.name());
                decided.put(
                        topic,
                        order.decide(
                                outcome.covered() ? ends.offsetsOf(topic) : null,
                                open == null
                                        ? null
                                        : new Outlasting(order.generation(), endsOf(topic, ends), open, Set.of())));
            }
        });
        writer.store(decided);
    }

    private static Map<Integer, Long> endsOf(TopicSpec topic, Leaving.Ends ends) {
        return ends.marks().byPartition().entrySet().stream()
                .filter(end -> end.getKey().topic().equals(topic.id()))
                .collect(Collectors.toMap(
                        end -> end.getKey().index(), end -> end.getValue().offset()));
    }

    public static void finish(Writer writer, Map<TopicSpec, Deletion> decided) {
        writer.awaitStandby();
        // A hold may have run out before the decision was stored, and let more records in.
        Leaving.Ends ends = writer.pair(decided.keySet()).hold(Leaving.Stage.CLOSED);
        List<TopicSpec> lacking = new ArrayList<>();
        decided.forEach((topic, deletion) -> {
            Long offsets = ends.offsetsOf(topic);
            if (offsets == null || !offsets.equals(deletion.coveredOffsets())) {
                lacking.add(topic);
            }
        });
        if (!lacking.isEmpty()) {
            writer.keepOwn(lacking, ends);
        }
        writer.delete(decided.keySet());
    }
}
