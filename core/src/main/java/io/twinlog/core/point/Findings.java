package io.twinlog.core.point;

import io.twinlog.core.link.Mark;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Position;
import io.twinlog.core.link.Positions;
import io.twinlog.core.link.Shadow;
import io.twinlog.core.point.PointCalls.Commit;
import io.twinlog.core.point.PointCalls.Commits;
import io.twinlog.core.point.PointCalls.Input;
import io.twinlog.core.point.PointCalls.Inputs;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What the coordinators and leaders have told one round. */
final class Findings {
    final Map<PartitionId, Mark> required = new HashMap<>();
    final Map<PartitionId, Mark> optional = new HashMap<>();
    /** In each input's partition, the last record that any transaction has read. */
    final Map<PartitionId, Mark> read = new HashMap<>();

    long inFlightMs;
    private final List<Commit> completed = new ArrayList<>();
    private final List<Input> inputs = new ArrayList<>();
    private List<Commit> stuck = List.of();
    private long patienceMs = Patience.LEAST.toMillis();
    private boolean whole;
    private boolean busy;

    Findings(boolean whole) {
        this.whole = whole;
    }

    /** Whether every partition has to be marked, because it is not known which ones commits wrote. */
    boolean isWhole() {
        return whole;
    }

    void addCommits(List<Commits> answers) {
        stuck = answers.stream().flatMap(commits -> commits.stuck().stream()).toList();
        for (Commits commits : answers) {
            required.putAll(commits.marks().byPartition());
            List<Commit> found = commits.completed();
            patienceMs = Math.max(patienceMs, commits.patienceMs());
            whole |= found == null;
            busy |= commits.busy();
            inFlightMs = Math.max(inFlightMs, commits.inFlightMs());
            completed.addAll(found == null ? List.of() : found);
        }
    }

    Duration patience() {
        return Duration.ofMillis(patienceMs);
    }

    /** False if some could not be told. */
    boolean addInputs(List<Inputs> answers) {
        answers.stream().map(Inputs::inputs).filter(Objects::nonNull).forEach(inputs::addAll);
        return answers.stream().allMatch(answer -> answer.inputs() != null);
    }

    /** Whether a hold would gain nothing. */
    boolean isQuiet(Layout layout) {
        return !whole && !busy && written(layout).isEmpty();
    }

    boolean hasStuck() {
        return !stuck.isEmpty();
    }

    /** The partitions that completed commits wrote, the offsets logs among them. */
    Set<PartitionId> written(Layout layout) {
        return completed.stream().flatMap(commit -> commit.partitionsIn(layout)).collect(Collectors.toSet());
    }

    /** How far transactions have read each partition. */
    Map<PartitionId, Mark> inputEnds(Layout layout) {
        Map<PartitionId, Mark> ends = new HashMap<>();
        for (Input input : inputs) {
            PartitionId partition = layout.find(input.topic(), input.partition());
            if (partition != null) {
                ends.merge(partition, new Mark(Math.max(0, input.offset()), -1, 0), Mark::max);
            }
        }
        return ends;
    }

    /** Where no leader has told the epoch, only a record of the present one will do, or a later round's mark. */
    private Position position(Layout layout, PartitionId partition, Input input) {
        Mark mark = read.get(partition);
        Layout.Leader leader = layout.leader(partition);
        if (mark != null) {
            return mark.position();
        }
        return new Position(input.offset(), leader == null || input.offset() <= 0 ? -1 : leader.leaderEpoch());
    }

    PointDelta delta(
            Layout layout, Set<PartitionId> gone, long heldMs, Map<String, Long> stagesMs, @Nullable Marks epochs) {
        if (whole) {
            Bundle all = new Bundle(
                    Set.copyOf(layout.all()),
                    Positions.NONE,
                    stuck.stream().anyMatch(commit -> mayBeLinked(layout, commit)));
            return new PointDelta(new Marks(required), Marks.NONE, List.of(all), true, gone, heldMs, stagesMs, epochs);
        }
        List<Bundle> each = new ArrayList<>();
        completed.forEach(commit -> addBundle(each, layout, commit, false));
        stuck.forEach(commit -> addBundle(each, layout, commit, true));
        for (Input input : inputs) {
            PartitionId partition = layout.find(input.topic(), input.partition());
            if (partition != null) {
                PartitionId lane = Lanes.of(new PartitionId(Shadow.OFFSETS.pointId(), input.log()), input.producerId());
                each.add(new Bundle(
                        Set.of(lane), new Positions(Map.of(partition, position(layout, partition, input))), false));
            }
        }
        List<Bundle> bundles =
                Overlaps.group(
                                each,
                                Bundle::members,
                                bundle -> bundle.inputs().byPartition().keySet(),
                                bundle -> true)
                        .stream()
                        .map(Bundle::union)
                        .toList();
        return new PointDelta(new Marks(required), new Marks(optional), bundles, false, gone, heldMs, stagesMs, epochs);
    }

    private static void addBundle(List<Bundle> bundles, Layout layout, Commit commit, boolean stuck) {
        Set<PartitionId> members = commit.partitionsIn(layout)
                .map(partition -> Layout.isLog(partition) ? Lanes.of(partition, commit.producerId()) : partition)
                .collect(Collectors.toCollection(HashSet::new));
        if (!members.isEmpty()) {
            PartitionId log = new PartitionId(Shadow.TRANSACTIONS.pointId(), commit.log());
            members.add(Lanes.of(log, commit.producerId()));
            members.add(Lanes.of(log, commit.nextProducerId()));
            bundles.add(new Bundle(members, Positions.NONE, stuck));
        }
    }

    /** Others are named too, since they share the offsets logs. */
    private static boolean mayBeLinked(Layout layout, Commit commit) {
        Set<String> topics = commit.partitions().keySet();
        return topics.stream().anyMatch(layout::isLinked) || topics.equals(Set.of(Shadow.OFFSETS.sourceTopic()));
    }
}
