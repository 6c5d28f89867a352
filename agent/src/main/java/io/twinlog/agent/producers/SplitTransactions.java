package io.twinlog.agent.producers;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.call.Access;
import io.twinlog.agent.point.OpenOffsetLinks;
import io.twinlog.core.Futures;
import io.twinlog.core.call.NoAnswer;
import io.twinlog.core.call.Steps;
import io.twinlog.core.link.Internal;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Order;
import io.twinlog.core.producers.TransactionalId.State;
import io.twinlog.core.sync.Names;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/**
 * Finds the transactions that were open when a link was made or altered, and are now partly in it. Only that part would cross a
 * switchover, and the new writer could take it for the whole.
 */
final class SplitTransactions {
    private record Log(UUID link, int partition) {}

    private record Settings(int generation, int revision) {}

    private final Broker broker;

    /** None can begin under the same settings, so the pause need not look again. */
    private final Map<Log, Settings> clean = new ConcurrentHashMap<>();

    SplitTransactions(Broker broker) {
        this.broker = broker;
        broker.calls()
                .serve(
                        Steps.FindSplitTransactions.class,
                        Access.NODE,
                        (call, caller) -> new Steps.SplitTransactions(open(broker.awaitLink(call.link()))));
    }

    /** For a fenced link, in case a coordinator gave no answer before the pause. */
    void requireNone(Link link) {
        Order order = link.state().order();
        List<String> names = order != null && order.keepsTransactions() ? open(link) : List.of();
        if (!names.isEmpty()) {
            throw new NoAnswer("the open transactions of " + Names.some(names) + " are only partly in the link");
        }
    }

    private List<String> open(Link link) {
        return Shard.led(broker).keySet().stream()
                .flatMap(partition -> open(link, partition).stream())
                .toList();
    }

    private List<String> open(Link link, int partition) {
        Log log = new Log(link.spec().id(), partition);
        Settings now = new Settings(link.generation(), link.state().agreement().revision());
        if (link.spec().coversAll() || now.equals(clean.get(log))) {
            return List.of();
        }
        List<String> names =
                find(
                                broker,
                                link,
                                Shard.loaded(broker, partition),
                                entry -> entry.id().state() == State.OPEN)
                        .stream()
                        .map(Entry::name)
                        .toList();
        if (names.isEmpty()) {
            clean.put(log, now);
        }
        return names;
    }

    /** Blocks. */
    static List<Entry> find(Broker broker, Link link, Shard shard, Predicate<Entry> wanted) {
        if (link.spec().coversAll()) {
            return List.of();
        }
        return Futures.await(Futures.all(shard.entries().stream()
                        .filter(entry -> entry.unfinished() != null && wanted.test(entry))
                        .map(entry -> ifSplit(broker, link, entry))
                        .toList()))
                .stream()
                .flatMap(Optional::stream)
                .toList();
    }

    private static CompletableFuture<Optional<Entry>> ifSplit(Broker broker, Link link, Entry entry) {
        Set<Boolean> inLink = new HashSet<>(Set.of(entry.belongsTo(link, broker.view())));
        entry.partitions().stream()
                .filter(partition -> !Internal.isInternal(partition.topic()))
                .forEach(partition -> inLink.add(link.spec().coversTopic(partition.topic())));
        return OpenOffsetLinks.covered(
                        broker, link, entry.partitions(), entry.id().producerId())
                .thenApply(offsets -> {
                    inLink.addAll(offsets);
                    return inLink.size() > 1 ? Optional.of(entry) : Optional.empty();
                });
    }
}
