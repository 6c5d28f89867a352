package io.twinlog.core.point;

import io.twinlog.core.Futures;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Call;
import io.twinlog.core.call.Network;
import io.twinlog.core.call.NoAnswer;
import io.twinlog.core.link.LinkVersion;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Position;
import io.twinlog.core.link.Positions;
import io.twinlog.core.link.Shadow;
import io.twinlog.core.point.PointCalls.Commits;
import io.twinlog.core.point.PointCalls.HoldCommits;
import io.twinlog.core.point.PointCalls.Inputs;
import io.twinlog.core.point.PointCalls.Led;
import io.twinlog.core.point.PointCalls.ListInputs;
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
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Takes one recovery point on the writer.
 *
 * <ol>
 *   <li>Leaders mark the optional partitions. That needs no hold: if a commit wrote one, it is marked again below.
 *   <li>Coordinators are surveyed. If no commit has completed, the last point still stands. If one is stuck, or a
 *       broker is silent, the round ends here and has held nobody.
 *   <li>Coordinators hold new commit markers and wait for those in flight.
 *   <li>Leaders mark the partitions that commits wrote.
 *   <li>Coordinators let go, and confirm that their hold was unbroken.
 *   <li>The controller confirms that nobody who answered had been deposed.
 * </ol>
 */
public final class Round {
    /** Commits wait no longer than this, whatever becomes of the driver. */
    public static final Duration HOLD_LIMIT = Duration.ofSeconds(1);

    /** The final point's hold stops nobody, since the writer is fenced. */
    public static final Duration FINAL_HOLD_LIMIT = Duration.ofSeconds(10);

    private static final Duration CALL_LIMIT = Duration.ofSeconds(3);
    private static final Duration OPTIONAL_LIMIT = Duration.ofMillis(250);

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
    private final Map<String, Set<Integer>> written = new HashMap<>();
    private final Map<PartitionId, Mark> required = new HashMap<>();
    private final Map<PartitionId, Mark> optional = new HashMap<>();
    private final Map<String, Map<Integer, Long>> inputs = new HashMap<>();
    private boolean whole;
    private boolean inputsUnknown;
    private long heldNanos;

    private Round(Writer writer, LinkVersion link, UUID id, @Nullable Marks since, boolean last) {
        this.writer = writer;
        this.link = link;
        this.id = id;
        this.layout = writer.layout();
        this.since = since == null ? Map.of() : since.byPartition();
        this.whole = since == null;
        this.last = last;
    }

    /** Fails with {@link NoAnswer}, naming the cause, if the round has to be dropped. */
    public static CompletableFuture<PointDelta> take(Writer writer, LinkVersion link, UUID id, TakePoint ask) {
        Round round = new Round(writer, link, id, ask.since(), false);
        return round.noteOptional(ask.sweep() ? round.layout.all() : ask.also())
                .thenCompose(noted -> round.survey())
                .thenCompose(surveyed ->
                        round.isQuiet() ? done() : round.reachLeaders().thenCompose(up -> round.hold()))
                .thenCompose(held -> round.listInputs())
                .thenCompose(listed -> round.inputsUnknown
                        ? take(
                                writer,
                                link,
                                id,
                                new TakePoint(ask.link(), ask.linkId(), ask.generation(), null, ask.also(), false))
                        : round.finish(ask.also()));
    }

    /** A whole point at the end of every log. Markers then wait until the link changes. */
    public static CompletableFuture<Marks> takeFinal(Writer writer, LinkVersion link, UUID id) {
        Round round = new Round(writer, link, id, null, true);
        return round.hold()
                .thenCompose(noted -> writer.confirmedLayout())
                .thenApply(now -> round.confirm(now, Set.of()).required());
    }

    private CompletableFuture<Void> noteOptional(Collection<PartitionId> partitions) {
        List<PartitionId> led = partitions.stream()
                .filter(partition -> !whole && !Layout.isLog(partition, Shadow.TRANSACTIONS) && isLed(partition))
                .toList();
        List<CompletableFuture<Marks>> calls = new ArrayList<>();
        byLeader(led, partition -> null)
                .forEach((broker, mine) -> calls.add(call(broker, new NoteMarks(link, mine, false), OPTIONAL_LIMIT)
                        .exceptionally(silent -> Marks.NONE)));
        return Futures.all(calls).thenAccept(all -> all.forEach(marks -> optional.putAll(marks.byPartition())));
    }

    private CompletableFuture<Void> survey() {
        return ask(coordinators(since), logs -> new SurveyCommits(link, logs), CALL_LIMIT)
                .thenAccept(this::add);
    }

    private boolean isQuiet() {
        return !whole
                && written.entrySet().stream()
                        .allMatch(topic -> topic.getValue().stream()
                                .allMatch(index -> layout.find(topic.getKey(), index) == null));
    }

    /** A leader that has died would otherwise cost every round a hold, until the controller noticed. */
    private CompletableFuture<?> reachLeaders() {
        Map<Integer, List<Led>> leaders = byLeader(toNote(layout), partition -> null);
        leaders.keySet().removeAll(coordinators(since).keySet());
        return ask(leaders, mine -> new NoteMarks(link, List.of(), false), HOLD_LIMIT);
    }

    private CompletableFuture<Void> hold() {
        long start = writer.nanos();
        CompletableFuture<Void> noted = holdAndNote();
        return noted.handle((value, failure) -> value)
                .thenCompose(ended -> {
                    heldNanos = writer.nanos() - start;
                    return ask(coordinators(since), logs -> new ReleaseCommits(id), CALL_LIMIT);
                })
                .thenCombine(noted, (releases, value) -> releases)
                .thenAccept(releases -> {
                    if (!releases.stream().allMatch(Released::unbroken)) {
                        throw new NoAnswer("a round took longer than commits may be held");
                    }
                });
    }

    private CompletableFuture<Void> holdAndNote() {
        Duration limit = last ? CALL_LIMIT : HOLD_LIMIT;
        return done().thenCompose(
                        begun -> ask(coordinators(required), logs -> new HoldCommits(link, id, logs, last), limit))
                .thenAccept(this::add)
                .thenCompose(held -> ask(
                        byLeader(toNote(layout), partition -> null), mine -> new NoteMarks(link, mine, last), limit))
                .thenAccept(all -> all.forEach(marks -> required.putAll(marks.byPartition())));
    }

    private void add(List<Commits> answers) {
        for (Commits commits : answers) {
            required.putAll(commits.marks().byPartition());
            Map<String, Set<Integer>> partitions = commits.written();
            if (partitions == null) {
                whole = true;
            } else {
                partitions.forEach((topic, indexes) ->
                        written.computeIfAbsent(topic, name -> new HashSet<>()).addAll(indexes));
            }
        }
    }

    /** Each stretch of an offsets log is read when its mark moves, so no transaction's input is missed. */
    private CompletableFuture<Void> listInputs() {
        List<PartitionId> moved = layout.logs(Shadow.OFFSETS).stream()
                .filter(log -> !whole && (required.containsKey(log) || optional.containsKey(log)))
                .toList();
        return ask(
                        byLeader(moved, log -> since.getOrDefault(log, Mark.START)),
                        logs -> new ListInputs(link, logs),
                        CALL_LIMIT)
                .thenAccept(all -> all.forEach(this::add));
    }

    private void add(Inputs answer) {
        Map<String, Map<Integer, Long>> offsets = answer.offsets();
        if (offsets == null) {
            inputsUnknown = true;
            return;
        }
        offsets.forEach((topic, partitions) -> partitions.forEach((index, offset) ->
                inputs.computeIfAbsent(topic, name -> new HashMap<>()).merge(index, offset, Math::max)));
    }

    /** A round that found nothing new moves no point, so an idle link costs the controller nothing. */
    private CompletableFuture<PointDelta> finish(Set<PartitionId> asked) {
        if (isQuiet()
                && asked.isEmpty()
                && optional.isEmpty()
                && since.entrySet().containsAll(required.entrySet())) {
            return CompletableFuture.completedFuture(
                    new PointDelta(Marks.NONE, Marks.NONE, Positions.NONE, Set.of(), 0));
        }
        return writer.confirmedLayout().thenApply(now -> confirm(now, asked));
    }

    /** Judged by the confirmed layout, so that a topic that was created or replaced meanwhile counts too. */
    private PointDelta confirm(Layout now, Set<PartitionId> asked) {
        List<PartitionId> needed = new ArrayList<>(toNote(now));
        needed.addAll(now.logs(Shadow.TRANSACTIONS));
        for (PartitionId partition : needed) {
            if (!required.containsKey(partition) || !sameLeader(now, partition)) {
                throw new NoAnswer("the leader of " + now.describe(partition) + " is changing, or short of replicas");
            }
        }
        required.keySet().removeIf(partition -> now.leader(partition) == null);
        optional.keySet().removeIf(partition -> required.containsKey(partition) || !sameLeader(now, partition));
        Map<PartitionId, Position> read = new HashMap<>();
        inputs.forEach((topic, partitions) -> partitions.forEach((index, offset) -> {
            PartitionId partition = now.find(topic, index);
            if (partition != null && !required.containsKey(partition)) {
                read.put(partition, new Position(offset, -1));
            }
        }));
        Set<PartitionId> gone = asked.stream()
                .filter(partition -> now.leader(partition) == null)
                .collect(Collectors.toSet());
        return new PointDelta(
                new Marks(required),
                new Marks(optional),
                new Positions(read),
                gone,
                TimeUnit.NANOSECONDS.toMillis(heldNanos));
    }

    /** The transaction logs are left out, since their coordinators mark them. The final point marks their end. */
    private List<PartitionId> toNote(Layout in) {
        if (whole) {
            return in.all().stream()
                    .filter(partition -> last || !Layout.isLog(partition, Shadow.TRANSACTIONS))
                    .toList();
        }
        List<PartitionId> partitions = new ArrayList<>();
        written.forEach((topic, indexes) -> indexes.stream()
                .map(index -> in.find(topic, index))
                .filter(Objects::nonNull)
                .forEach(partitions::add));
        return partitions;
    }

    private Map<Integer, List<Led>> coordinators(Map<PartitionId, Mark> from) {
        return byLeader(layout.logs(Shadow.TRANSACTIONS), log -> whole ? null : from.getOrDefault(log, Mark.START));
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
        return leader != null && leader.broker() >= 0;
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
