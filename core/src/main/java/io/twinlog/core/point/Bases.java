package io.twinlog.core.point;

import io.twinlog.core.Call;
import io.twinlog.core.call.Done;
import io.twinlog.core.call.LocalCluster;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkVersion;
import io.twinlog.core.link.Mark;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Shadow;
import io.twinlog.core.report.AbortedTransaction;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * What stands in for the recovery point of a standby that is in order, or was. While the writer holds, it appends nothing before
 * its causes have their receipts. So all that the standby then holds is whole, once the decided commits are finished. When the
 * order ends the copies stand still, and each goes on once its end is stored here, as its base. A whole recovery point then
 * replaces them. See journal/no-point-on-a-level-link.md.
 *
 * @param since the link's version at which the order began
 * @param decided the commits that the transaction shadows had not completed at their bases
 * @param judged whether each of those shadows has its base
 * @param complete whether every copy has. One that is made later has nothing of the order
 */
public record Bases(int generation, long since, Marks marks, List<Decided> decided, boolean judged, boolean complete) {
    /** The name of the attachment, with which those of {@link #shortNote} begin too. */
    public static final String KEY = "bases";

    /** There can be more of them than one commit may remove, so each names its order, and is void without it. */
    public static final String SHORT_NOTES = KEY + ".short.";

    /** The name of a status's figure, which is 1 while the standby is in order. */
    public static final String FIGURE = "in_order";

    /** The mark of a copy that has taken nothing out of order. */
    public static final Mark EVERYTHING = new Mark(Long.MAX_VALUE, Integer.MAX_VALUE, Long.MAX_VALUE);

    /**
     * @param log its partition of the transaction log
     * @param producerEpoch that of its records. Under version 2 the next transaction's may have crossed too
     * @param partitions by topic
     */
    public record Decided(int log, long producerId, int producerEpoch, Map<String, List<Integer>> partitions) {
        boolean names(String topic, int partition) {
            return partitions.getOrDefault(topic, List.of()).contains(partition);
        }
    }

    /** To each broker of the writer. */
    public record CountTransactions(LinkVersion link) implements Call<Ended> {}

    /** @param count the link's transactions that this broker's coordinator has ended since it started */
    public record Ended(long count) {}

    /**
     * To each broker: returns once it has stopped the copies that have no base, and its metadata has reached the offset.
     *
     * @param asked any other broker may go on taking the order to last
     */
    public record StandStill(LinkVersion link, long offset, Set<Integer> asked) implements Call<Done> {}

    /** To the standby's driver: the stored bases, with those that can be taken now. */
    public record TakeBases(LinkVersion link) implements Call<Bases> {}

    /** To the driver of a standby that is in order: returns once it has stored one whole point, for a rehearsal. */
    public record TakeOnePoint(LinkVersion link) implements Call<Done> {}

    /** At the beginning of an order. */
    public static Bases none(Link ordered) {
        return new Bases(ordered.generation(), ordered.state().version(), Marks.NONE, List.of(), false, false);
    }

    /** Those of the generation that this cluster follows, or last followed. */
    public static Optional<Bases> of(LocalCluster cluster, Link link) {
        return cluster.attachment(link.name(), KEY, Bases.class).filter(bases -> bases.areFor(link));
    }

    /**
     * The transaction logs for which a writer that is stopping must wait, since a fenced broker may still lead them. An operator who
     * has given the standby up has accepted that.
     */
    public static List<String> unheardCoordinators(LocalCluster cluster, Link writer) {
        return writer.state().stopping()
                        && writer.spec().synchronous()
                        && writer.state().arming().bindsWriter()
                ? cluster.leaderless().stream()
                        .filter(name -> name.startsWith(Shadow.TRANSACTIONS.sourceTopic() + "-"))
                        .toList()
                : List.of();
    }

    /** The name of the note that a copy may have lost records before it had its base. */
    public String shortNote(String partition) {
        return SHORT_NOTES + since + "." + partition;
    }

    public boolean areFor(Link link) {
        return generation == link.state().localBand() - 1;
    }

    /** Whether a copy has no base, and so may take nothing out of order. */
    public boolean lack(PartitionId partition) {
        return !complete && !marks.byPartition().containsKey(partition);
    }

    /** It covers what the copy took in order. */
    public Mark mark(PartitionId partition) {
        return marks.byPartition().getOrDefault(partition, complete ? Mark.START : EVERYTHING);
    }

    /**
     * Whether a part that a cut leaves open is of a commit whose other markers readers may have seen.
     *
     * @param firstEpoch the leader epoch of its first record
     */
    public boolean commit(PartitionId partition, AbortedTransaction open, int firstEpoch) {
        return mark(partition).covers(open.firstOffset(), firstEpoch)
                && decided.stream()
                        .anyMatch(commit -> commit.producerId() == open.producerId()
                                && commit.producerEpoch() == open.producerEpoch()
                                && commit.names(open.topic(), open.partition()));
    }

    /** Whether some decided commit has a part in this partition. */
    public boolean oweMarkerTo(String topic, int partition) {
        return decided.stream().anyMatch(commit -> commit.names(topic, partition));
    }

    /**
     * With further bases.
     *
     * @param commits those that are decided in the transaction shadows among them
     * @param all the copies that need one
     */
    public Bases and(Map<PartitionId, Mark> taken, List<Decided> commits, List<PartitionId> all) {
        Map<PartitionId, Mark> both = new HashMap<>(taken);
        both.putAll(marks.byPartition());
        List<PartitionId> lacking =
                all.stream().filter(copy -> !both.containsKey(copy)).toList();
        return new Bases(
                generation,
                since,
                new Marks(both),
                Stream.concat(decided.stream(), commits.stream()).toList(),
                lacking.stream().noneMatch(copy -> Layout.isLog(copy, Shadow.TRANSACTIONS)),
                lacking.isEmpty());
    }

    /** Without the commits of shadows that may have lost their end. Under version 1 a later transaction would pass for one. */
    public Bases doubting(IntPredicate mayBeShort) {
        List<Decided> sure = decided.stream()
                .filter(commit -> !mayBeShort.test(commit.log()))
                .toList();
        return new Bases(generation, since, marks, sure, judged, complete);
    }

    /** Whether these say more than earlier ones. */
    public boolean exceed(Bases earlier) {
        return marks.byPartition().size() > earlier.marks.byPartition().size() || complete != earlier.complete;
    }
}
