package io.twinlog.agent.mirror;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.mirror.SourceLogs.SourceLog;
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
final class SharedPrefixes {
    private record Search(int index, SourceLog source, Sources.Route route, UnifiedLog log, Bisection bisection) {}

    private SharedPrefixes() {}

    /**
     * Gives each described log the conflict that its records show. That blocks, for a round trip per halving, only where the
     * last shared batch differs.
     */
    static <T> SourceLogs.Described prove(
            Broker broker,
            LinkSpec link,
            Map<T, Sources.Route> routes,
            Function<T, Leader> asker,
            SourceLogs.Described described) {
        List<@Nullable SourceLog> logs = new ArrayList<>(described.logs());
        List<Search> searches = new ArrayList<>();
        int index = 0;
        for (Map.Entry<T, Sources.Route> asked : routes.entrySet()) {
            SourceLog source = logs.get(index);
            UnifiedLog log = asker.apply(asked.getKey()).log();
            Bisection bisection = source == null
                    ? null
                    : contradiction(log, source, asked.getValue().sourceEpoch());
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
        searches.forEach(search -> logs.set(
                search.index(), search.source().withConflict(search.bisection().firstDifference())));
        return new SourceLogs.Described(described.state(), logs, described.stamp());
    }

    private static @Nullable Bisection contradiction(UnifiedLog log, SourceLog source, int sourceEpoch) {
        Lineage own = Logs.lineage(log);
        long last = own.sharedEnd(source.log().lineage()) - 1;
        BatchId theirs = source.lastShared();
        BatchId ours = theirs != null && theirs.holds(last) ? BatchHeaders.idAt(log, last) : null;
        long start = Math.max(own.start(), source.log().lineage().start());
        if (theirs != null && ours != null) {
            return ours.matches(theirs) ? null : new Bisection(start, ours.baseOffset());
        }
        if (!log.config().compact || last < start) {
            return null;
        }
        // Compaction has left nothing to compare there. That is a difference if the source has gone back to an epoch
        // that is here.
        if (last + 1 < own.end() && own.position(own.end()).leaderEpoch() >= sourceEpoch) {
            return new Bisection(start, last);
        }
        long left = theirs == null ? -1 : BatchHeaders.lastOffsetBetween(log, start, last);
        return left < 0 ? null : Bisection.ifDifferentAt(start, left);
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
