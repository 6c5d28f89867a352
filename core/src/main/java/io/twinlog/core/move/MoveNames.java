package io.twinlog.core.move;

import io.twinlog.core.Call;
import io.twinlog.core.Refusal;
import io.twinlog.core.link.Transfer;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An operator's {@code link split}, {@code move} or {@code merge}, to the writer. It may be repeated.
 *
 * @param from null if there is only one link
 * @param dropInUse whether to go on although transactions or share groups were seen to span the line
 * @param timeoutMs for the open transactions to end and the standby to catch up
 */
public record MoveNames(
        Kind kind,
        @Nullable String from,
        String to,
        List<String> topics,
        List<String> groups,
        List<String> transactionalIds,
        boolean dryRun,
        boolean dropInUse,
        long timeoutMs)
        implements Call<MoveNames.Outcome> {

    public enum Kind {
        /** Makes the second link first. */
        SPLIT,
        MOVE,
        /** Moves everything, and deletes the first link. */
        MERGE
    }

    /**
     * @param waitingFor unless null, a split has made its link, and must be ordered again
     * @param closedMs for how long the names took no writes
     */
    public record Outcome(
            Transfer.Side from,
            Transfer.Side to,
            Findings findings,
            @Nullable String waitingFor,
            long closedMs) {}

    /**
     * The known names that move, and the applications that use both links afterwards. For each of those, its names by link.
     *
     * @param spanningGroups these go on
     */
    public record Findings(
            List<String> topics,
            List<String> groups,
            List<String> transactionalIds,
            Map<String, Map<String, List<String>>> spanningTransactions,
            Map<String, Map<String, List<String>>> spanningShareGroups,
            Map<String, Map<String, List<String>>> spanningGroups) {}

    /** Opens the names in their first link, on the operator's word that a standby which has not answered is dead. */
    public record GiveUpMove() implements Call<Transfer> {}

    /** @param since has no full stop */
    public static Refusal refusal(String from, String to, String since) {
        return new Refusal(whyNot(from, to, since));
    }

    public static String whyNot(String from, String to, String since) {
        return "No name moves from link '" + from + "' to link '" + to + "', since " + since + ".";
    }
}
