package io.twinlog.agent.mirror.copy;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.log.BatchHeaders;
import io.twinlog.agent.log.Leader;
import io.twinlog.agent.log.Logs;
import io.twinlog.agent.log.RemoteTier;
import io.twinlog.agent.mirror.writer.SourceLogs;
import io.twinlog.agent.mirror.writer.SourceLogs.SourceLog;
import io.twinlog.core.link.LinkSpec;
import io.twinlog.core.mirror.BatchId;
import io.twinlog.core.mirror.Bisection;
import io.twinlog.core.mirror.Lineage;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.jspecify.annotations.Nullable;

/**
 * Proves by its records the prefix that epochs say two logs share. A cluster that is restored from a backup issues the same
 * epochs again, for other records.
 */
public final class SharedPrefixes {
    private record Search(int index, SourceLog source, Sources.Route route, UnifiedLog log, Bisection bisection) {}

    private SharedPrefixes() {}

    /**
     * Gives each described log the conflict that its records show. That blocks, for a round trip per halving, only where the
     * last shared batch differs.
     *
     * @param suspect whether either log may come from a backup, so that what cannot be compared counts as different
     */
    static <T> SourceLogs.Described prove(
            Broker broker,
            LinkSpec link,
            Map<T, Sources.Route> routes,
            Function<T, Leader> asker,
            SourceLogs.Described described,
            boolean suspect) {
        List<@Nullable SourceLog> logs = new ArrayList<>(described.logs());
        List<Search> searches = new ArrayList<>();
        int index = 0;
        for (Map.Entry<T, Sources.Route> asked : routes.entrySet()) {
            SourceLog source = logs.get(index);
            UnifiedLog log = asker.apply(asked.getKey()).log();
            Bisection bisection = source == null
                    ? null
                    : contradiction(log, source, asked.getValue().sourceEpoch(), suspect);
            if (source != null && bisection != null) {
                searches.add(new Search(index, source, asked.getValue(), log, bisection));
            }
            index++;
        }
        while (searches.stream().anyMatch(search -> !search.bisection().isDone())) {
            halve(
                    broker,
                    link,
                    searches.stream()
                            .filter(search -> !search.bisection().isDone())
                            .toList());
        }
        searches.forEach(search -> logs.set(search.index(), search.source().withConflict(conflict(search))));
        return described.with(logs);
    }

    /** If the first record that both have differs, nothing vouches for those that the source has deleted before it. */
    private static long conflict(Search search) {
        long first = search.bisection().firstDifference();
        return first <= search.source().log().lineage().start()
                ? Math.min(first, search.log().logStartOffset())
                : first;
    }

    public static @Nullable Bisection contradiction(
            UnifiedLog log, SourceLog source, int sourceEpoch, boolean suspect) {
        Lineage own = Logs.lineage(log);
        long last = own.sharedEnd(source.log().lineage()) - 1;
        BatchId theirs = source.lastShared();
        // Only a restore is worth a wait for the remote store.
        BatchId ours = theirs != null && theirs.holds(last) && (suspect || !RemoteTier.isOnlyRemote(log, last))
                ? BatchHeaders.idAt(log, last)
                : null;
        long start = Math.max(own.start(), source.log().lineage().start());
        if (theirs != null && ours != null) {
            if (!ours.matches(theirs)) {
                return new Bisection(start, ours.baseOffset());
            }
            return ours.showsRecordsOf(theirs) ? null : ifDifferentBelow(log, start, ours.baseOffset());
        }
        if (suspect && last >= own.start()) {
            return unvouched(log, start, last);
        }
        if (!log.config().compact || last < start) {
            return null;
        }
        // Compaction has left nothing to compare there. That is a difference if the source has gone back to an epoch
        // that is here.
        if (last + 1 < own.end() && own.position(own.end()).leaderEpoch() >= sourceEpoch) {
            return new Bisection(start, last);
        }
        return theirs == null ? null : ifDifferentBelow(log, start, last);
    }

    /** Compares the last batch that is left below an offset. */
    private static @Nullable Bisection ifDifferentBelow(UnifiedLog log, long start, long offset) {
        long left = BatchHeaders.lastOffsetBetween(log, start, offset);
        return left < 0 ? null : Bisection.ifDifferentAt(start, left);
    }

    /** After a restore, the last record that is left here differs unless the source shows the same. */
    private static @Nullable Bisection unvouched(UnifiedLog log, long start, long last) {
        long left = BatchHeaders.idAt(log, last) != null
                ? last
                : BatchHeaders.lastOffsetBetween(log, log.logStartOffset(), last);
        return left < 0 ? null : Bisection.unlessSameAt(start, left);
    }

    private static void halve(Broker broker, LinkSpec link, List<Search> open) {
        List<SourceLogs.Probe> probes = open.stream()
                .map(search -> new SourceLogs.Probe(
                        search.route().id(),
                        search.route().sourceEpoch(),
                        search.bisection().probe()))
                .toList();
        Iterator<@Nullable BatchId> theirs = Sources.call(
                        broker, link, open.get(0).route().endpoint(), new SourceLogs.IdentifyBatches(probes))
                .batches()
                .iterator();
        for (Search search : open) {
            Bisection bisection = search.bisection();
            bisection.compare(BatchHeaders.idAt(search.log(), bisection.probe()), theirs.next());
        }
    }
}
