package io.twinlog.cli.quarantine;

import io.twinlog.cli.Output;
import io.twinlog.cli.Remote;
import io.twinlog.core.call.Operator;
import io.twinlog.core.call.Quarantined;
import io.twinlog.core.call.Quarantined.Saved;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Order;
import io.twinlog.core.link.Phase;
import io.twinlog.core.report.Event;
import io.twinlog.core.report.FlipReport;
import io.twinlog.core.report.Suffix;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** One cluster's quarantine, with what is noted beside it. Each part is asked for once, when it is first needed. */
final class Holdings {
    final Remote cluster;
    private final @Nullable String link;
    private final boolean partial;
    private @Nullable List<Saved> ranges;
    private Quarantined.@Nullable AllReads notes;
    private @Nullable List<Event> events;
    private @Nullable Pieces pieces;
    private final Map<List<Object>, Quarantined.Producer> producers = new HashMap<>();
    private final Map<List<Object>, Map<Long, Integer>> lastCommitted = new HashMap<>();
    private final Map<List<Object>, OldLogs> oldLogs = new HashMap<>();
    private final Map<List<Object>, Set<Suffix>> cutOff = new HashMap<>();
    private @Nullable Map<Long, String> names;
    private @Nullable Map<List<Object>, Set<Truncation>> truncations;

    /** @param link null for every link */
    Holdings(Remote cluster, @Nullable String link) {
        this(cluster, link, false);
    }

    /** @param partial whether it has the {@link Saved#partial} ranges too */
    Holdings(Remote cluster, @Nullable String link, boolean partial) {
        this.cluster = cluster;
        this.link = link;
        this.partial = partial;
    }

    synchronized List<Saved> ranges() {
        if (ranges == null) {
            ranges = cluster.ask(new Quarantined.ListQuarantine(link, partial)).ranges().stream()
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
                && cutOff.computeIfAbsent(
                                List.of(saved.link(), next),
                                first -> flip(saved.link(), FlipReport.Kind.FAILOVER, next)
                                        .map(failover -> new HashSet<>(failover.ranges()))
                                        .orElseGet(HashSet::new))
                        .contains(saved.range());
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

    record Truncation(int generation, Suffix range) {}

    /** What this cluster dropped because the writer had lost it, by an unclean election or a restore. */
    synchronized Stream<Truncation> truncatedAsStandby(String name, TopicPartition partition) {
        if (truncations == null) {
            Map<List<Object>, Set<Truncation>> found = new HashMap<>();
            for (String kind : List.of("truncation", "rejoin")) {
                for (Event event :
                        events().stream().filter(one -> one.kind().equals(kind)).toList()) {
                    for (Suffix range : event.ranges()) {
                        Set<Truncation> drops = found.computeIfAbsent(
                                List.of(event.link(), range.topic(), range.partition()), first -> new HashSet<>());
                        Truncation drop = new Truncation(event.generation(), range);
                        if (event.report() == null) {
                            drops.add(drop);
                        } else {
                            drops.remove(drop);
                        }
                    }
                }
            }
            truncations = found;
        }
        return truncations
                .getOrDefault(List.<Object>of(name, partition.topic(), partition.partition()), Set.of())
                .stream();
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
            ranges().stream()
                    .flatMap(saved -> Stream.ofNullable(saved.abortedHere()))
                    .forEach(found::putAll);
            names = found;
        }
        return names;
    }

    synchronized OldLogs oldLogs(String name, int generation) {
        return oldLogs.computeIfAbsent(
                List.of(name, generation), first -> new OldLogs(name, generation, events(), notes()));
    }

    /** Where the new writer's records begin, at the latest. A tail lies beyond its partition's suffix, if that has one. */
    long cutOf(Saved saved) {
        Stream<Suffix> suffixes = Quarantined.Transactions.OF_A_TAIL.equals(saved.transactions())
                ? flip(saved.link(), FlipReport.Kind.REJOIN, saved.generation()).stream()
                        .flatMap(rejoin -> rejoin.ranges().stream())
                        .filter(range -> range.topic().equals(saved.range().topic())
                                && range.partition() == saved.range().partition())
                : Stream.empty();
        return suffixes.mapToLong(Suffix::suffixStart)
                .reduce(oldLogs(saved.link(), saved.generation()).cutOf(saved.range()), Math::min);
    }

    /** What a rejoin noted of a producer, also under the ID that it had before. */
    synchronized Quarantined.@Nullable Producer producer(String name, int generation, long id) {
        if (producers.isEmpty()) {
            notes().producers()
                    .forEach(note -> note.producers().forEach(one -> {
                        producers.put(List.of(note.link(), note.generation(), one.id()), one);
                        producers.putIfAbsent(List.of(note.link(), note.generation(), one.previousId()), one);
                    }));
        }
        return producers.get(List.<Object>of(name, generation, id));
    }

    /** By producer ID, how many later ones its transactional ID had when a rejoin noted them. */
    Map<Long, Integer> successors(String name, int generation) {
        Map<Long, Integer> successors = new HashMap<>();
        notedProducers(name, generation).forEach(note -> {
            Map<String, Integer> later = new HashMap<>();
            for (int i = note.producers().size() - 1; i >= 0; i--) {
                Quarantined.Producer one = note.producers().get(i);
                successors.put(one.id(), later.merge(one.transactionalId(), 1, Integer::sum) - 1);
            }
        });
        return successors;
    }

    /** Whether this old writer's coordinators no longer knew how a producer's last transaction had ended. */
    boolean forgot(String name, int generation, long id) {
        Quarantined.Producer known = producer(name, generation, id);
        return known == null ? notedProducers(name, generation).findAny().isPresent() : known.id() != id;
    }

    private synchronized Pieces pieces() {
        if (pieces == null) {
            pieces = new Pieces(cluster);
        }
        return pieces;
    }

    RangeReader reader(Saved saved) {
        return RangeReader.of(
                pieces(), saved, names(), lastCommitted(saved.link(), saved.generation()), isUnacknowledged(saved));
    }

    /** What a standby drops later in the same generation was acknowledged by the new writer. */
    boolean isUnacknowledged(Saved saved) {
        return saved.transactions() != null
                && oldLogs(saved.link(), saved.generation()).unacknowledged();
    }

    private Stream<Quarantined.Producers> notedProducers(String name, int generation) {
        return oldLogs(name, generation).coordinators().stream();
    }

    private synchronized Map<Long, Integer> lastCommitted(String name, int generation) {
        return lastCommitted.computeIfAbsent(
                List.of(name, generation),
                first -> !oldLogs(name, generation).hasAllMarkers()
                        ? Map.of()
                        : notedProducers(name, generation)
                                .flatMap(note -> note.producers().stream())
                                .filter(Quarantined.Producer::committedUnnumbered)
                                .collect(Collectors.toMap(
                                        Quarantined.Producer::id, Quarantined.Producer::epoch, Math::max)));
    }

    void each(List<Saved> some, Output output, Consumer<RangeReader> action) {
        Progress progress = new Progress(output, some.size());
        Ahead.each(some, this::reader, action.andThen(done -> progress.add(1)));
    }

    /** The same, but a record that several of them hold is read only once. */
    void eachOnce(List<Saved> some, Output output, Consumer<RangeReader> action) {
        Overlaps overlaps = new Overlaps(some);
        each(some, output, range -> action.accept(range.without(overlaps)));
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
