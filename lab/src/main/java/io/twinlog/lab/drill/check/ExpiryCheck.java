package io.twinlog.lab.drill.check;

import io.twinlog.lab.drill.plan.Profile;
import io.twinlog.lab.drill.record.Clock;
import io.twinlog.lab.drill.record.Event.OutOfRange;
import io.twinlog.lab.drill.record.Event.Read;
import io.twinlog.lab.drill.record.Event.Sent;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Judges each time that a reader was told that its position is outside the log. Retention that overtook the drill's readers
 * fails the run, since nobody can vouch for those records, but breaks P1 only if it came too early.
 */
record ExpiryCheck(Evidence evidence) implements Check {
    @Override
    public void examine(PartitionHistory partition) {
        for (OutOfRange reset : partition.resets) {
            String told = reset.reader() + " was told " + Clock.format(reset.atUs()) + " that offset " + reset.offset()
                    + " is outside the log";
            if (reset.logStart() > reset.offset()) {
                judgeGap(
                        partition,
                        reset,
                        reset.reader() + " needed offset " + reset.offset() + " and was told "
                                + Clock.format(reset.atUs()) + " that the log began at " + reset.logStart());
            } else if (reset.reader().site().isEmpty() && !partition.torn(reset)) {
                boolean expired = partition
                        .log
                        .at(reset.offset())
                        .flatMap(partition::sendOf)
                        .filter(sent -> oldEnough(evidence, sent, reset.atUs()))
                        .isPresent();
                partition.report(
                        expired || partition.expired(reset.offset()) ? Rule.READ_BEFORE_EXPIRY : Rule.NO_FATAL_ERROR,
                        told);
            }
        }
    }

    private void judgeGap(PartitionHistory partition, OutOfRange reset, String told) {
        List<Sent> gone = partition.sent.values().stream()
                .filter(sent -> sent.acknowledged() && reset.expired(sent.offset()) && sent.sentUs() < reset.atUs())
                .toList();
        gone.stream()
                .filter(sent -> !oldEnough(evidence, sent, reset.atUs())
                        && partition.cutOff(sent).isEmpty())
                .findFirst()
                .ifPresent(sent -> partition.report(
                        Rule.ACKNOWLEDGED_RECORD_KEPT,
                        PartitionHistory.describe(sent) + " was deleted before its time: " + told));
        Set<Long> seen = partition.reads.values().stream()
                .flatMap(List::stream)
                .filter(read -> reset.expired(read.offset()))
                .map(Read::id)
                .collect(Collectors.toSet());
        partition.report(
                Rule.READ_BEFORE_EXPIRY,
                "%s; of the %d acknowledged records in between, %d expired before any reader saw them"
                        .formatted(
                                told,
                                gone.size(),
                                gone.stream()
                                        .filter(sent -> !seen.contains(sent.id()))
                                        .count()));
    }

    /** Whether retention may have deleted the record by then. Its timestamp is never before the time for which it was scheduled. */
    static boolean oldEnough(Evidence evidence, Sent sent, long atUs) {
        Profile profile = evidence.layout().profile();
        return profile.shortRetention() && atUs - sent.sentUs() >= profile.retentionS() * Clock.SECOND_US;
    }
}
