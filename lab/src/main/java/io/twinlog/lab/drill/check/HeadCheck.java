package io.twinlog.lab.drill.check;

import io.twinlog.lab.drill.plan.Layout;
import io.twinlog.lab.drill.record.Clock;
import io.twinlog.lab.drill.record.Event;
import io.twinlog.lab.drill.record.Event.Deletable;
import io.twinlog.lab.drill.record.Event.Started;
import io.twinlog.lab.drill.record.Timeline.Flip;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;

/** P1: a short-lived partition loses only what a deletion or its retention may take. A failover voids the deletions that had not crossed. */
record HeadCheck(Evidence evidence) implements Check {
    @Override
    public void examine(PartitionHistory partition) {}

    @Override
    public void conclude() {
        List<TopicPartition> partitions = evidence.layout().shortLived();
        for (int i = 0; i < partitions.size(); i++) {
            int index = i;
            judge(
                    partitions.get(index),
                    evidence.general(Started.class)
                            .filter(one -> one.index() == index)
                            .toList(),
                    evidence.general(Deletable.class)
                            .filter(one -> one.index() == index)
                            .toList());
        }
    }

    private void judge(TopicPartition partition, List<Started> starts, List<Deletable> deletions) {
        boolean trimmed = partition.topic().equals(evidence.layout().trimmedTopic());
        if (starts.stream().noneMatch(seen -> seen.start() > 0)) {
            evidence.findings().add(Rule.STEPS_DONE, partition + " was never seen to lose a record");
        }
        long reignUs = 0;
        long allowed = 0;
        for (Started seen : starts) {
            long failoverUs = trimmed ? lastFailoverUs(seen.sentUs()) : 0;
            if (failoverUs > reignUs) {
                reignUs = failoverUs;
                allowed = seen.start();
            }
            long sinceUs = reignUs;
            // One that was not answered may arrive late, and then sets exactly its own offset.
            if (seen.start() > allowed
                    && deletions.stream()
                            .filter(one -> one.sentUs() < seen.doneUs())
                            .noneMatch(one -> one.sentUs() > sinceUs
                                    ? one.before() >= seen.start()
                                    : !one.answered() && one.before() == seen.start())) {
                evidence.findings()
                        .add(
                                Rule.HEAD_KEPT,
                                "%s started at %d %s, although nothing that survived allowed that; it had started at %d"
                                        .formatted(partition, seen.start(), Clock.format(seen.doneUs()), allowed));
            }
            allowed = Math.max(allowed, seen.start());
        }
    }

    private long lastFailoverUs(long atUs) {
        return evidence.timeline().flips().stream()
                .filter(flip -> flip.failover() && flip.endUs() < atUs)
                .mapToLong(Flip::endUs)
                .max()
                .orElse(0);
    }

    /** Where the writer last said that each trimmed partition starts, or may start by now. */
    static Map<TopicPartition, Long> finalStarts(Layout layout, List<Event> general) {
        Map<TopicPartition, Long> starts = new HashMap<>();
        List<TopicPartition> partitions = layout.shortLived();
        for (Event event : general) {
            if (event instanceof Started seen) {
                starts.put(partitions.get(seen.index()), seen.start());
            } else if (event instanceof Deletable deletion) {
                starts.merge(partitions.get(deletion.index()), deletion.before(), Math::max);
            }
        }
        starts.keySet().removeIf(partition -> !partition.topic().equals(layout.trimmedTopic()));
        return starts;
    }
}
