package io.twinlog.core.groups;

import io.twinlog.core.link.Position;
import java.util.ArrayList;
import java.util.List;
import java.util.StringTokenizer;
import org.jspecify.annotations.Nullable;

/**
 * Where a share group stands in one partition.
 *
 * @param runs what it has done with records from its start offset on, in order
 */
public record ShareState(long start, List<Run> runs) {
    /** Of a value's string. A window of 4,000 records fits even if each is a run of its own. */
    private static final int MAX_LENGTH = 32_000;

    /** @param state Kafka's number for it */
    public record Run(long first, long last, byte state, short deliveries) {}

    /** What is left of it once the log is cut at this offset. */
    public ShareState below(long cut) {
        return new ShareState(
                Math.min(start, cut),
                runs.stream()
                        .map(run -> new Run(
                                Math.max(run.first(), start),
                                Math.min(run.last(), cut - 1),
                                run.state(),
                                run.deliveries()))
                        .filter(run -> run.first() <= run.last())
                        .toList());
    }

    /**
     * The note that goes with a start offset. It has that one's time, so whoever sets the start anew voids it.
     *
     * @param generation kept in place of an epoch: that of the topic's link, or -1 if that is the group's own
     */
    public Commit noteBeside(Commit noted, int generation) {
        StringBuilder text = new StringBuilder();
        long next = start;
        for (Run run : runs) {
            long first = Math.max(run.first(), next);
            String word =
                    (first - next) + "," + (run.last() - first) + "," + run.state() + "," + run.deliveries() + " ";
            if (run.last() >= first && text.length() + word.length() <= MAX_LENGTH) {
                text.append(word);
                next = run.last() + 1;
            }
        }
        return new Commit(new Position(start, generation), text.toString(), noted.timestampMs(), -1, noted.topicId());
    }

    public static ShareState of(Commit noted, @Nullable Commit note) {
        List<Run> runs = new ArrayList<>();
        if (note != null && note.offset() == noted.offset() && note.timestampMs() == noted.timestampMs()) {
            long next = noted.offset();
            for (var words = new StringTokenizer(note.metadata(), ", "); words.hasMoreTokens(); ) {
                long first = next + Long.parseLong(words.nextToken());
                long last = first + Long.parseLong(words.nextToken());
                runs.add(new Run(first, last, Byte.parseByte(words.nextToken()), Short.parseShort(words.nextToken())));
                next = last + 1;
            }
        }
        return new ShareState(noted.offset(), runs);
    }
}
