package io.twinlog.core.point;

import io.twinlog.core.Call;
import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Network;
import io.twinlog.core.link.LinkVersion;
import io.twinlog.core.link.Mark;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Shadow;
import io.twinlog.core.point.PointCalls.HoldCommits;
import io.twinlog.core.point.PointCalls.Led;
import io.twinlog.core.point.PointCalls.ListInputs;
import io.twinlog.core.point.PointCalls.LogEnds;
import io.twinlog.core.point.PointCalls.NoteMarks;
import io.twinlog.core.point.PointCalls.ReleaseCommits;
import io.twinlog.core.point.PointCalls.Released;
import io.twinlog.core.point.PointCalls.SurveyCommits;
import io.twinlog.core.point.PointCalls.TakePoint;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Takes one recovery point on the writer.
 *
 * <ol>
 *   <li>Leaders mark the optional partitions. That needs no hold: if a commit wrote one, it is marked again below.
 *   <li>Coordinators are surveyed. If no commit has completed, the last point still stands, and nobody is
 *       held. Nor is anybody if a coordinator is silent.
 *   <li>Coordinators hold new commit markers and wait for those in flight, but name the ones that are stuck.
 *   <li>Leaders mark the partitions that commits wrote.
 *   <li>Coordinators let go, and confirm that their hold was unbroken.
 *   <li>The controller confirms that nobody who answered had been deposed.
 * </ol>
 */
public final class Round {
    private static final Duration CALL_LIMIT = Duration.ofSeconds(3);
    private static final Duration OPTIONAL_LIMIT = Duration.ofMillis(750);
    private static final Duration REACH_LIMIT = Duration.ofSeconds(1);

    /** The writer's cluster, as its driver sees it. */
    public interface Writer {
        Network network();

        long nanos();

        Layout layout();

        /** A layout that reflects all that the controller had decided when this was called. */
        CompletableFuture<Layout> confirmedLayout();
    }

    private final Writer writer;
    private final LinkVersion link;
    private final UUID id;
    private final Layout layout;
    private final Map<PartitionId, Mark> since;
    private final boolean last;
    private final Findings found;
    private final Stages stages;
    /** Brokers that did not answer before the hold, and are not waited for during it. */
    private final Set<Integer> silent = ConcurrentHashMap.newKeySet();

    private long heldNanos;

    private Round(Writer writer, LinkVersion link, UUID id, @Nullable Marks since, boolean last) {
        this.writer = writer;
        this.link = link;
        this.id = id;
        this.layout = writer.layout();
        this.since = since == null ? Map.of() : since.byPartition();
        this.found = new Findings(since == null);
        this.last = last;
        this.stages = new Stages(writer::nanos);
    }

    /** Fails with {@link NoAnswer}, naming the cause, if the round has to be dropped. */
    public static CompletableFuture<PointDelta> take(Writer writer, LinkVersion link, UUID id, TakePoint ask) {
        Round round = new Round(writer, link, id, ask.since(), false);

        return round.stages
                .time("sweep", round.noteOptional(ask.sweep() ? round.layout.all() : ask.also()))
                .thenCompose(noted -> round.stages.time("survey", round.survey()))
                .thenCompose(surveyed -> round.complete(ask));
    }

    /** Only the survey. */
    public static CompletableFuture<LogEnds> logEnds(Writer writer, LinkVersion link, UUID id) {
        Round round = new Round(writer, link, id, null, false);
        return round.survey().thenApply(done -> new LogEnds(new Marks(round.found.required), round.found.inFlightMs));
    }

    /** A whole point at the end of every log. Markers then wait until the link changes. */
    public static CompletableFuture<Marks> takeFinal(Writer writer, LinkVersion link, UUID id) {
        Round round = new Round(writer, link, id, null, true);
        return round.whileHolding(writer::confirmedLayout).thenApply(now -> {
            round.requireVital(now);
            return new Marks(round.found.required);
        });
    }

    private CompletableFuture<PointDelta> complete(TakePoint ask) {
        boolean quiet = found.isQuiet(layout);
        boolean unchanged = !found.hasStuck()
                && found.optional.isEmpty()
                && since.entrySet().containsAll(found.required.entrySet());
        if (quiet && unchanged && ask.also().isEmpty()) {
            // No point moves, so an idle link costs the controller nothing.
            return CompletableFuture.completedFuture(PointDelta.IDLE);
        }
        CompletableFuture<Optional<Layout>> checked =
                quiet ? check() : stages.time("reach", reachLeaders()).thenCompose(up -> whileHolding(this::check));
        return stages.time("confirm", checked)
                .thenCompose(now -> now.isPresent()
                        ? CompletableFuture.completedFuture(confirm(now.get(), ask.also()))
                        : take(
                                writer,
                                link,
                                id,
                                new TakePoint(ask.link(), ask.linkId(), ask.generation(), null, ask.also(), false)));
    }

    /** The confirmed layout; empty if the inputs cannot be told, and the point has to be whole. */
    private CompletableFuture<Optional<Layout>> check() {
        return listInputs()
                .thenCompose(known -> noteInputs().thenApply(noted -> known))
                .thenCombine(
                        writer.confirmedLayout(),
                        (known, now) -> Optional.of(now).filter(any -> known));
    }

    private CompletableFuture<Void> noteOptional(Collection<PartitionId> partitions) {
        return note(
                partitions.stream()
                        .filter(partition -> !found.isWhole() && !Layout.isLog(partition, Shadow.TRANSACTIONS))
                        .toList(),
                Map.of(),
                OPTIONAL_LIMIT,
                found.optional);
    }

    private CompletableFuture<Void> survey() {
        return ask(coordinators(since), logs -> new SurveyCommits(link, logs), CALL_LIMIT)
                .thenAccept(found::addCommits);
    }

    /** A leader that has died would otherwise cost every round a long hold, until the controller noticed. */
    private CompletableFuture<?> reachLeaders() {
        Collection<PartitionId> partitions = toNote(layout);
        Map<Integer, List<Led>> leaders = byLeader(
                partitions.stream()
                        .filter(partition -> isVital(partition) || isLed(partition))
                        .toList(),
                partition -> null);
        Set<Integer> coordinators = coordinators(since).keySet();
        List<CompletableFuture<?>> calls = new ArrayList<>();
        leaders.forEach((broker, mine) -> {
            if (!coordinators.contains(broker)) {
                calls.add(call(broker, new NoteMarks(link, List.of(), false), REACH_LIMIT)
                        .exceptionally(failure -> {
                            if (mine.stream().map(Led::partition).anyMatch(this::isVital)) {
                                throw new NoAnswer("broker " + broker + " of the writer does not answer");
                            }
                            silent.add(broker);
                            return Marks.NONE;
                        }));
            }
        });
        return CompletableFuture.allOf(calls.toArray(CompletableFuture[]::new));
    }

    /** Marks under a hold. What comes next needs only the marks, so it runs beside the release. */
    private <T> CompletableFuture<T> whileHolding(Supplier<CompletableFuture<T>> next) {
        long start = writer.nanos();
        CompletableFuture<Void> noted = holdAndNote();
        return noted.handle((value, failure) -> value).thenCompose(ended -> {
            heldNanos = writer.nanos() - start;
            CompletableFuture<List<Released>> released =
                    ask(coordinators(since), logs -> new ReleaseCommits(id), CALL_LIMIT);
            return noted.thenCompose(value -> next.get()).thenCombine(released, (result, releases) -> {
                if (!releases.stream().allMatch(Released::unbroken)) {
                    throw new NoAnswer("a round took longer than commits may be held");
                }
                return result;
            });
        });
    }

    private CompletableFuture<Void> holdAndNote() {
        Duration patience = last ? Patience.FOR_STRAGGLERS : found.patience();
        Duration limit = Patience.holdLimit(patience);
        return done().thenCompose(begun -> ask(
                        coordinators(found.required),
                        logs -> new HoldCommits(link, id, logs, patience.toMillis(), last),
                        limit))
                .thenAccept(found::addCommits)
                .thenRun(() -> stages.ended("land"))
                .thenCompose(held -> stages.time("mark", note(toNote(layout), Map.of(), limit, found.required)));
    }

    /** Leaves out the partitions whose leaders do not answer. */
    private CompletableFuture<Void> note(
            Collection<PartitionId> partitions,
            Map<PartitionId, Mark> noFurther,
            Duration limit,
            Map<PartitionId, Mark> into) {
        List<CompletableFuture<Marks>> calls = new ArrayList<>();
        byLeader(partitions.stream().filter(this::isLed).toList(), noFurther::get)
                .forEach((broker, mine) -> calls.add(
                        call(broker, new NoteMarks(link, mine, last), limit).exceptionally(failure -> Marks.NONE)));
        return Futures.all(calls).thenAccept(all -> all.forEach(marks -> into.putAll(marks.byPartition())));
    }

    /** Each stretch of an offsets log is read when its mark moves. False if one was too long for that. */
    private CompletableFuture<Boolean> listInputs() {
        List<PartitionId> moved = layout.logs(Shadow.OFFSETS).stream()
                .filter(log -> !found.isWhole() && (found.required.containsKey(log) || found.optional.containsKey(log)))
                .toList();
        return ask(
                        byLeader(moved, log -> since.getOrDefault(log, Mark.START)),
                        logs -> new ListInputs(link, logs),
                        CALL_LIMIT)
                .thenApply(found::addInputs);
    }

    /** Asks the leaders for the epochs of what was read, which consumers need not commit. */
    private CompletableFuture<Void> noteInputs() {
        Map<PartitionId, Mark> ends = found.inputEnds(layout);
        return note(ends.keySet(), ends, OPTIONAL_LIMIT, found.read);
    }

    /** Judged by the confirmed layout, so that a topic that was created or replaced meanwhile counts too. Returns all that had to be marked. */
    private Set<PartitionId> requireVital(Layout now) {
        found.required.keySet().removeIf(partition -> !sameLeader(now, partition));
        found.read.keySet().removeIf(partition -> !sameLeader(now, partition));
        Set<PartitionId> needed = new HashSet<>(toNote(now));
        needed.addAll(now.logs(Shadow.TRANSACTIONS));
        for (PartitionId partition : needed) {
            if (isVital(partition) && !found.required.containsKey(partition)) {
                throw new NoAnswer(
                        now.describe(partition) + " has no steady leader on the writer, or is short of replicas");
            }
        }
        return needed;
    }

    private PointDelta confirm(Layout now, Set<PartitionId> asked) {
        Set<PartitionId> needed = requireVital(now);
        found.optional.keySet().removeIf(partition -> needed.contains(partition) || !sameLeader(now, partition));
        Set<PartitionId> gone = asked.stream()
                .flatMap(partition -> Stream.of(partition, new PartitionId(partition.topic(), 0)))
                .filter(partition -> now.leader(partition) == null)
                .collect(Collectors.toSet());
        return found.delta(now, gone, TimeUnit.NANOSECONDS.toMillis(heldNanos), stages.millis(), epochs());
    }

    /** As they were before any coordinator was asked. */
    private Marks epochs() {
        Map<PartitionId, Mark> epochs = new HashMap<>();
        List.of(found.required, found.optional)
                .forEach(marks -> marks.forEach((partition, mark) -> {
                    int epoch = Objects.requireNonNull(layout.leader(partition)).leaderEpoch();
                    if (epoch != mark.leaderEpoch()) {
                        epochs.put(partition, new Mark(0, epoch, 0));
                    }
                }));
        return new Marks(epochs);
    }

    /** Whether the round is worth nothing without this mark. Without another, only the commits that wrote it wait. */
    private boolean isVital(PartitionId partition) {
        return last || Layout.isLog(partition);
    }

    /** The transaction logs are left out, since their coordinators mark them. The final point marks their end. */
    private Collection<PartitionId> toNote(Layout in) {
        return found.isWhole()
                ? in.all().stream()
                        .filter(partition -> last || !Layout.isLog(partition, Shadow.TRANSACTIONS))
                        .toList()
                : found.written(in);
    }

    private Map<Integer, List<Led>> coordinators(Map<PartitionId, Mark> from) {
        return byLeader(
                layout.logs(Shadow.TRANSACTIONS), log -> found.isWhole() ? null : from.getOrDefault(log, Mark.START));
    }

    private Map<Integer, List<Led>> byLeader(List<PartitionId> partitions, Function<PartitionId, @Nullable Mark> from) {
        Map<Integer, List<Led>> brokers = new TreeMap<>();
        for (PartitionId partition : partitions) {
            Layout.Leader leader = layout.leader(partition);
            if (leader == null || leader.broker() < 0) {
                throw new NoAnswer(layout.describe(partition) + " has no leader on the writer");
            }
            brokers.computeIfAbsent(leader.broker(), broker -> new ArrayList<>())
                    .add(new Led(partition, leader.leaderEpoch(), from.apply(partition)));
        }
        return brokers;
    }

    private boolean isLed(PartitionId partition) {
        Layout.Leader leader = layout.leader(partition);
        return leader != null && leader.broker() >= 0 && !silent.contains(leader.broker());
    }

    private boolean sameLeader(Layout now, PartitionId partition) {
        return Objects.equals(layout.leader(partition), now.leader(partition));
    }

    private <R> CompletableFuture<List<R>> ask(
            Map<Integer, List<Led>> brokers, Function<List<Led>, Call<R>> call, Duration limit) {
        List<CompletableFuture<R>> calls = new ArrayList<>();
        brokers.forEach((broker, partitions) -> calls.add(call(broker, call.apply(partitions), limit)));
        return Futures.all(calls);
    }

    private <R> CompletableFuture<R> call(int broker, Call<R> call, Duration limit) {
        return writer.network().call(new Address.Broker(broker), call, limit);
    }

    private static CompletableFuture<Void> done() {
        return CompletableFuture.completedFuture(null);
    }
}
