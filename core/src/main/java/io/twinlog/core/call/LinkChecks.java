package io.twinlog.core.call;

import io.twinlog.core.Call;
import io.twinlog.core.ErrorCode;
import io.twinlog.core.Refusal;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkSpec;
import io.twinlog.core.link.LinkVersion;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The calls that find out whether a link, or a change of it, would do harm. None changes anything. */
public interface LinkChecks {
    /** In the details of a standby's inspection: its records that the writer lacks, and that linking would truncate. */
    String DISCARDED = "discarded";

    /** In the details of either inspection: what clients use on a listener that would no longer serve it. */
    String LOCKED_OUT = "locked_out";

    /** In a writer's inspection, as the standby is prepared with it: the operator has not vouched for old producers. */
    String UNVOUCHED = "unvouched";

    /** In a standby's: its old producer IDs may be the writer's too. */
    String OLD_PRODUCERS = "old_producers";

    /** In either: the protocol that all of the cluster's nodes speak. From release 0.6.0. */
    String PROTOCOL = "protocol";

    /** In either: the highest band of the covered topics alone, without the coordinators'. From release 0.6.0. */
    String TOPICS_BAND = "topics_band";

    static int number(Steps.Inspection inspection, String detail, int otherwise) {
        String text = inspection.details().get(detail);
        return text == null ? otherwise : Integer.parseInt(text);
    }

    static Steps.Inspection withWord(Steps.Inspection writer, boolean producersRestarted) {
        Map<String, String> details = new TreeMap<>(writer.details());
        details.put(UNVOUCHED, String.valueOf(!producersRestarted));
        return new Steps.Inspection(writer.clusterId(), writer.highestBand(), writer.topics(), details);
    }

    static Refusal oldProducers(String when) {
        return new Refusal(
                "The standby has issued producer IDs that the writer may have issued too, and nothing shows an idle"
                        + " producer. " + when
                        + " restart or stop every producer that has used the standby, and repeat the command"
                        + " with --vouch-producers-restarted. With tiered storage, its brokers are such producers too.");
    }

    static Refusal wouldDiscard(String records) {
        return new Refusal(
                ErrorCode.WOULD_DISCARD,
                "Nothing was changed, since the standby has records that the writer lacks: " + records
                        + ". Link these topics from the cluster that has them, or add --discard-differences to move them to quarantine.");
    }

    /** From the command line: runs every check of an alteration. */
    record PreviewAlter(Operator.AlterLink alter) implements Call<Preview> {}

    /** From the standby's driver to the writer's, which knows what is in use. */
    record PreviewForPeer(Link standby, Operator.AlterLink alter) implements Call<Preview> {}

    /**
     * @param changes each setting that would change, in words
     * @param inUse why applications would suffer from what the link would drop
     * @param discarded see {@link #DISCARDED}; null if there are none
     */
    record Preview(
            List<String> changes,
            List<String> addedTopics,
            List<String> droppedTopics,
            List<String> inUse,
            @Nullable String discarded) {}

    /** To each of the writer's brokers: which of the topics and groups that the new settings drop are in use there. */
    record FindUse(LinkSpec now, LinkSpec next) implements Call<Use> {}

    /** To each broker of either cluster: what is in use on the new following listeners, and outside the link. */
    record FindLockedOut(LinkSpec spec) implements Call<Use> {}

    record Use(List<String> reasons) {}

    /** To a broker of the writer, before the link is deleted: would a group fall to a link that another cluster writes? */
    record CheckHeirs(LinkSpec spec) implements Call<Done> {}

    /** To any broker of a standby, which asks the rest unless it is asked for its own. From release 0.5.1. */
    record FindCommits(String link, boolean own) implements Call<Commits> {}

    /** @param partitions some whose copies may hold a commit marker; none only if none does */
    record Commits(List<String> partitions) {}

    /** To any broker of the other cluster, which so learns the listener that it is reached on. */
    record CheckListeners(LinkSpec spec) implements Call<Done> {}

    /** To the writer's driver: fails unless the standby soon has all that the joining topics hold now. */
    record AwaitJoiningTopics(LinkVersion link) implements Call<Done> {}

    /** To a new writer's driver: fails unless the old writer has at least as much of each joining topic. */
    record CheckOldWritersTopics(LinkVersion link) implements Call<Done> {}
}
