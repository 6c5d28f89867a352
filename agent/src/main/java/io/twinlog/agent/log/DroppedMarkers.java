package io.twinlog.agent.log;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Coverage;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Mark;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Position;
import io.twinlog.core.report.AbortedTransaction;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.jspecify.annotations.Nullable;

/**
 * Where the markers lay that a standby has dropped in following its writer's election. The recovery point keeps the
 * other parts of a commit whose marker it has passed, so a cut must commit this part too. A dropped abort is noted
 * for the writer, whose producer's next commit would take those records in.
 */
public final class DroppedMarkers {
    public static final String KEY = "dropped-markers.";

    /**
     * @param commit the transaction that it ended, also if it {@code aborts}
     * @param offset the marker's, in its {@code leaderEpoch}
     */
    public record Dropped(
            PartitionId partition, AbortedTransaction commit, long offset, int leaderEpoch, boolean aborts) {
        /** @param firstEpoch that of its first record. A later leader may have given that offset to another transaction */
        public boolean ended(AbortedTransaction open, int firstEpoch) {
            return open.producerId() == commit.producerId()
                    && open.topic().equals(commit.topic())
                    && open.partition() == commit.partition()
                    && open.firstOffset() == commit.firstOffset()
                    && firstEpoch <= leaderEpoch;
        }

        /** A mark of a later epoch counts wherever it lies: a round moves it only with the commits that wrote its log. */
        boolean isPassedBy(@Nullable Position mark) {
            return mark != null
                    && (mark.leaderEpoch() == leaderEpoch ? mark.offset() > offset : mark.leaderEpoch() > leaderEpoch);
        }

        /** Whether a marker that was written again lies below the mark. */
        boolean hasEndedBy(Mark mark) {
            return mark.leaderEpoch() > leaderEpoch && mark.stableOffset() > commit.firstOffset();
        }
    }

    record Stored(int generation, List<Dropped> markers) {}

    private DroppedMarkers() {}

    /** @param undone the log's commits that a truncation to that offset undoes */
    public static List<Dropped> from(UnifiedLog log, long offset, List<AbortedTransaction> undone) {
        Map<Long, AbortedTransaction> open = new HashMap<>();
        TopicPartition name = log.topicPartition();
        Map<Long, Long> aborted = Internals.abortedAcross(log, offset);
        aborted.forEach((producer, first) ->
                open.put(producer, new AbortedTransaction(producer, -1, name.topic(), name.partition(), first)));
        undone.forEach(commit -> open.put(commit.producerId(), commit));
        List<Dropped> markers = new ArrayList<>();
        Batches.find(log, offset, open.isEmpty() ? offset : log.logEndOffset(), batch -> {
            AbortedTransaction commit = batch.isControlBatch() ? open.remove(batch.producerId()) : null;
            if (commit != null) {
                markers.add(new Dropped(
                        LinkView.id(log),
                        commit,
                        batch.baseOffset(),
                        batch.partitionLeaderEpoch(),
                        !undone.contains(commit)));
            }
            return open.isEmpty();
        });
        return markers;
    }

    /** Blocks. Must come before the copies drop anything. */
    public static void note(Broker broker, Link link, List<Dropped> markers) {
        if (!markers.isEmpty()) {
            Attachments.store(
                    broker,
                    link,
                    Attachments.notes(markers, some -> new Stored(link.generation(), some)).stream()
                            .collect(Collectors.toMap(note -> KEY + UUID.randomUUID(), note -> note)));
        }
    }

    /** The commits that the point keeps, and that a log cut at this offset would leave open. */
    public static Set<AbortedTransaction> toCommit(
            LinkView view, Coverage coverage, Link link, UnifiedLog log, long cut) {
        PartitionId id = LinkView.id(log);
        return passed(view, coverage, link)
                .filter(dropped -> dropped.partition().equals(id) && isAloneAndOpen(dropped, log, cut))
                .map(Dropped::commit)
                .collect(Collectors.toSet());
    }

    /** The partitions in which the last cut may have committed. */
    public static Set<PartitionId> partitions(Broker broker, Link link) {
        LinkView view = broker.view();
        return Stream.concat(
                        passed(view, broker.service(Coverage.class), link).map(Dropped::partition),
                        OwedParts.partitions(view, link))
                .collect(Collectors.toSet());
    }

    /** What its producer has written since the election is of a later transaction, which the same marker would commit. */
    private static boolean isAloneAndOpen(Dropped dropped, UnifiedLog log, long cut) {
        long election = log.leaderEpochCache().epochEntries().stream()
                .filter(era -> era.epoch() > dropped.leaderEpoch())
                .mapToLong(era -> era.startOffset())
                .reduce(cut, Math::min);
        long producerId = dropped.commit().producerId();
        return UndoneCommits.openAt(log, election).contains(dropped.commit())
                && Batches.find(log, election, cut, batch -> batch.producerId() == producerId) == cut;
    }

    /** On the standby. Leaves out those of a topic that has been made again. */
    public static List<Dropped> aborts(LinkView view, Link link) {
        return noted(view, link)
                .filter(dropped -> {
                    var topic = view.image().topics().getTopic(dropped.commit().topic());
                    return dropped.aborts()
                            && topic != null
                            && LinkView.id(topic.id())
                                    .equals(dropped.partition().topic());
                })
                .toList();
    }

    private static Stream<Dropped> passed(LinkView view, Coverage coverage, Link link) {
        return noted(view, link)
                .filter(dropped -> !dropped.aborts() && dropped.isPassedBy(coverage.marked(link, dropped.partition())));
    }

    /** A partition that is cut late belongs to the generation before the one that its link writes. */
    private static Stream<Dropped> noted(LinkView view, Link link) {
        return Attachments.all(view, link, KEY, Stored.class).values().stream()
                .filter(stored -> stored.generation() == link.state().localBand() - 1)
                .flatMap(stored -> stored.markers().stream());
    }

    /** Blocks. The driver removes the notes that no cut can need. */
    public static void tidy(Broker broker, Link link) {
        if (!broker.isDriver()) {
            return;
        }
        Coverage coverage = broker.service(Coverage.class);
        Map<String, String> removals = new HashMap<>();
        Attachments.all(broker.view(), link, KEY, Stored.class).forEach((name, stored) -> {
            if (stored.generation() < link.state().localBand() - 1
                    || stored.markers().stream()
                            .allMatch(dropped -> coverage.marked(link, dropped.partition()) != null
                                    && dropped.hasEndedBy(coverage.mark(link, dropped.partition())))) {
                removals.put(name, "");
            }
        });
        Attachments.store(broker, link, removals);
    }
}
