package io.twinlog.cli.quarantine;

import io.twinlog.cli.quarantine.RangeReplay.Fate;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The writer's records that hold the same as a lost one, and may be its producer's retry. Each stands for one at most. */
final class Lookalikes {
    private static final long NO_TIME = Long.MIN_VALUE;

    private final Map<Source, LongSummaryStatistics> lostSequences = new HashMap<>();
    private final LongSummaryStatistics lostTimes = new LongSummaryStatistics();
    private final Set<Retry> retries = new HashSet<>();
    private final Map<Look, Map<Source, Integer>> others = new HashMap<>();

    /** Those with a lost record whose timestamp tells its moment. One in whole seconds may be a booking day, which many share. */
    private final Set<Source> precise = new HashSet<>();

    private boolean appendTime;

    /**
     * Who wrote a record.
     *
     * @param producerId -1 if sequence numbers tell nothing, as in a transaction, which its application may repeat
     * @param copyOf for a replay's copy, the leader epoch of its original; otherwise -1
     */
    record Source(long producerId, int producerEpoch, int copyOf) {
        private static final Source UNKNOWN = new Source(-1, -1, -1);

        static Source of(LostRecord record) {
            return record.producerId() == null || record.transaction() != null
                    ? UNKNOWN
                    : new Source(record.producerId(), record.producerEpoch(), -1);
        }

        /** A retry can be lost in its turn and be replayed, but not under the leader that lost the first attempt. */
        private boolean mayRepeat(Source lost, Name name) {
            return copyOf >= 0 ? copyOf != name.leaderEpoch() : producerId < 0 || !equals(lost);
        }
    }

    /** One of the writer's records. */
    record Seen(long content, long timestamp, boolean appendTime, Source source, int sequence) {
        static Seen of(LostRecord record, long content, @Nullable Name carried) {
            return new Seen(
                    content,
                    record.timestamp(),
                    record.appendTime(),
                    carried == null ? Source.of(record) : new Source(-1, -1, carried.leaderEpoch()),
                    record.sequence());
        }
    }

    private record Retry(Source source, int sequence, long content) {}

    private record Look(long content, long timestamp) {}

    void expect(LostRecord lost) {
        Source source = Source.of(lost);
        if (source.producerId() >= 0) {
            lostSequences
                    .computeIfAbsent(source, first -> new LongSummaryStatistics())
                    .accept(lost.sequence());
        }
        if (lost.timestamp() > 0 && lost.timestamp() % 1000 != 0) {
            precise.add(source);
        }
        lostTimes.accept(lost.timestamp());
        appendTime |= lost.appendTime();
    }

    /** @param decided false while its transaction is open */
    void add(Seen seen, boolean decided) {
        if (isWithin(lostSequences.get(seen.source()), seen.sequence())) {
            retries.add(new Retry(seen.source(), seen.sequence(), seen.content()));
            return;
        }
        boolean timed = !seen.appendTime() && !appendTime;
        if (!timed || isWithin(lostTimes, seen.timestamp())) {
            others.computeIfAbsent(
                            new Look(seen.content(), timed && decided ? seen.timestamp() : NO_TIME),
                            first -> new HashMap<>(2))
                    .merge(seen.source(), 1, Integer::sum);
        }
    }

    private static boolean isWithin(@Nullable LongSummaryStatistics span, long value) {
        return span != null && span.getMin() <= value && value <= span.getMax();
    }

    /** Within one epoch of a producer the sequence decides, and otherwise its own timestamp. Nothing else can. */
    Fate take(Name name, long timestamp, Source source, int sequence) {
        if (retries.contains(new Retry(source, sequence, name.content()))) {
            return Fate.RESENT;
        }
        if (take(new Look(name.content(), timestamp), source, name)) {
            return precise.contains(source) ? Fate.RESENT : Fate.DOUBTFUL;
        }
        return take(new Look(name.content(), NO_TIME), source, name) ? Fate.DOUBTFUL : Fate.GONE;
    }

    private boolean take(Look look, Source lost, Name name) {
        Map<Source, Integer> left = others.getOrDefault(look, Map.of());
        Optional<Source> source =
                left.keySet().stream().filter(one -> one.mayRepeat(lost, name)).findFirst();
        source.ifPresent(one -> left.computeIfPresent(one, (same, count) -> count > 1 ? count - 1 : null));
        return source.isPresent();
    }
}
