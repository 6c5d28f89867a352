package io.twinlog.lab.drill.check;

import static io.twinlog.lab.drill.check.PartitionHistory.describe;

import io.twinlog.lab.drill.plan.Client;
import io.twinlog.lab.drill.record.Clock;
import io.twinlog.lab.drill.record.Event.Committed;
import io.twinlog.lab.drill.record.Event.Read;
import io.twinlog.lab.drill.record.Event.Refreshed;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** P3: each group reads every surviving record, in order, and none again once it has committed. */
final class GroupCheck implements Check {
    private final Evidence evidence;
    private final Places places;
    private final Map<Client, Long> firstContactUs;
    private final Map<Integer, List<Client>> groupsOfPartition = new HashMap<>();

    GroupCheck(Evidence evidence) {
        this.evidence = evidence;
        this.places = new Places(evidence);
        this.firstContactUs = evidence.general(Refreshed.class)
                .collect(Collectors.toMap(Refreshed::client, Refreshed::atUs, Math::min));
        for (Client group : evidence.layout().groups()) {
            evidence.layout()
                    .partitionsOf(group)
                    .forEach(p -> groupsOfPartition
                            .computeIfAbsent(p, k -> new ArrayList<>())
                            .add(group));
        }
    }

    @Override
    public void examine(PartitionHistory partition) {
        for (Client group : groupsOfPartition.getOrDefault(partition.number, List.of())) {
            follow(partition, group);
            places.noteCommits(partition, group);
        }
    }

    @Override
    public void conclude() {
        places.conclude();
    }

    private void follow(PartitionHistory partition, Client group) {
        List<Read> expected = partition.visible.records();
        int first = group.role() == Client.Role.LATEST_GROUP ? beginning(partition, group) : 0;
        int next = first;
        long previousOffset = -1;
        long previousUs = 0;
        // Markers and aborted records move a position unseen.
        long reached = partition.transactional ? Long.MAX_VALUE : -1;
        for (Read read : partition.readsOf(group)) {
            if (partition.visible.holds(read)) {
                int index = partition.visible.indexFrom(read.offset());
                if (index < first && olderThanGroup(partition, read)) {
                    partition.report(
                            Rule.NO_REREAD_BELOW_COMMIT,
                            describe(read) + ", which is from before it began at the latest offset");
                } else if (index > next) {
                    explainSkip(partition, read, expected.subList(next, index), reached);
                } else if (index < next && read.offset() <= previousOffset) {
                    requireUncommitted(partition, read, previousUs);
                    places.wentBack(partition, read, previousUs);
                }
                next = Math.max(next, index + 1);
            } else if (partition.tears.discarded(read)) {
                reached = Math.max(reached, read.offset());
            }
            previousOffset = read.offset();
            previousUs = read.atUs();
        }
        while (next < expected.size()
                && expected.get(next).offset() <= reached
                && committedPast(partition, group, expected.get(next))) {
            next++;
        }
        if (next < expected.size() && partition.due(expected.get(next))) {
            partition.report(
                    Rule.CLIENTS_RESUME,
                    group + " never read offset " + expected.get(next).offset() + " or the "
                            + (expected.size() - next - 1) + " records after it");
        }
    }

    /** A group that starts from the latest offset is at work before the drill begins, so all that was sent since is its to read. */
    private int beginning(PartitionHistory partition, Client group) {
        List<Read> records = partition.visible.records();
        long firstRead =
                partition.readsOf(group).stream().findFirst().map(Read::offset).orElse(Long.MAX_VALUE);
        return (int) records.stream()
                .takeWhile(record -> record.offset() < firstRead
                        && partition
                                .sendOf(record)
                                .filter(sent ->
                                        sent.sentUs() > evidence.timeline().startUs())
                                .isEmpty())
                .count();
    }

    /** It began at some moment after its first metadata. In a ledger, an open transaction may then have held the latest offset back. */
    private boolean olderThanGroup(PartitionHistory partition, Read read) {
        long bornUs = firstContactUs.getOrDefault(read.reader(), 0L);
        return !partition.transactional
                && partition
                        .sendOf(read)
                        .filter(sent -> sent.acknowledged() && sent.doneUs() < bornUs)
                        .isPresent();
    }

    /** Behind an open transaction, no later record shows that the group went on past a reused offset. Its last commit does. */
    private static boolean committedPast(PartitionHistory partition, Client group, Read record) {
        return partition.tears.reused(record.offset())
                && partition.commits.getOrDefault(group, List.of()).stream()
                        .max(Comparator.comparingLong(Committed::sentUs))
                        .filter(last -> last.offset() > record.offset())
                        .filter(last -> partition
                                .tears
                                .lowest(last.sentUs(), Long.MAX_VALUE)
                                .isEmpty())
                        .isPresent();
    }

    /** @param reached the last offset that the group may have read in a discarded history */
    private void explainSkip(PartitionHistory partition, Read read, List<Read> passed, long reached) {
        List<Read> skipped = passed.stream()
                .filter(record -> !partition.torn(record.transaction())
                        && partition
                                .sendOf(record)
                                .filter(sent ->
                                        record.offset() <= reached && partition.tears.reused(sent, record.offset()))
                                .isEmpty())
                .toList();
        if (skipped.isEmpty()) {
            return;
        }
        long first = skipped.get(0).offset();
        boolean expired = partition
                .sendOf(skipped.get(skipped.size() - 1))
                .filter(sent -> ExpiryCheck.oldEnough(evidence, sent, read.atUs()))
                .isPresent();
        partition.report(
                expired ? Rule.READ_BEFORE_EXPIRY : Rule.NO_RECORD_SKIPPED,
                describe(read) + " without having read the " + skipped.size() + " records from offset " + first + " ("
                        + partition.visible.describe(first) + ")"
                        + (expired ? ", which were all older than the retention by then" : ""));
    }

    /** A commit that timed out on one connection can be stored after the next, sent on another. The group then resumes exactly there. */
    private static boolean overtaken(PartitionHistory partition, Committed commit, Read read) {
        return partition.unanswered.stream()
                .anyMatch(failed -> failed.group().equals(read.reader())
                        && failed.doneUs() < read.atUs()
                        && failed.doneUs() > commit.sentUs() - Excuses.BUFFERED_US
                        && partition.visible.indexFrom(failed.offset()) == partition.visible.indexFrom(read.offset()));
    }

    /** A group that does not validate its offset starts from the beginning once told that it is outside the log. */
    private static boolean startedOver(PartitionHistory partition, Committed commit, Read read, long previousUs) {
        return partition.resets.stream()
                .anyMatch(reset -> reset.reader().equals(read.reader())
                        && reset.offset() >= commit.offset()
                        && (reset.logStart() > reset.offset() || partition.torn(reset))
                        && reset.atUs() > Math.max(commit.sentUs(), previousUs)
                        && reset.atUs() < read.atUs());
    }

    /** The group went back: it may go no further than its last commit that must have been kept. */
    private void requireUncommitted(PartitionHistory partition, Read read, long previousUs) {
        Excuses excuses = evidence.excuses();
        partition.commits.getOrDefault(read.reader(), List.of()).stream()
                .filter(commit -> commit.doneUs() < read.atUs())
                .filter(commit -> commit.offset() <= read.offset()
                        || !(excuses.commitUndone(commit, read)
                                || (evidence.layout().isInOtherLink(read.reader())
                                        && excuses.commitLostBeside(commit, read))
                                || partition.tears.undone(commit, read)))
                .max(Comparator.comparingLong(Committed::sentUs))
                .filter(commit -> commit.offset() > read.offset()
                        && !startedOver(partition, commit, read, previousUs)
                        && !(excuses.troubled(read.atUs()) && overtaken(partition, commit, read)))
                .ifPresent(commit -> partition.report(
                        Rule.NO_REREAD_BELOW_COMMIT,
                        describe(read) + " again, although its commit of " + commit.offset() + " was acknowledged "
                                + Clock.format(commit.doneUs())));
    }
}
