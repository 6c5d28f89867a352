package io.twinlog.lab.drill.check;

import io.twinlog.lab.drill.plan.Client;
import io.twinlog.lab.drill.plan.Client.Role;
import io.twinlog.lab.drill.plan.Site;
import io.twinlog.lab.drill.record.Clock;
import io.twinlog.lab.drill.record.Event;
import io.twinlog.lab.drill.record.Event.Committed;
import io.twinlog.lab.drill.record.Event.Ended;
import io.twinlog.lab.drill.record.Event.Fetched;
import io.twinlog.lab.drill.record.Event.Keyed;
import io.twinlog.lab.drill.record.Event.Made;
import io.twinlog.lab.drill.record.Event.OutOfRange;
import io.twinlog.lab.drill.record.Event.Outcome;
import io.twinlog.lab.drill.record.Event.Read;
import io.twinlog.lab.drill.record.Event.Sent;
import io.twinlog.lab.drill.record.Event.Stopped;
import io.twinlog.lab.drill.record.Event.Unanswered;
import io.twinlog.lab.drill.record.Timeline.Flip;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Everything recorded about one partition, and what the last writer's log ended up holding. */
final class PartitionHistory {
    final int number;
    final boolean transactional;
    final boolean compacted;
    final Tears tears;
    final Map<Long, Sent> sent = new LinkedHashMap<>();
    final Map<Client, List<Read>> reads = new HashMap<>();
    final Map<Client, List<Committed>> commits = new HashMap<>();
    final Map<Client, Stopped> stops = new HashMap<>();
    final List<Unanswered> unanswered = new ArrayList<>();
    final List<Fetched> fetched = new ArrayList<>();
    final List<Keyed> keys = new ArrayList<>();
    final List<Made> made = new ArrayList<>();
    final List<OutOfRange> resets = new ArrayList<>();

    /** The final log, with aborted records. */
    final Log log;

    /** The final log as a read-committed consumer sees it. */
    final Log visible;

    /** Kafka leaves a transaction whose marker an unclean election discarded open until its producer next writes here. */
    final long hangsFrom;

    private final Set<Long> behindHang = new HashSet<>();
    private final Evidence evidence;
    private final Map<Long, Long> sharedBelow = new HashMap<>();

    PartitionHistory(Evidence evidence, int number, List<Event> events) {
        this.evidence = evidence;
        this.number = number;
        this.transactional = evidence.layout().transactional(evidence.layout().topicOf(number));
        this.compacted = evidence.layout().compacted(evidence.layout().topicOf(number));
        this.tears = new Tears(evidence.timeline(), number, compacted);
        for (Event event : events) {
            if (event instanceof Sent e) {
                sent.put(e.id(), e);
            } else if (event instanceof Read e) {
                reads.computeIfAbsent(e.reader(), c -> new ArrayList<>()).add(e);
            } else if (event instanceof Committed e) {
                commits.computeIfAbsent(e.group(), c -> new ArrayList<>()).add(e);
            } else if (event instanceof Stopped e) {
                stops.put(e.reader(), e);
            } else if (event instanceof Unanswered e) {
                unanswered.add(e);
            } else if (event instanceof Fetched e) {
                fetched.add(e);
            } else if (event instanceof Keyed e) {
                keys.add(e);
            } else if (event instanceof Made e) {
                made.add(e);
            } else if (event instanceof OutOfRange e) {
                resets.add(fromCut(e));
            }
        }
        resets.removeIf(this::bridge);
        Site writer = evidence.timeline().lastWriter();
        this.log = finalLog(writer, false);
        this.visible = transactional ? finalLog(writer, true) : log;
        this.hangsFrom = Optional.ofNullable(stops.get(finalReader(writer, true)))
                .flatMap(stop -> log.at(stop.position()))
                .filter(first -> torn(first.transaction()) && !endedByNext(first))
                // A cut aborts all that is open.
                .filter(first -> evidence.timeline().flips().stream()
                        .allMatch(flip -> Excuses.pastCut(flip, number, first.offset())))
                .map(Read::offset)
                .orElse(Long.MAX_VALUE);
        log.records().subList(log.indexFrom(hangsFrom), log.records().size()).stream()
                .map(Read::transaction)
                .filter(id -> id != 0)
                .forEach(behindHang::add);
    }

    /** Whether the producer went on to end another transaction here, whose marker ends this one too. */
    private boolean endedByNext(Read first) {
        return log
                .records()
                .subList(log.indexFrom(first.offset()), log.records().size())
                .stream()
                .filter(later -> Client.ownerOf(later.id()).equals(Client.ownerOf(first.id())))
                .flatMap(later -> Stream.ofNullable(evidence.ended().get(later.transaction())))
                .anyMatch(end -> end.outcome() == Outcome.COMMITTED
                        && !tears.torn(end)
                        && tears.lowest(end.beganUs(), Long.MAX_VALUE).isEmpty()
                        && end.doneUs() <= evidence.timeline().endUs());
    }

    /** Where retention is short nothing is left to scan, and the watchers' records stand in. */
    Client finalReader(Site site, boolean committed) {
        if (evidence.layout().profile().shortRetention()) {
            return (committed ? Role.COMMITTED_WATCHER : Role.WATCHER).at(site);
        }
        return (committed ? Role.COMMITTED_SCANNER : Role.SCANNER).at(site);
    }

    boolean fullyRecorded() {
        return stops.containsKey(finalReader(evidence.timeline().lastWriter(), false));
    }

    Log finalLog(Site site, boolean committed) {
        List<Read> seen = readsOf(finalReader(site, committed));
        if (!evidence.layout().profile().shortRetention()) {
            return new Log(seen);
        }
        Log other = new Log(readsOf(finalReader(site.other(), committed)));
        return new Log(seen.stream()
                .filter(read -> other.holds(read) || !mayBeUndone(read, committed))
                .toList());
    }

    /**
     * A watcher is never told that a commit which it saw below the cut was undone. Nor is it seen to go back over a dropped
     * record whose offset now holds a marker.
     */
    private boolean mayBeUndone(Read read, boolean committed) {
        Optional<Sent> record = sendOf(read);
        Ended end = evidence.ended().get(read.transaction());
        return (committed && end != null && tears.torn(end))
                || (tears.discarded(read) && record.filter(tears::discarded).isPresent())
                || evidence.excuses()
                        .failoversSeenBy(read)
                        .anyMatch(flip -> committed
                                || (Excuses.pastCut(flip, number, read.offset())
                                        && record.filter(old -> old.sentUs() < flip.endUs())
                                                .isPresent()));
    }

    /**
     * A watcher that starts over after a truncation may find the log start moving, over what it has read before. Those
     * readings then stand for the ones that it skips. Returns whether they do.
     */
    private boolean bridge(OutOfRange reset) {
        List<Read> all = readsOf(reset.reader());
        List<Read> before =
                all.stream().takeWhile(read -> read.atUs() < reset.atUs()).toList();
        if (reset.logStart() <= reset.offset()
                || before.stream().noneMatch(read -> read.offset() >= reset.logStart() && !mayBeUndone(read, false))) {
            return false;
        }
        all.addAll(
                before.size(),
                new Log(before.stream()
                                .filter(read -> reset.expired(read.offset()))
                                .toList())
                        .records());
        return true;
    }

    /** A watcher of a lost region that had read past the cut has missed the new history from there on. */
    private OutOfRange fromCut(OutOfRange reset) {
        long from = evidence.timeline().flips().stream()
                .filter(flip -> flip.failover()
                        && reset.reader().site().equals(Optional.of(flip.from()))
                        && reset.logStart() > reset.offset())
                .filter(flip -> reset.atUs() > flip.endUs()
                        && reset.atUs() < evidence.excuses().nextFlipUs(flip))
                .map(flip -> flip.cuts().getOrDefault(number, reset.offset()))
                .reduce(reset.offset(), Math::min);
        return new OutOfRange(number, reset.reader(), from, reset.logStart(), reset.atUs());
    }

    /** Whether retention took this offset before a watcher got to it, so that its recording says nothing of it. */
    boolean expired(long offset) {
        return !resets.isEmpty()
                && evidence.layout().profile().shortRetention()
                && resets.stream().anyMatch(reset -> reset.expired(offset));
    }

    /** Whether the final log's lack of anything at this offset proves nothing. */
    boolean cleaned(long offset) {
        return expired(offset) || (compacted && log.at(offset).isEmpty());
    }

    /** Whether this was acknowledged at or past a later failover's cut, so that no cleaner is needed to explain its absence. */
    boolean surelyLost(Read read) {
        return sendOf(read)
                .filter(record -> record.acknowledged() && record.offset() == read.offset())
                .filter(record -> cutOff(record)
                        .filter(flip ->
                                record.doneUs() < flip.startUs() && Excuses.pastCut(flip, number, record.offset()))
                        .isPresent())
                .isPresent();
    }

    /** Whether an unclean election tore this transaction here, or left one open that hides it. */
    boolean torn(long transaction) {
        Ended end = evidence.ended().get(transaction);
        return end != null && (tears.torn(end) || behindHang.contains(transaction));
    }

    /** Where the old writer's log and the new one's parted: the cut, or lower after an election that the standby never heard of. */
    long sharedBelow(Flip flip) {
        return sharedBelow.computeIfAbsent(flip.startUs(), key -> {
            long cut = flip.cuts().getOrDefault(number, 0L);
            Excuses excuses = evidence.excuses();
            long sinceUs = Math.max(excuses.reignStartUs(flip), excuses.mirroredUntilUs(flip));
            return Math.min(
                    cut,
                    tears.unheard(
                                    sinceUs,
                                    flip,
                                    // The cleaner may since have removed what the new writer served.
                                    electedUs -> Stream.concat(
                                                    log.records().stream(),
                                                    readsOf(Role.WATCHER.at(flip.to())).stream())
                                            .filter(read -> read.offset() < cut)
                                            .flatMap(read -> sendOf(read).stream())
                                            .noneMatch(kept -> kept.sentUs() > electedUs))
                            .orElse(cut));
        });
    }

    /** The failover that may have cut off a record which was acknowledged at this offset. */
    Optional<Flip> cutOff(Sent record) {
        return evidence.excuses()
                .failoversDuring(record.sentUs(), record.doneUs())
                .filter(flip -> record.offset() >= sharedBelow(flip))
                .findFirst();
    }

    List<Read> readsOf(Client reader) {
        return reads.getOrDefault(reader, List.of());
    }

    Optional<Sent> sendOf(Read read) {
        return Optional.ofNullable(sent.get(read.id()));
    }

    /** Whether the record was acknowledged before the drill ended, and so has to be dealt with. */
    boolean due(Read read) {
        return sendOf(read)
                .filter(s -> s.doneUs() <= evidence.timeline().endUs())
                .isPresent();
    }

    /** Another shard may still be at work after this partition's final reading. */
    boolean afterFinalReading(long offset, long atUs) {
        Stopped stop = stops.get(finalReader(evidence.timeline().lastWriter(), false));
        return atUs > evidence.timeline().endUs() && stop != null && offset >= stop.logEnd();
    }

    void report(Rule rule, String what) {
        evidence.findings().add(rule, evidence.layout().name(number) + ": " + what);
    }

    /** Whether an unclean election made this answer true. */
    boolean torn(OutOfRange reset) {
        return tears.beyond(reset.offset(), reset.atUs(), sent.values());
    }

    static String describe(Sent sent) {
        return Client.describe(sent.id()) + ", sent " + Clock.format(sent.sentUs())
                + (sent.acknowledged() ? " and acknowledged at offset " + sent.offset() + " " : " and failed ")
                + Clock.format(sent.doneUs()) + ",";
    }

    static String describe(Read read) {
        return read.reader() + " read " + Client.describe(read.id()) + " at offset " + read.offset() + " (leader epoch "
                + read.leaderEpoch() + ") " + Clock.format(read.atUs());
    }
}
