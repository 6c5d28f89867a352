package io.twinlog.lab.drill.check;

import static io.twinlog.lab.drill.check.PartitionHistory.describe;

import io.twinlog.lab.drill.plan.Client.Role;
import io.twinlog.lab.drill.record.Event.Read;
import io.twinlog.lab.drill.record.Event.Sent;
import io.twinlog.lab.drill.record.Timeline.Flip;
import io.twinlog.lab.drill.record.Timeline.Rejoin;
import io.twinlog.lab.drill.record.Timeline.Suffix;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** P1 and P6: tests the reported cuts, suffixes and quarantine against what clients saw. */
record CutCheck(Evidence evidence) implements Check {
    @Override
    public void examine(PartitionHistory partition) {
        for (Flip flip : evidence.timeline().flips()) {
            Long cut = flip.cuts().get(partition.number);
            if (cut == null) {
                partition.report(Rule.CUT_REPORTED_EXACTLY, flip.describe() + " reported no cut");
                continue;
            }
            requireExact(partition, flip, cut);
            if (flip.failover()) {
                evidence.excuses().rejoinAfter(flip).ifPresent(rejoin -> requireSaved(partition, flip, cut, rejoin));
            }
        }
    }

    /** The old writer's records lie below the cut and the new writer's from it on. */
    private void requireExact(PartitionHistory partition, Flip flip, long cut) {
        String reported = flip.describe() + " reported the cut at " + cut + ", but ";
        List<Read> records = partition.log.records();
        int first = partition.log.indexFrom(cut);
        for (int i = 0; i < records.size(); i++) {
            Sent sent = partition.sent.get(records.get(i).id());
            if (sent == null) {
                continue;
            }
            if (i >= first && sent.acknowledged() && sent.doneUs() < flip.startUs()) {
                partition.report(
                        flip.failover() ? Rule.SUFFIX_STAYS_GONE : Rule.CUT_REPORTED_EXACTLY,
                        reported + describe(sent) + " is still in the log");
                return;
            }
            if (i < first && sent.sentUs() > flip.endUs()) {
                if (!evidence.excuses().torn(flip.startUs(), sent.doneUs())) {
                    partition.report(
                            Rule.CUT_REPORTED_EXACTLY, reported + describe(sent) + " is newer and lies below it");
                }
                return;
            }
        }
        if (first > 0
                && first < records.size()
                && records.get(first - 1).leaderEpoch() >= records.get(first).leaderEpoch()) {
            partition.report(
                    Rule.CUT_REPORTED_EXACTLY,
                    reported + "leader epoch " + records.get(first).leaderEpoch() + " runs across it");
        }
    }

    private void requireSaved(PartitionHistory partition, Flip flip, long cut, Rejoin rejoin) {
        Excuses excuses = evidence.excuses();
        Suffix suffix = rejoin.suffixes().getOrDefault(partition.number, new Suffix(cut, cut));
        String reported = "the rejoin after " + flip.describe() + " reported " + suffix + " for the cut at " + cut;
        if (suffix.start() != cut && suffix.end() > suffix.start() && !excuses.tornNear(flip.startUs())) {
            partition.report(Rule.SUFFIX_REPORTED, reported);
        }
        Map<Long, Set<Long>> exported = new HashMap<>();
        for (Read read : partition.readsOf(Role.QUARANTINE.at(flip.from()))) {
            exported.computeIfAbsent(read.offset(), offset -> new HashSet<>()).add(read.id());
            if (partition.sendOf(read).isEmpty()) {
                partition.report(Rule.SUFFIX_QUARANTINED, describe(read) + ", which nobody sent there");
            } else if (suffix.start() > read.offset()
                    && partition.log.holds(partition.sendOf(read).get())
                    && !pastAnyCut(partition, read)) {
                partition.report(Rule.SUFFIX_QUARANTINED, describe(read) + ", which was never truncated");
            }
        }
        for (Sent sent : partition.sent.values()) {
            if (!sent.acknowledged()
                    || partition.log.holds(sent)
                    || excuses.torn(sent.sentUs(), sent.doneUs())
                    || excuses.cutOff(sent).filter(flip::equals).isEmpty()) {
                continue;
            }
            if (!suffix.contains(sent.offset())) {
                partition.report(Rule.SUFFIX_REPORTED, describe(sent) + " was lost, but " + reported);
            } else if (!exported.getOrDefault(sent.offset(), Set.of()).contains(sent.id())) {
                partition.report(
                        Rule.SUFFIX_QUARANTINED,
                        describe(sent) + " was lost and is not in the export of " + flip.from());
            }
        }
    }

    /** A retry can land on the very offset from which its first copy was truncated. */
    private boolean pastAnyCut(PartitionHistory partition, Read read) {
        Sent sent = partition.sendOf(read).orElseThrow();
        return evidence.excuses().cutOff(sent).isPresent() || evidence.excuses().torn(sent.sentUs(), sent.doneUs());
    }
}
