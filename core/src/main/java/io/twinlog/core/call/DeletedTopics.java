package io.twinlog.core.call;

import io.twinlog.core.Call;
import io.twinlog.core.link.Internal;
import io.twinlog.core.link.Mark;
import io.twinlog.core.report.Suffix;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The command line's calls about the copies that a cluster keeps of topics that its writer deleted. */
public interface DeletedTopics {
    /** Starts the name under which a copy is kept. */
    String PREFIX = Internal.PREFIX + "_deleted_";

    /**
     * A copy that was set aside.
     *
     * @param id the ID of the topic that now holds it
     * @param topic its name when it was deleted
     * @param ranges what its partitions held, as far as their leaders said
     * @param offsets its groups' last offsets; null for the few seconds until they are collected
     * @param marks where the recovery point lay, by partition; null before release 0.3.1
     * @param own whether the writer kept it, since its standby lacked a part
     * @param provisional whether the offsets are from a shadow that had yet to reach the deletion, or a transaction may still change them
     * @param outlasting the transactions that were open at the deletion, as far as this cluster was told of them
     * @param aliveMs when the writer still had the topic, by its clock, if that was just before the deletion; otherwise 0
     * @param apart collected with the offsets, for a standby's copy, from release 0.5.1
     * @param era in which a standby set it aside; null for the writer's own, and before release 0.6.0
     */
    record Kept(
            UUID id,
            String link,
            String topic,
            UUID topicId,
            long deletedMs,
            Map<String, String> settings,
            List<Suffix> ranges,
            @Nullable List<GroupOffset> offsets,
            @Nullable Map<Integer, Mark> marks,
            boolean own,
            boolean provisional,
            @Nullable Outlasting outlasting,
            long aliveMs,
            @Nullable Apart apart,
            @Nullable Era era) {
        public Kept with(List<GroupOffset> collected, @Nullable Apart others, boolean early) {
            return new Kept(
                    id,
                    link,
                    topic,
                    topicId,
                    deletedMs,
                    settings,
                    ranges,
                    collected,
                    marks,
                    own,
                    early,
                    outlasting,
                    aliveMs,
                    others,
                    era);
        }

        public Kept with(@Nullable Outlasting known) {
            return new Kept(
                    id,
                    link,
                    topic,
                    topicId,
                    deletedMs,
                    settings,
                    ranges,
                    offsets,
                    marks,
                    own,
                    provisional,
                    known,
                    aliveMs,
                    apart,
                    era);
        }
    }

    /** One generation of one link. */
    record Era(UUID link, int generation) {}

    /**
     * The offsets of groups that do not cross.
     *
     * @param here those of the cluster that keeps the copy
     * @param there those of the writer that are in no link
     */
    record Apart(List<GroupOffset> here, List<GroupOffset> there) {
        public static final Apart NONE = new Apart(List.of(), List.of());
    }

    /** @param coordinator the group's partition of the offsets log */
    record GroupOffset(String group, int coordinator, int partition, long offset, String metadata) {}

    /**
     * @param doubts only in the answer to a restore, from release 0.3.1
     * @param omission only there too, from release 0.5.1: a sentence on what was not restored
     */
    record Summary(
            String id,
            String link,
            String topic,
            long deletedMs,
            long expiresMs,
            long offsets,
            long groups,
            @Nullable Doubts doubts,
            @Nullable String omission) {}

    /** One producer's last commits in a partition, of which other partitions may lack their part. */
    record Partial(long producerId, int partition, int transactions, long firstOffset, long lastOffset) {}

    /** @param unread the partitions that could not be checked */
    record Doubts(List<Partial> partial, List<Integer> unread) {
        public boolean any() {
            return !partial.isEmpty() || !unread.isEmpty();
        }
    }

    record ListDeletedTopics() implements Call<Summaries> {}

    record Summaries(List<Summary> topics) {}

    /**
     * Makes a kept copy a topic of this cluster again.
     *
     * @param id chooses among several of one name; null if there is only one
     * @param name the name that it gets
     * @param acceptPartial whether to go on in spite of {@link Doubts}
     */
    record RestoreTopic(String topic, @Nullable String id, String name, boolean acceptPartial)
            implements Call<Summary> {}
}
