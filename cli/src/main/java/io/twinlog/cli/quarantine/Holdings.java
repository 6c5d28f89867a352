package io.twinlog.cli.quarantine;

import io.twinlog.cli.Output;
import io.twinlog.cli.Remote;
import io.twinlog.cli.Text;
import io.twinlog.core.call.Operator;
import io.twinlog.core.call.Quarantined;
import io.twinlog.core.call.Quarantined.Saved;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Order;
import io.twinlog.core.link.Phase;
import io.twinlog.core.report.Event;
import io.twinlog.core.report.FlipReport;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** One cluster's quarantine, with what is noted beside it. Each part is asked for once, when it is first needed. */
final class Holdings {
    final Remote cluster;
    private final @Nullable String link;
    private @Nullable List<Saved> ranges;
    private Quarantined.@Nullable AllReads notes;
    private @Nullable List<Event> events;
    private @Nullable Pieces pieces;
    private final Map<List<Object>, Quarantined.Producer> producers = new HashMap<>();
    private @Nullable Map<Long, String> names;

    /** @param link null for every link */
    Holdings(Remote cluster, @Nullable String link) {
        this.cluster = cluster;
        this.link = link;
    }

    synchronized List<Saved> ranges() {
        if (ranges == null) {
            ranges = cluster.ask(new Quarantined.ListQuarantine(link)).ranges().stream()
                    .map(this::refiled)
                    .sorted(Comparator.comparingInt(Saved::generation)
                            .thenComparing(saved -> saved.range().topic())
                            .thenComparingInt(saved -> saved.range().partition())
                            .thenComparingLong(saved -> saved.range().suffixStart()))
                    .toList();
        }
        return ranges;
    }

    /** Release 0.3.0 filed what a failover cut off under the generation before. */
    private Saved refiled(Saved saved) {
        int next = saved.generation() + 1;
        boolean cut = saved.transactions() == null
                && flip(saved.link(), FlipReport.Kind.FAILOVER, next)
                        .filter(failover -> failover.ranges().contains(saved.range()))
                        .isPresent();
        return cut ? saved.filedUnder(saved.link(), next) : saved;
    }

    synchronized Quarantined.AllReads notes() {
        if (notes == null) {
            notes = cluster.ask(new Quarantined.ListReads());
        }
        return notes;
    }

    synchronized List<Event> events() {
        if (events == null) {
            events = cluster.ask(new Operator.ReadHistory(link)).events();
        }
        return events;
    }

    Optional<Event> flip(String name, FlipReport.Kind kind, int generation) {
        return events().stream()
                .filter(event -> event.link().equals(name) && event.generation() == generation)
                .filter(event -> event.report() != null && event.report().kind() == kind)
                .findFirst();
    }

    /** A producer ID is issued once, so a name from any rejoin holds. */
    synchronized Map<Long, String> names() {
        if (names == null) {
            Map<Long, String> found = new HashMap<>();
            notes().producers().stream()
                    .flatMap(note -> note.producers().stream())
                    .forEach(producer -> {
                        found.put(producer.id(), producer.transactionalId());
                        found.put(producer.previousId(), producer.transactionalId());
                    });
            names = found;
        }
        return names;
    }

    /** The partitions in which this old writer came back with less than had crossed, as after a power failure. */
    Set<String> unsynced(String name, int generation) {
        return events().stream()
                .filter(event -> event.kind().equals("unsynced")
                        && event.link().equals(name)
                        && event.generation() == generation)
                .flatMap(event -> event.ranges().stream())
                .map(range -> range.topic() + "-" + range.partition())
                .collect(Collectors.toCollection(TreeSet::new));
    }

    /** Why records may be gone that no quarantine holds, if so. */
    Optional<String> lostTails(String name, int generation) {
        Set<String> partitions = unsynced(name, generation);
        return partitions.isEmpty()
                ? Optional.empty()
                : Optional.of(
                        ("the old writer lost the end of its logs, as in a power failure (seen in %s, such as %s),"
                                        + " so records are gone that neither cluster can list; only their producers know them")
                                .formatted(
                                        Text.count(partitions.size(), "partition"),
                                        partitions.iterator().next()));
    }

    /** What a rejoin noted of a producer, also under the ID that it had before. */
    synchronized Quarantined.@Nullable Producer producer(String name, int generation, long id) {
        if (producers.isEmpty()) {
            notes().producers()
                    .forEach(note -> note.producers()
                            .forEach(one -> LongStream.of(one.previousId(), one.id())
                                    .forEach(either ->
                                            producers.put(List.of(note.link(), note.generation(), either), one))));
        }
        return producers.get(List.<Object>of(name, generation, id));
    }

    private synchronized Pieces pieces() {
        if (pieces == null) {
            pieces = new Pieces(cluster);
        }
        return pieces;
    }

    RangeReader reader(Saved saved) {
        return RangeReader.of(pieces(), saved, names());
    }

    void each(List<Saved> some, Output output, Consumer<RangeReader> action) {
        Progress progress = new Progress(output, some.size());
        Ahead.each(some, this::reader, action.andThen(done -> progress.add(1)));
    }

    /** Refuses a link that this cluster neither has nor remembers. */
    List<Link> links() {
        List<Link> links = cluster.ask(new Operator.ListLinks()).links();
        List<Link> chosen = links.stream()
                .filter(one -> link == null || one.name().equals(link))
                .toList();
        if (link != null && chosen.isEmpty() && ranges().isEmpty() && events().isEmpty()) {
            return List.of(cluster.ask(new Operator.DescribeLink(link)).link());
        }
        return chosen;
    }

    /** Why this cluster has yet to save what it lost, if so. */
    Optional<String> unsaved(Link one) {
        Order order = one.state().order();
        if (one.phase() == Phase.DEPOSED) {
            return Optional.of(
                    "the old writer of link '%s' saves what it lost when it rejoins; run 'twinlog rejoin' against it"
                            .formatted(one.name()));
        }
        return order != null && order.kind() != FlipReport.Kind.SWITCHOVER
                ? Optional.of("a %s of link '%s' is under way; wait for its end"
                        .formatted(order.kind().name().toLowerCase(Locale.ROOT), one.name()))
                : Optional.empty();
    }

    /** Whether this cluster took a link by a failover, and the old writer has not followed it since. */
    boolean awaitsOldWriter(Link one) {
        return one.state().inOffice()
                && one.state().arming().grantsItself()
                && flip(one.name(), FlipReport.Kind.FAILOVER, one.generation()).isPresent();
    }

    /** A writer without a lease may have been replaced without hearing of it. */
    boolean mayBeDeposed(Link one) {
        return one.state().inOffice()
                && cluster.ask(new Operator.Status(one.name())).problems().stream()
                        .anyMatch(problem -> problem.code().equals("no-lease"));
    }
}
