package io.twinlog.lab.drill.check;

import static io.twinlog.lab.drill.check.PartitionHistory.describe;

import io.twinlog.lab.drill.plan.Client;
import io.twinlog.lab.drill.plan.Client.Role;
import io.twinlog.lab.drill.plan.Profile;
import io.twinlog.lab.drill.plan.Site;
import io.twinlog.lab.drill.plan.Step;
import io.twinlog.lab.drill.record.Clock;
import io.twinlog.lab.drill.record.Event.Accounted;
import io.twinlog.lab.drill.record.Event.Ended;
import io.twinlog.lab.drill.record.Event.Keyed;
import io.twinlog.lab.drill.record.Event.LeftOut;
import io.twinlog.lab.drill.record.Event.Outcome;
import io.twinlog.lab.drill.record.Event.Read;
import io.twinlog.lab.drill.record.Event.Replayed;
import io.twinlog.lab.drill.record.Event.Sent;
import io.twinlog.lab.drill.record.Timeline.Fault;
import io.twinlog.lab.drill.record.Timeline.Flip;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** P6: {@code lost} names exactly what a failover took, and a replay puts each such record back once. */
final class BooksCheck implements Check {
    private static final Pattern DAMAGE = Pattern.compile("power|may have committed");

    private final Evidence evidence;
    private final List<Accounted> accounts;
    private final Optional<Replayed> replay;
    private final Set<String> leftOut;
    private final LongAdder listed = new LongAdder();
    private final LongAdder replayed = new LongAdder();

    /** By transaction, how many of its records the replay wrote. */
    private final Map<Long, Integer> replayedParts = new ConcurrentHashMap<>();

    BooksCheck(Evidence evidence) {
        this.evidence = evidence;
        accounts = evidence.general(Accounted.class)
                .sorted(Comparator.comparingInt(Accounted::flip))
                .toList();
        replay = evidence.general(Replayed.class).findAny();
        leftOut = evidence.general(LeftOut.class).map(LeftOut::producer).collect(Collectors.toSet());
    }

    @Override
    public void examine(PartitionHistory partition) {
        Set<Long> kept = partition.visible.records().stream().map(Read::id).collect(Collectors.toSet());
        Set<Long> copies = copies(partition, kept);
        // An old writer may acknowledge a commit while its failover runs. The next one does not lose that again.
        Set<Long> charged = new HashSet<>();
        for (Accounted account : accounts) {
            Flip flip = evidence.timeline().flips().get(account.flip());
            Set<Long> named = named(partition, account, kept);
            for (Sent sent : partition.sent.values()) {
                if (!kept.contains(sent.id())
                        && tookEffectAndWasLost(partition, flip, sent)
                        && charged.add(sent.id())) {
                    requireInBooks(partition, account, sent, named, copies);
                }
            }
        }
    }

    private void requireInBooks(
            PartitionHistory partition, Accounted account, Sent sent, Set<Long> named, Set<Long> copies) {
        Flip flip = evidence.timeline().flips().get(account.flip());
        String lost = describe(sent) + " was lost at " + flip.describe();
        boolean complete = account.unknown().isEmpty();
        boolean onDisk = sent.offset() < evidence.excuses().lostWithPowerFrom(flip, partition.number);
        // After a loss of power, the marker may be gone although the record is not.
        boolean knowable = !evidence.layout().profile().shortRetention()
                && onDisk
                && (sent.transaction() == 0 || flip.step() != Step.FAILOVER_POWER_LOSS);
        if (!named.contains(sent.id()) && (complete || (knowable && !inDoubt(account, sent)))) {
            partition.report(
                    Rule.LOSS_ACCOUNTED,
                    lost + ", but lost leaves it out and "
                            + (complete ? "says that it is complete" : "gives " + account.unknown()));
        }
        if (sent.transaction() == 0
                && sent.doneUs() < account.keptUntilUs()
                && evidence.timeline().faults().stream()
                        .noneMatch(fault -> fault.what().contains("clock"))) {
            partition.report(
                    Rule.LOSS_ACCOUNTED,
                    lost + ", whose loss window begins later, " + Clock.format(account.keptUntilUs()));
        }
        if (named.contains(sent.id())
                && !copies.contains(sent.id())
                && replay.filter(run -> run.whole() || (knowable && !mayBeLeftOut(sent)))
                        .isPresent()) {
            partition.report(Rule.REPLAYED_ONCE, lost + ", and the replay did not put it back");
        }
    }

    /** A transaction's part in the compacted topic may be doubtful, which the replay counts without naming its producer. */
    private boolean mayBeLeftOut(Sent sent) {
        return sent.transaction() != 0
                && (evidence.layout().profile().compacted()
                        || leftOut.contains(evidence.layout().kafkaName(Client.ownerOf(sent.id()))));
    }

    /** The account itself says that this producer's open records may have committed. */
    private boolean inDoubt(Accounted account, Sent sent) {
        return sent.transaction() != 0
                && account.unknown().contains(evidence.layout().kafkaName(Client.ownerOf(sent.id())) + " ");
    }

    /** Whether the old writer had told its producer that the record counts, and the failover took it. */
    private boolean tookEffectAndWasLost(PartitionHistory partition, Flip flip, Sent sent) {
        if (!sent.acknowledged()
                || sent.doneUs() > flip.endUs()
                || partition.cleaned(sent.offset())
                || partition.compacted
                || partition.tears.discarded(sent)) {
            return false;
        }
        if (sent.transaction() == 0) {
            return sent.offset() >= 0
                    && partition.cutOff(sent).filter(flip::equals).isPresent();
        }
        Ended end = evidence.ended().get(sent.transaction());
        return end != null
                && end.outcome() == Outcome.COMMITTED
                && !partition.torn(sent.transaction())
                && end.doneUs() < flip.endUs()
                && end.doneUs() > evidence.excuses().reignStartUs(flip);
    }

    private Set<Long> named(PartitionHistory partition, Accounted account, Set<Long> kept) {
        Set<Long> named = new HashSet<>();
        for (Read read : partition.readsOf(new Client(Role.LOST, account.flip()))) {
            listed.increment();
            // A retry may have reached the writer after the account was given.
            boolean there = kept.contains(read.id())
                    && partition
                            .sendOf(read)
                            .filter(sent -> sent.doneUs() < account.atUs())
                            .isPresent();
            flaw(partition, read, there, named)
                    .ifPresent(flaw -> partition.report(
                            Rule.LOSS_ACCOUNTED,
                            "lost names " + Client.describe(read.id()) + " at offset " + read.offset() + flaw));
        }
        return named;
    }

    private Set<Long> copies(PartitionHistory partition, Set<Long> kept) {
        Site writer = evidence.timeline().lastWriter();
        Set<Long> copies = new HashSet<>();
        List<Read> reads = partition.readsOf(Role.REPLAY_SCANNER.at(writer));
        for (Read read : reads) {
            replayed.increment();
            replayedParts.merge(read.transaction(), 1, Integer::sum);
            flaw(partition, read, kept.contains(read.id()), copies)
                    .ifPresent(flaw -> partition.report(
                            Rule.REPLAYED_ONCE,
                            "the replay wrote " + Client.describe(read.id()) + " at offset " + read.offset() + flaw));
        }
        Log mirrored = new Log(partition.readsOf(Role.REPLAY_SCANNER.at(writer.other())));
        if (!partition.compacted && !reads.stream().allMatch(mirrored::holds)) {
            partition.report(Rule.COPIES_EQUAL, "the standby lacks records that the replay wrote");
        }
        if (partition.compacted) {
            requireNoOlderValue(partition, reads);
        }
        return copies;
    }

    /** Why a record must be neither named as gone nor replayed. */
    private Optional<String> flaw(PartitionHistory partition, Read read, boolean onWriter, Set<Long> earlier) {
        Ended end = evidence.ended().get(read.transaction());
        if (!earlier.add(read.id())) {
            return Optional.of(" a second time");
        } else if (partition.sendOf(read).isEmpty()) {
            return Optional.of(", which nobody sent there");
        } else if (onWriter) {
            return Optional.of(", which the writer has");
        }
        return end != null && end.outcome() == Outcome.ABORTED && !partition.torn(end.transaction())
                ? Optional.of(", whose producer aborted it")
                : Optional.empty();
    }

    private static void requireNoOlderValue(PartitionHistory partition, List<Read> copies) {
        Map<Long, Integer> keys =
                partition.keys.stream().collect(Collectors.toMap(Keyed::id, Keyed::key, (one, same) -> one));
        Map<Integer, Sent> latest = new HashMap<>();
        partition
                .visible
                .records()
                .forEach(read ->
                        partition.sendOf(read).ifPresent(sent -> latest.put(keys.getOrDefault(sent.id(), -1), sent)));
        for (Read copy : copies) {
            Sent newer = latest.get(keys.getOrDefault(copy.id(), -2));
            if (newer != null
                    && partition
                            .sendOf(copy)
                            .filter(old -> old.doneUs() < newer.sentUs())
                            .isPresent()) {
                partition.report(
                        Rule.REPLAYED_ONCE,
                        "the replay wrote " + Client.describe(copy.id()) + " over " + describe(newer)
                                + " which is its key's newer value");
            }
        }
    }

    @Override
    public void conclude() {
        Profile profile = evidence.layout().profile();
        boolean forgets = profile.deletes() || profile.shortRetention() || profile.compacted();
        boolean damaged = profile.faultsInFlips()
                || evidence.timeline().faults().stream().anyMatch(fault -> fault.unclean() || fault.lostFrom() != null)
                || profile.steps().contains(Step.FAULT);
        if (!damaged) {
            // A deletion explains neither a loss of power nor a commit whose outcome is unknown.
            accounts.stream()
                    .filter(account -> forgets
                            ? DAMAGE.matcher(account.unknown()).find()
                            : !account.unknown().isEmpty())
                    .forEach(account -> evidence.findings()
                            .add(
                                    Rule.LOSS_ACCOUNTED,
                                    "lost is incomplete with nothing to explain it: " + account.unknown()));
            if (forgets
                    ? !leftOut.isEmpty() && !profile.compacted() && !profile.shortRetention()
                    : replay.filter(run -> !run.whole()).isPresent()) {
                evidence.findings()
                        .add(Rule.REPLAYED_ONCE, "the replay left records out with nothing to explain it: " + leftOut);
            }
        }
        replayedParts.forEach((transaction, parts) -> {
            Ended end = evidence.ended().get(transaction);
            if (end != null
                    && parts != end.records()
                    && evidence.timeline().faults().stream().noneMatch(Fault::unclean)) {
                evidence.findings()
                        .add(
                                Rule.REPLAYED_ONCE,
                                "the replay wrote " + parts + " records of " + TransactionCheck.describeEnd(end));
            }
        });
    }

    void addTo(Map<String, Number> figures) {
        if (!accounts.isEmpty()) {
            figures.put("records_listed_lost", listed.sum());
        }
        replay.ifPresent(run -> figures.put("records_replayed", replayed.sum()));
    }
}
