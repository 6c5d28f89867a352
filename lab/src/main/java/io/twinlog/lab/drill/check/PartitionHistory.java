package io.twinlog.lab.drill.check;

import io.twinlog.lab.drill.plan.Client;
import io.twinlog.lab.drill.plan.Client.Role;
import io.twinlog.lab.drill.plan.Site;
import io.twinlog.lab.drill.record.Clock;
import io.twinlog.lab.drill.record.Event;
import io.twinlog.lab.drill.record.Event.Committed;
import io.twinlog.lab.drill.record.Event.Read;
import io.twinlog.lab.drill.record.Event.Sent;
import io.twinlog.lab.drill.record.Event.Stopped;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Everything recorded about one partition, and what the last writer's log ended up holding. */
final class PartitionHistory {
    final int number;
    final boolean transactional;
    final Map<Long, Sent> sent = new LinkedHashMap<>();
    final Map<Client, List<Read>> reads = new HashMap<>();
    final Map<Client, List<Committed>> commits = new HashMap<>();
    final Map<Client, Stopped> stops = new HashMap<>();

    /** The final log, with aborted records. */
    final Log log;

    /** The final log as a read-committed consumer sees it. */
    final Log visible;

    private final Evidence evidence;

    PartitionHistory(Evidence evidence, int number, List<Event> events) {
        this.evidence = evidence;
        this.number = number;
        this.transactional = evidence.layout().transactional(evidence.layout().topicOf(number));
        for (Event event : events) {
            if (event instanceof Sent e) {
                sent.put(e.id(), e);
            } else if (event instanceof Read e) {
                reads.computeIfAbsent(e.reader(), c -> new ArrayList<>()).add(e);
            } else if (event instanceof Committed e) {
                commits.computeIfAbsent(e.group(), c -> new ArrayList<>()).add(e);
            } else if (event instanceof Stopped e) {
                stops.put(e.reader(), e);
            }
        }
        Site writer = evidence.timeline().lastWriter();
        this.log = finalLog(writer, false);
        this.visible = transactional ? finalLog(writer, true) : log;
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
        if (!committed || !evidence.layout().profile().shortRetention()) {
            return new Log(seen);
        }
        // A lost region's watcher is never told that a commit which it saw below the cut was undone.
        Log other = new Log(readsOf(finalReader(site.other(), true)));
        return new Log(seen.stream()
                .filter(read -> other.holds(read)
                        || evidence.excuses().failoversSeenBy(read).findAny().isEmpty())
                .toList());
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
