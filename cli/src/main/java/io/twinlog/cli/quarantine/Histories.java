package io.twinlog.cli.quarantine;

import io.twinlog.core.call.Quarantined.Saved;
import io.twinlog.core.report.AbortedTransaction;
import io.twinlog.core.report.Event;
import io.twinlog.core.report.FlipReport;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;

/** What the histories of the clusters that answer say about a quarantined range. */
final class Histories {
    private final List<Holdings> holders = new ArrayList<>();

    void add(Holdings holder) {
        holders.add(holder);
    }

    private Optional<Event> flip(String link, FlipReport.Kind kind, int generation) {
        return holders.stream()
                .flatMap(holder -> holder.flip(link, kind, generation).stream())
                .findFirst();
    }

    /** Empty unless an old writer saved the range at its rejoin. */
    private Optional<Event> failover(Saved saved) {
        return flip(saved.link(), FlipReport.Kind.FAILOVER, saved.generation())
                .filter(event -> saved.transactions() != null);
    }

    /**
     * The producers whose committed transaction began before what was saved of it. A deletion leaves the old writer no trace of
     * that, but the failover's report has where each transaction began that was open at the cut.
     *
     * @param committedFrom see {@link RangeReader#committedFrom}
     */
    List<Long> beheaded(Saved saved, Map<Long, Long> committedFrom) {
        return committedFrom.isEmpty()
                ? List.of()
                : failover(saved).map(Event::report).stream()
                        .flatMap(report -> report.abortedTransactions().stream())
                        .filter(open -> open.partition() == saved.range().partition()
                                && open.topic().equals(saved.range().topic())
                                && open.firstOffset() >= 0
                                && open.firstOffset() < committedFrom.getOrDefault(open.producerId(), -1L))
                        .map(AbortedTransaction::producerId)
                        .toList();
    }

    /** Whether {@link #beheaded} has nothing to go by. */
    boolean lacksFailoverOf(Saved saved) {
        return failover(saved).isEmpty();
    }

    /** A time by which its producers had sent all of it. */
    long sentByMs(Saved saved) {
        return Math.min(saved.timeMs(), failover(saved).map(Event::timeMs).orElse(Long.MAX_VALUE));
    }

    /** Whether the new writer had the range's topic too, and so may have taken retries in it. */
    boolean writerHad(Saved saved) {
        return saved.transactions() == null
                || failover(saved)
                        .map(Event::report)
                        .filter(report -> report.partitions().stream()
                                .anyMatch(
                                        cut -> cut.topic().equals(saved.range().topic())))
                        .isPresent()
                || saved.range().suffixStart() > 0;
    }

    /** Whether what a replay noted as written cannot have been lost again, by a failover or a truncation. */
    boolean noteStands(Saved saved, int writersGeneration) {
        int since = Objects.requireNonNullElse(
                Objects.requireNonNull(saved.replay()).generation(), saved.generation());
        return IntStream.rangeClosed(since + 1, writersGeneration)
                        .allMatch(generation -> flip(saved.link(), FlipReport.Kind.SWITCHOVER, generation)
                                .isPresent())
                && holders.stream()
                        .flatMap(holder -> holder.truncatedAsStandby(saved.link(), RangeReplay.target(saved)))
                        .noneMatch(drop ->
                                drop.generation() >= since && !drop.range().equals(saved.range()));
    }
}
