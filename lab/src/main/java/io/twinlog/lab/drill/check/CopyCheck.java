package io.twinlog.lab.drill.check;

import static io.twinlog.lab.drill.check.PartitionHistory.describe;

import io.twinlog.lab.drill.plan.Client;
import io.twinlog.lab.drill.plan.Site;
import io.twinlog.lab.drill.record.Event.Read;
import io.twinlog.lab.drill.record.Event.Sent;
import io.twinlog.lab.drill.record.Event.Stopped;
import java.util.List;
import java.util.stream.Stream;

/** P1, P5 and P6: both clusters end with the same log, and no reader saw anything else. */
record CopyCheck(Evidence evidence) implements Check {
    @Override
    public void examine(PartitionHistory partition) {
        Site writer = evidence.timeline().lastWriter();
        requireFullyRead(partition, writer);
        if (evidence.timeline().bothRunning()) {
            requireFullyRead(partition, writer.other());
            requireEqual(partition, writer.other(), false);
            if (partition.transactional) {
                requireEqual(partition, writer.other(), true);
            }
        }
        partition.reads.forEach((reader, reads) -> {
            switch (reader.role()) {
                case WATCHER -> requireKept(partition, partition.log, reads);
                case COMMITTED_WATCHER, GROUP, LIGHT_GROUP, LIBRDKAFKA_GROUP, LATEST_GROUP ->
                    requireKept(partition, partition.visible, reads);
                default -> {}
            }
        });
    }

    private static void requireFullyRead(PartitionHistory partition, Site site) {
        if (reachedEnd(partition, partition.finalReader(site, false), Rule.COPIES_EQUAL) && partition.transactional) {
            reachedEnd(partition, partition.finalReader(site, true), Rule.NO_HANGING_TRANSACTION);
        }
    }

    private static boolean reachedEnd(PartitionHistory partition, Client reader, Rule rule) {
        Stopped stop = partition.stops.get(reader);
        if (stop == null) {
            partition.report(Rule.STEPS_DONE, reader + " left no record; is a shard's directory missing?");
        } else if (stop.position() < stop.logEnd()
                && (rule != Rule.NO_HANGING_TRANSACTION || stop.position() < partition.hangsFrom)) {
            partition.report(
                    rule,
                    reader + " got no further than offset " + stop.position() + " of the writer's " + stop.logEnd());
        }
        return stop != null && stop.position() >= stop.logEnd();
    }

    private static void requireEqual(PartitionHistory partition, Site standby, boolean committed) {
        Log original = committed ? partition.visible : partition.log;
        Log copy = partition.finalLog(standby, committed);
        Client copyReader = partition.finalReader(standby, committed);
        Stopped stop = partition.stops.get(copyReader);
        long end = stop == null ? 0 : Math.min(stop.position(), stop.logEnd());
        Stream.concat(
                        original.records().stream().filter(read -> read.offset() < end && !copy.holds(read)),
                        copy.records().stream()
                                .filter(read -> !original.holds(read)
                                        && !partition.afterFinalReading(read.offset(), read.atUs())))
                .mapToLong(Read::offset)
                // Each replica compacts by itself, so there only two different records at one offset count.
                .filter(offset -> !partition.expired(offset)
                        && (!partition.compacted
                                || (original.at(offset).isPresent()
                                        && copy.at(offset).isPresent())))
                .min()
                .ifPresent(offset -> partition.report(
                        Rule.COPIES_EQUAL,
                        "at offset " + offset + " the writer has " + original.describe(offset) + " and " + copyReader
                                + " found " + copy.describe(offset)));
    }

    /** Only a reader of the lost region may have seen something that did not survive. */
    private void requireKept(PartitionHistory partition, Log expected, List<Read> reads) {
        Excuses excuses = evidence.excuses();
        for (Read read : reads) {
            if (expected.holds(read)
                    || partition.tears.discarded(read)
                    || (partition.cleaned(read.offset()) && !partition.surelyLost(read))
                    || partition.afterFinalReading(read.offset(), read.atUs())) {
                continue;
            }
            if (partition.log.holds(read)) {
                // The transaction check decides whether the lost region had committed it.
                continue;
            }
            if (excuses.failoversSeenBy(read).allMatch(flip -> read.offset() < partition.sharedBelow(flip))) {
                boolean suffix = partition
                        .sendOf(read)
                        .filter(Sent::acknowledged)
                        .flatMap(partition::cutOff)
                        .filter(flip -> read.atUs() > flip.endUs())
                        .isPresent();
                partition.report(
                        suffix ? Rule.SUFFIX_STAYS_GONE : Rule.READ_RECORD_KEPT,
                        describe(read) + ", but that offset ended up holding " + partition.log.describe(read.offset()));
            }
        }
    }
}
