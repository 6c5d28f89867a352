package io.twinlog.lab.drill.check;

import static io.twinlog.lab.drill.check.PartitionHistory.describe;

import io.twinlog.lab.drill.plan.Client;
import io.twinlog.lab.drill.record.Clock;
import io.twinlog.lab.drill.record.Event.Committed;
import io.twinlog.lab.drill.record.Event.Read;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** P3: each group reads every surviving record, in order, and none again once it has committed. */
final class GroupCheck implements Check {
    private final Evidence evidence;
    private final Map<Integer, List<Client>> groupsOfPartition = new HashMap<>();

    GroupCheck(Evidence evidence) {
        this.evidence = evidence;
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
        }
    }

    private void follow(PartitionHistory partition, Client group) {
        List<Read> expected = partition.visible.records();
        int next = 0;
        long previousOffset = -1;
        for (Read read : partition.readsOf(group)) {
            if (partition.visible.holds(read)) {
                int index = partition.visible.indexFrom(read.offset());
                if (index > next && !torn(partition, expected.get(next))) {
                    partition.report(
                            Rule.NO_RECORD_SKIPPED,
                            describe(read) + " without having read the " + (index - next) + " records from offset "
                                    + expected.get(next).offset() + " ("
                                    + partition.visible.describe(
                                            expected.get(next).offset()) + ")");
                } else if (index < next && read.offset() <= previousOffset) {
                    requireUncommitted(partition, read);
                }
                next = Math.max(next, index + 1);
            }
            previousOffset = read.offset();
        }
        if (next < expected.size() && partition.due(expected.get(next))) {
            partition.report(
                    Rule.CLIENTS_RESUME,
                    group + " never read offset " + expected.get(next).offset() + " or the "
                            + (expected.size() - next - 1) + " records after it");
        }
    }

    private boolean torn(PartitionHistory partition, Read record) {
        return partition
                .sendOf(record)
                .filter(sent -> evidence.excuses().tornNear(sent.doneUs()))
                .isPresent();
    }

    /** The group went back: it may go no further than its last commit that must have been kept. */
    private void requireUncommitted(PartitionHistory partition, Read read) {
        Excuses excuses = evidence.excuses();
        partition.commits.getOrDefault(read.reader(), List.of()).stream()
                .filter(commit -> commit.doneUs() < read.atUs())
                .filter(commit -> commit.offset() <= read.offset() || !excuses.commitUndone(commit, read))
                .max(Comparator.comparingLong(Committed::sentUs))
                .filter(commit -> commit.offset() > read.offset() && !excuses.tornNear(read.atUs()))
                .ifPresent(commit -> partition.report(
                        Rule.NO_REREAD_BELOW_COMMIT,
                        describe(read) + " again, although its commit of " + commit.offset() + " was acknowledged "
                                + Clock.format(commit.doneUs())));
    }
}
