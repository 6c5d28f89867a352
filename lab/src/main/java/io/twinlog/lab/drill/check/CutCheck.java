package io.twinlog.lab.drill.check;

import static io.twinlog.lab.drill.check.PartitionHistory.describe;

import io.twinlog.lab.drill.plan.Client.Role;
import io.twinlog.lab.drill.plan.Site;
import io.twinlog.lab.drill.record.Clock;
import io.twinlog.lab.drill.record.Event.Read;
import io.twinlog.lab.drill.record.Event.Sent;
import io.twinlog.lab.drill.record.Timeline.Flip;
import io.twinlog.lab.drill.record.Timeline.Rejoin;
import io.twinlog.lab.drill.record.Timeline.Suffix;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** P1 and P6: tests the reported cuts, suffixes and quarantine against what clients saw. */
record CutCheck(Evidence evidence) implements Check {
    /** After this long, the product's own check calls a recovery point stalled. */
    private static final long STALL_US = 10 * Clock.SECOND_US;

    @Override
    public void examine(PartitionHistory partition) {
        for (Site site : Site.values()) {
            partition.readsOf(Role.QUARANTINE.at(site)).forEach(read -> requireTruncated(partition, read));
            partition.readsOf(Role.EXPORTED_BEFORE_CUT.at(site)).forEach(read -> requireAborted(partition, read));
        }
        if (evidence.timeline().bothRunning()) {
            Arrays.stream(Site.values()).forEach(site -> requireDiscardedSaved(partition, site));
        }
        for (Flip flip : evidence.timeline().flips()) {
            Long cut = flip.cuts().get(partition.number);
            if (cut == null) {
                partition.report(Rule.CUT_REPORTED_EXACTLY, flip.describe() + " reported no cut");
                continue;
            }
            requireExact(partition, flip, cut);
            Suffix dropped = dropped(partition, flip, cut);
            if (dropped.end() > dropped.start() && !partition.transactional) {
                partition.report(
                        Rule.PLAIN_RECORDS_KEPT,
                        flip.describe() + " dropped " + dropped + ", although no transaction writes here");
            }
            if (flip.failover()) {
                requireRecent(partition, flip, cut);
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
                if (partition.tears.lowest(flip.startUs(), sent.doneUs()).orElse(cut)
                        > records.get(i).offset()) {
                    partition.report(
                            Rule.CUT_REPORTED_EXACTLY, reported + describe(sent) + " is newer and lies below it");
                }
                return;
            }
        }
        if (first > 0
                && first < records.size()
                && partition.tears.lowest(flip.startUs(), Long.MAX_VALUE).orElse(cut) >= cut
                && records.get(first - 1).leaderEpoch() >= records.get(first).leaderEpoch()) {
            partition.report(
                    Rule.CUT_REPORTED_EXACTLY,
                    reported + "leader epoch " + records.get(first).leaderEpoch() + " runs across it");
        }
    }

    /** A mirror that has stalled in one partition keeps every promise, as long as the failover reports what that costs. */
    private void requireRecent(PartitionHistory partition, Flip flip, long cut) {
        long sinceUs = evidence.excuses().reignStartUs(flip);
        long untilUs = evidence.excuses().mirroredUntilUs(flip) - STALL_US;
        partition.sent.values().stream()
                .filter(sent -> sent.acknowledged() && sent.offset() >= cut && sent.doneUs() < untilUs)
                .filter(sent -> sent.doneUs() > sinceUs && !partition.tears.discarded(sent))
                .filter(sent -> partition.cutOff(sent).filter(flip::equals).isPresent())
                .findFirst()
                .ifPresent(sent -> partition.report(
                        Rule.LOSS_BOUNDED,
                        describe(sent) + " was lost at " + flip.describe()
                                + ", although it had had 15 s without trouble to cross"));
    }

    private void requireSaved(PartitionHistory partition, Flip flip, long cut, Rejoin rejoin) {
        Suffix suffix = rejoin.suffixes().getOrDefault(partition.number, new Suffix(cut, cut));
        Suffix dropped = dropped(partition, flip, cut);
        String reported = "the rejoin after " + flip.describe() + " reported " + suffix + " for the cut at " + cut;
        if (suffix.end() > suffix.start() && (suffix.start() > cut || suffix.start() < partition.sharedBelow(flip))) {
            partition.report(Rule.SUFFIX_REPORTED, reported);
        }
        Set<Place> savedByOld = exported(partition, flip.from());
        Set<Place> savedByNew = exported(partition, flip.to());
        Set<Place> acknowledged = new HashSet<>();
        long onDiskBelow = evidence.excuses().lostWithPowerFrom(flip, partition.number);
        for (Sent sent : partition.sent.values()) {
            if (!sent.acknowledged()
                    || partition.log.holds(sent)
                    || partition.tears.discarded(sent)
                    || partition.cutOff(sent).filter(flip::equals).isEmpty()
                    // The new writer may have taken this one, and cleaned it away since.
                    || (partition.cleaned(sent.offset())
                            && (sent.doneUs() > flip.startUs() || crossed(partition, flip, sent, cut)))) {
                continue;
            }
            Place place = new Place(sent.offset(), sent.id());
            acknowledged.add(place);
            boolean onDisk = sent.offset() < onDiskBelow;
            if (onDisk && !suffix.contains(sent.offset())) {
                partition.report(Rule.SUFFIX_REPORTED, describe(sent) + " was lost, but " + reported);
            } else if (onDisk && !savedByOld.contains(place)) {
                partition.report(
                        Rule.SUFFIX_QUARANTINED,
                        describe(sent) + " was lost and is not in the export of " + flip.from());
            }
            if (dropped.contains(sent.offset())
                    && partition.sharedBelow(flip) == cut
                    && !savedByNew.contains(place)
                    && !(savedByOld.contains(place) && partition.tears.replaces(sent, dropped.end()))) {
                partition.report(
                        Rule.SUFFIX_QUARANTINED,
                        describe(sent) + " was cut off and is not in the export of " + flip.to());
            }
        }
        servedPastCut(partition, flip, cut, rejoin)
                .filter(read -> read.offset() < onDiskBelow && !acknowledged.contains(Place.of(read)))
                .forEach(read -> {
                    if (!suffix.contains(read.offset())) {
                        partition.report(Rule.SUFFIX_REPORTED, describe(read) + ", but " + reported);
                    } else if (!savedByOld.contains(Place.of(read))) {
                        partition.report(
                                Rule.SUFFIX_QUARANTINED,
                                describe(read) + ", which was lost and is not in the export of " + flip.from());
                    }
                });
    }

    /** What the old writer served from the cut on is in its suffix, whatever its producer was told. */
    private Stream<Read> servedPastCut(PartitionHistory partition, Flip flip, long cut, Rejoin rejoin) {
        long sinceUs = evidence.excuses().reignStartUs(flip);
        return partition.readsOf(Role.WATCHER.at(flip.from())).stream()
                .filter(read -> read.offset() >= cut && read.atUs() > sinceUs && read.atUs() < rejoin.startUs())
                .filter(read -> partition
                        .sendOf(read)
                        .filter(sent -> sent.sentUs() < flip.endUs())
                        .isPresent())
                .filter(read -> !partition.tears.overwritten(read, rejoin.startUs()));
    }

    /** What a standby had served and then dropped, to follow the writer's unclean election, may have been the last copy. */
    private void requireDiscardedSaved(PartitionHistory partition, Site site) {
        if (partition.tears.unseen()) {
            return;
        }
        Set<Place> saved = exported(partition, site);
        partition.readsOf(Role.WATCHER.at(site)).stream()
                .filter(read ->
                        partition.tears.discarded(read) && evidence.excuses().writerAt(read.atUs()) != site)
                .filter(read -> !partition.log.holds(read) && !partition.cleaned(read.offset()))
                .filter(read -> partition
                        .sendOf(read)
                        .filter(sent -> sent.offset() == read.offset() && partition.tears.discarded(sent))
                        .isPresent())
                .filter(read -> !saved.contains(Place.of(read)))
                .forEach(read -> partition.report(
                        Rule.SUFFIX_QUARANTINED,
                        describe(read) + ", which an unclean election discarded, but it is not in the export of "
                                + site));
    }

    /** What the new writer dropped of the old one's last history. A failover also lists a discarded one that it was still dropping. */
    private Suffix dropped(PartitionHistory partition, Flip flip, long cut) {
        Suffix dropped = flip.dropped().get(partition.number);
        long tornFrom = partition
                .tears
                .lowest(evidence.excuses().reignStartUs(flip), flip.startUs())
                .orElse(Long.MAX_VALUE);
        return dropped == null || (dropped.start() >= tornFrom && partition.tears.reused(dropped.start()))
                ? new Suffix(cut, cut)
                : dropped;
    }

    /** Whether this is the last that the new writer served at its offset. */
    private static boolean crossed(PartitionHistory partition, Flip flip, Sent sent, long cut) {
        return sent.offset() < cut
                && partition.readsOf(Role.WATCHER.at(flip.to())).stream()
                        .filter(read -> read.offset() == sent.offset())
                        .reduce((earlier, later) -> later)
                        .filter(read -> read.id() == sent.id())
                        .isPresent();
    }

    private record Place(long offset, long id) {
        static Place of(Read read) {
            return new Place(read.offset(), read.id());
        }
    }

    private static Set<Place> exported(PartitionHistory partition, Site site) {
        return partition.readsOf(Role.QUARANTINE.at(site)).stream()
                .map(Place::of)
                .collect(Collectors.toSet());
    }

    /** The export says that this record had crossed, and is in the log as an aborted one. */
    private static void requireAborted(PartitionHistory partition, Read exported) {
        if (partition.cleaned(exported.offset())
                || partition.torn(exported.transaction())
                || partition.tears.reused(exported.offset())) {
            return;
        }
        if (partition
                .log
                .at(exported.offset())
                .filter(kept -> kept.id() == exported.id() && !partition.visible.holds(kept))
                .isEmpty()) {
            partition.report(
                    Rule.SUFFIX_QUARANTINED,
                    describe(exported) + ", which is no aborted record there; the log has "
                            + partition.log.describe(exported.offset()));
        }
    }

    /** A retry can land on the very offset from which its first copy was truncated, so that is allowed. */
    private void requireTruncated(PartitionHistory partition, Read exported) {
        Excuses excuses = evidence.excuses();
        Sent sent = partition.sent.get(exported.id());
        if (sent == null) {
            partition.report(Rule.SUFFIX_QUARANTINED, describe(exported) + ", which nobody sent there");
        } else if (partition.log.holds(sent)
                && excuses.failoversDuring(sent.sentUs(), sent.doneUs())
                        .allMatch(flip -> exported.offset() < partition.sharedBelow(flip))
                && !partition.tears.attempted(sent, exported.offset())) {
            partition.report(Rule.SUFFIX_QUARANTINED, describe(exported) + ", which was never truncated");
        }
    }
}
