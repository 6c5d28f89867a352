package io.twinlog.lab.drill.check;

import io.twinlog.lab.drill.check.FlipFigures.Last;
import io.twinlog.lab.drill.plan.Client;
import io.twinlog.lab.drill.plan.Client.Role;
import io.twinlog.lab.drill.plan.Layout;
import io.twinlog.lab.drill.plan.Step;
import io.twinlog.lab.drill.record.Clock;
import io.twinlog.lab.drill.record.Event.Ended;
import io.twinlog.lab.drill.record.Event.Outcome;
import io.twinlog.lab.drill.record.Event.Refreshed;
import io.twinlog.lab.drill.record.Event.Sent;
import io.twinlog.lab.drill.record.Timeline.Flip;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Times each flip from the clients' records, and requires that every client got across. */
final class FlipTimes implements Check {
    private static final long MINUTE_US = 60 * Clock.SECOND_US;

    private static final class Tally {
        final Map<Integer, Long> firstWriteUs = new ConcurrentHashMap<>();
        final Map<Integer, Client> firstWriter = new ConcurrentHashMap<>();
        final Map<Client, Long> firstReadUs = new ConcurrentHashMap<>();
        /** The librdkafka groups that got past the cut. They stay behind on purpose, and so are not timed. */
        final Set<Client> caughtUp = ConcurrentHashMap.newKeySet();
        /** By transaction, when the new writer first acknowledged a record of it. */
        final Map<Long, Long> transactionUs = new ConcurrentHashMap<>();

        final LongAccumulator gapUs = new LongAccumulator(Math::max, 0);
        final LongAccumulator lastAnswerUs = new LongAccumulator(Math::max, 0);
        final LongAdder lost = new LongAdder();
    }

    private final Evidence evidence;
    private final List<Tally> tallies;

    FlipTimes(Evidence evidence) {
        this.evidence = evidence;
        this.tallies =
                evidence.timeline().flips().stream().map(flip -> new Tally()).toList();
    }

    @Override
    public void examine(PartitionHistory partition) {
        List<Sent> acknowledged = partition.sent.values().stream()
                .filter(Sent::acknowledged)
                .sorted(Comparator.comparingLong(Sent::doneUs))
                .toList();
        for (int i = 0; i < tallies.size(); i++) {
            Flip flip = evidence.timeline().flips().get(i);
            timeWrites(partition, acknowledged, flip, tallies.get(i));
            timeReads(partition, flip, tallies.get(i));
        }
    }

    private void timeWrites(PartitionHistory partition, List<Sent> acknowledged, Flip flip, Tally tally) {
        long nextFlipUs = evidence.excuses().nextFlipUs(flip);
        long previousUs = flip.startUs();
        long probeUs = evidence.layout().profile().probeMs() * 1_000L;
        for (Sent sent : acknowledged) {
            if (sent.doneUs() < flip.startUs()) {
                tally.lastAnswerUs.accumulate(sent.doneUs());
            }
            boolean kept = partition.log.holds(sent);
            if (!kept
                    && !partition.cleaned(sent.offset())
                    && partition.cutOff(sent).filter(flip::equals).isPresent()) {
                tally.lost.increment();
            }
            if (kept
                    && sent.transaction() != 0
                    && sent.doneUs() < nextFlipUs
                    && Excuses.pastCut(flip, partition.number, sent.offset())) {
                tally.transactionUs.merge(sent.transaction(), sent.doneUs(), Math::min);
            }
            if (Client.ownerOf(sent.id()).role() == Role.DIRECT_PRODUCER
                    || sent.doneUs() > nextFlipUs
                    || tally.firstWriteUs.containsKey(partition.number)) {
                continue;
            }
            if (sent.doneUs() > flip.startUs()) {
                // An idle partition's last write may be long before the probes began.
                tally.gapUs.accumulate(sent.doneUs() - Math.max(previousUs, flip.startUs() - probeUs));
                if ((kept || sent.sentUs() > flip.endUs()) && Excuses.pastCut(flip, partition.number, sent.offset())) {
                    tally.firstWriteUs.put(partition.number, sent.doneUs());
                    tally.firstWriter.put(partition.number, Client.ownerOf(sent.id()));
                }
            }
            previousUs = sent.doneUs();
        }
    }

    /** A group is reading again once it is given a record that the new writer took. */
    private void timeReads(PartitionHistory partition, Flip flip, Tally tally) {
        long nextFlipUs = evidence.excuses().nextFlipUs(flip);
        partition.reads.forEach((reader, reads) -> {
            if (reader.role() == Role.LIBRDKAFKA_GROUP) {
                if (reads.stream()
                        .anyMatch(read -> read.atUs() > flip.startUs()
                                && Excuses.pastCut(flip, partition.number, read.offset())
                                && partition.log.holds(read))) {
                    tally.caughtUp.add(reader);
                }
            } else if (reader.role().isGroup()) {
                reads.stream()
                        .filter(read -> read.atUs() > flip.startUs() && read.atUs() < nextFlipUs)
                        .filter(read ->
                                Excuses.pastCut(flip, partition.number, read.offset()) && partition.log.holds(read))
                        .findFirst()
                        .ifPresent(read -> tally.firstReadUs.merge(reader, read.atUs(), Math::min));
            }
        });
    }

    @Override
    public void conclude() {
        Layout layout = evidence.layout();
        for (int i = 0; i < tallies.size(); i++) {
            Tally tally = tallies.get(i);
            String flip = evidence.timeline().flips().get(i).describe();
            IntStream.range(0, layout.profile().partitions())
                    .filter(partition -> !tally.firstWriteUs.containsKey(partition))
                    .forEach(partition -> evidence.findings()
                            .add(Rule.CLIENTS_RESUME, layout.name(partition) + " acknowledged nothing after " + flip));
            layout.groups().stream()
                    .filter(group -> !tally.firstReadUs.containsKey(group) && !tally.caughtUp.contains(group))
                    .forEach(group ->
                            evidence.findings().add(Rule.CLIENTS_RESUME, group + " read nothing new after " + flip));
            requireCommits(evidence.timeline().flips().get(i));
        }
    }

    /** When each transactional producer first committed something that it began after the flip. */
    private Map<Client, Long> firstCommitsUs(Flip flip) {
        long nextFlipUs = evidence.excuses().nextFlipUs(flip);
        return evidence.general(Ended.class)
                .filter(end -> end.outcome() == Outcome.COMMITTED
                        && end.beganUs() > flip.endUs()
                        && end.beganUs() < nextFlipUs)
                .collect(Collectors.toMap(end -> Client.ownerOf(end.transaction()), Ended::doneUs, Math::min));
    }

    /** Of those from the flip's start to each producer's first after it. Unlike that, it has none of the load's pauses. */
    private long longestCommitUs(Flip flip) {
        Map<Client, Long> resumedUs = firstCommitsUs(flip);
        return evidence.general(Ended.class)
                .filter(end -> end.doneUs() > flip.startUs()
                        && end.doneUs() <= resumedUs.getOrDefault(Client.ownerOf(end.transaction()), 0L))
                .mapToLong(end -> end.doneUs() - end.endingUs())
                .max()
                .orElse(0);
    }

    /** When each transactional producer had written to the new writer and ended that transaction, less the time that it held it open between. */
    private Map<Client, Long> acrossUs(Tally tally) {
        return evidence.general(Ended.class)
                .filter(end -> end.outcome() == Outcome.COMMITTED || end.outcome() == Outcome.ABORTED)
                .filter(end -> tally.transactionUs.containsKey(end.transaction()))
                .collect(Collectors.toMap(
                        end -> Client.ownerOf(end.transaction()),
                        end -> end.doneUs()
                                - Math.max(0, end.endingUs() - tally.transactionUs.getOrDefault(end.transaction(), 0L)),
                        Math::min));
    }

    private void requireCommits(Flip flip) {
        Map<Client, Long> committedUs = firstCommitsUs(flip);
        long dueUs = evidence.excuses().repairedUs(flip) + MINUTE_US;
        evidence.layout().transactors().stream()
                .filter(client -> committedUs.getOrDefault(client, Long.MAX_VALUE) > dueUs)
                .forEach(client -> evidence.findings()
                        .add(
                                Rule.CLIENTS_RESUME,
                                client + " committed nothing after " + flip.describe() + " for a minute or more"));
    }

    List<FlipFigures> figures() {
        return IntStream.range(0, tallies.size())
                .mapToObj(i -> figures(evidence.timeline().flips().get(i), tallies.get(i)))
                .toList();
    }

    private FlipFigures figures(Flip flip, Tally tally) {
        Layout layout = evidence.layout();
        // Clients date a region's death by its last answer, wherever it was killed from.
        long fromUs = flip.step() == Step.OUTAGE ? tally.lastAnswerUs.get() : flip.orderedUs();
        Last write = last(
                fromUs,
                tally.firstWriteUs,
                partition -> layout.name(partition) + " from " + tally.firstWriter.get(partition));
        Last read = last(fromUs, tally.firstReadUs, Client::withStyle);
        Last transaction = last(fromUs, acrossUs(tally), Client::withStyle);
        long untilUs = Math.min(flip.startUs() + MINUTE_US, evidence.excuses().nextFlipUs(flip));
        var busiest = evidence
                .general(Refreshed.class)
                .filter(refresh -> refresh.atUs() >= flip.startUs() && refresh.atUs() < untilUs)
                .collect(Collectors.groupingBy(Refreshed::client, Collectors.counting()))
                .entrySet()
                .stream()
                .max(Map.Entry.comparingByValue());
        return new FlipFigures(
                flip.step().toString(),
                flip.to().toString(),
                Clock.seconds(flip.orderedUs() - flip.startUs()),
                Clock.seconds(flip.endUs() - flip.startUs()),
                Math.max(Math.max(write.seconds(), read.seconds()), transaction.seconds()),
                write,
                read,
                transaction,
                last(fromUs, firstCommitsUs(flip), Client::withStyle),
                Clock.seconds(longestCommitUs(flip)),
                Clock.seconds(tally.gapUs.get()),
                tally.lost.sum(),
                busiest.map(Map.Entry::getValue).orElse(0L),
                busiest.map(e -> e.getKey().withStyle()).orElse("nobody"));
    }

    private static <K> Last last(long fromUs, Map<K, Long> timesUs, Function<K, String> name) {
        var inOrder =
                timesUs.entrySet().stream().sorted(Map.Entry.comparingByValue()).toList();
        if (inOrder.isEmpty()) {
            return new Last("nobody", 0, 0, 0);
        }
        var last = inOrder.get(inOrder.size() - 1);
        return new Last(
                name.apply(last.getKey()),
                Clock.seconds(last.getValue() - fromUs),
                Clock.seconds(inOrder.get(inOrder.size() / 2).getValue() - fromUs),
                Clock.seconds(inOrder.get(inOrder.size() * 9 / 10).getValue() - fromUs));
    }
}
