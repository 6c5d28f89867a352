package io.twinlog.lab.drill.check;

import static io.twinlog.lab.drill.check.PartitionHistory.describe;

import io.twinlog.lab.drill.plan.Client;
import io.twinlog.lab.drill.plan.Client.Role;
import io.twinlog.lab.drill.record.Event.Read;
import io.twinlog.lab.drill.record.Event.Sent;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** P1 and P4: compares what producers were told with what the log holds. */
record WriteCheck(Evidence evidence) implements Check {
    @Override
    public void examine(PartitionHistory partition) {
        Map<Long, Read> stored = new HashMap<>();
        Map<Client, Read> latest = new HashMap<>();
        for (Read read : partition.log.records()) {
            Sent sent = partition.sent.get(read.id());
            Read twin = stored.put(read.id(), read);
            if (sent == null) {
                partition.report(Rule.ONLY_SENT_RECORDS_STORED, describe(read) + ", which nobody sent there");
            } else if (twin != null) {
                partition.report(
                        Rule.NO_DUPLICATE,
                        describe(sent) + " is at offsets " + twin.offset() + " and " + read.offset());
            } else if (sent.acknowledged() && Client.ownerOf(read.id()).role() != Role.DIRECT_PRODUCER) {
                Read before = latest.put(Client.ownerOf(read.id()), read);
                if (before != null && before.id() > read.id() && !partition.tears.resent(sent, read.offset())) {
                    partition.report(
                            Rule.PRODUCER_ORDER_KEPT,
                            describe(sent) + " comes after " + Client.describe(before.id()) + " at offset "
                                    + before.offset());
                }
            }
        }
        for (Sent sent : partition.sent.values()) {
            if (sent.acknowledged()
                    && !partition.log.holds(sent)
                    && !partition.afterFinalReading(sent.offset(), sent.doneUs())) {
                explainMissing(partition, sent, Optional.ofNullable(stored.get(sent.id())));
            }
        }
    }

    private void explainMissing(PartitionHistory partition, Sent sent, Optional<Read> elsewhere) {
        if (elsewhere.isPresent()) {
            // Kafka acknowledges a retry that it only knows to be old without giving an offset.
            boolean earlierAttempt =
                    partition.tears.attempted(sent, elsewhere.get().offset())
                            && (partition.tears.discarded(sent)
                                    || partition.cutOff(sent).isPresent());
            if (sent.offset() >= 0 && !earlierAttempt) {
                Rule rule = partition.cutOff(sent).isPresent() ? Rule.SUFFIX_STAYS_GONE : Rule.ACKNOWLEDGED_RECORD_KEPT;
                partition.report(
                        rule,
                        describe(sent) + " is at offset " + elsewhere.get().offset() + " instead");
            }
        } else if (partition.cutOff(sent).isEmpty()
                && !partition.tears.discarded(sent)
                && !partition.cleaned(sent.offset())) {
            boolean givenAnOlderRecordsOffset = partition
                    .log
                    .at(sent.offset())
                    .flatMap(partition::sendOf)
                    .filter(older -> older.doneUs() < sent.sentUs())
                    .isPresent();
            partition.report(
                    givenAnOlderRecordsOffset ? Rule.NO_FALSE_DUPLICATE : Rule.ACKNOWLEDGED_RECORD_KEPT,
                    describe(sent) + " is gone, and no failover cut it off; that offset holds "
                            + partition.log.describe(sent.offset()));
        }
    }
}
