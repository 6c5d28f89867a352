package io.twinlog.core.flip;

import io.twinlog.core.Futures;
import io.twinlog.core.call.Done;
import io.twinlog.core.link.Cuts;
import io.twinlog.core.link.Ending;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.NameFilter;
import io.twinlog.core.link.Uncompared;
import io.twinlog.core.producers.KeptIds;
import io.twinlog.core.producers.Outcomes;
import io.twinlog.core.producers.Settled;
import io.twinlog.core.producers.Unsettled;
import io.twinlog.core.report.AbortedTransaction;
import io.twinlog.core.report.Event;
import io.twinlog.core.report.FlipReport;
import io.twinlog.core.store.Json;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * A link's reports and events. Each is stored in the same commit as the transition that it tells of, and reaches the
 * history topic from there, so a driver that dies in between loses none.
 */
final class Logbook {
    private static final String REPORT = FlipReport.KEY;
    private static final String OUTBOX = "outbox";
    private static final String OPENED = "opened";

    /** While the history topic is unavailable, the oldest events make room. */
    private static final int MAX_WAITING = 32;

    record Outbox(List<Event> events) {}

    /** When the flip of that event opened the link. */
    record Opened(String event, long timeMs) {}

    private final Site site;
    private final Link link;
    private final Map<String, String> attachments = new HashMap<>();
    private boolean cutsFollow;

    /** Begins the attachments of a commit that follows this state of the link. */
    Logbook(Site site, Link link) {
        this.site = site;
        this.link = link;
    }

    /** The attachments for an event that needs no report. */
    static Map<String, String> note(Site site, Link link, String kind, String summary) {
        return new Logbook(site, link).add(event(site, link, kind, summary)).attachments();
    }

    /** The attachments of a commit, with its cause in the history if it ends the link's protection. */
    static Map<String, String> explaining(Site site, Transitions.Move move, Map<String, String> attachments) {
        if (!move.endsProtection()) {
            return attachments;
        }
        Logbook book = new Logbook(site, move.from());
        book.attachments.putAll(attachments);
        String summary = "Writes go on without waiting for the standby, since " + move.reason() + ".";
        return book.add(event(site, move.from(), "degraded", summary)).attachments();
    }

    static Event event(Site site, Link link, String kind, String summary) {
        String id = link.spec().id() + "/" + kind + "/" + link.state().version();
        return new Event(id, site.loop.wallMillis(), link.name(), link.generation(), kind, summary, List.of(), null);
    }

    /** An event that changes no state, and may happen again in the same one. */
    static Event occurrence(Site site, Link link, String kind, String summary) {
        String id = link.spec().id() + "/" + kind + "/" + site.randomIds.get();
        return new Event(id, site.loop.wallMillis(), link.name(), link.generation(), kind, summary, List.of(), null);
    }

    /** The report is stored without its list of cuts, which {@link Cuts} holds in less space. */
    Logbook report(FlipReport whole, ReportSlices slices) {
        attachments.putAll(slices.attachments(site, link));
        return abridged(slices.names().isEmpty() ? whole : Reports.withoutLists(whole));
    }

    /** The same for a report whose slices are stored. */
    Logbook abridged(FlipReport report) {
        attachments.put(REPORT, Json.write(report));
        String kind = Words.of(report.kind());
        String summary = (report.kind() == FlipReport.Kind.REJOIN ? "Became the standby" : "Became the writer")
                + " of generation " + report.generation() + " by " + kind + ", ordered by " + report.orderedBy()
                + (report.vouched() ? ", who vouched that the old writer was dead." : ".");
        String id = link.spec().id() + "/" + kind + "/" + report.generation();
        return add(new Event(
                id,
                report.kind() == FlipReport.Kind.REJOIN ? site.loop.wallMillis() : openedMs(id),
                link.name(),
                report.generation(),
                kind,
                summary,
                report.suffixes(),
                report));
    }

    /** A late cut stores its flip's event again, which must keep its time. */
    private long openedMs(String event) {
        Opened opened = site.cluster
                .attachment(link.name(), OPENED, Opened.class)
                .filter(stored -> stored.event().equals(event))
                .orElseGet(() -> new Opened(event, site.loop.wallMillis()));
        if (cutsFollow) {
            attachments.put(OPENED, Json.write(opened));
        }
        return opened.timeMs();
    }

    /** Comes before the report. */
    Logbook cuts(Cuts cuts) {
        cutsFollow = !cuts.pending().isEmpty();
        attachments.put(Cuts.KEY, Json.write(cuts));
        return this;
    }

    /** Comes between the cuts and the report. */
    Logbook unjudged(Cuts cuts, Set<AbortedTransaction> open, Outcomes outcomes) {
        if (cuts.ending().coordinatorsAbort()) {
            attachments.put(Outcomes.KEY, Json.write(new Outcomes.Stored(cuts.generation(), open.isEmpty(), outcomes)));
            cutsFollow |= !open.isEmpty();
            attachments.put(Unjudged.KEY, open.isEmpty() ? "" : Json.write(new Unjudged(cuts.generation(), open)));
        }
        return this;
    }

    /** Only the opening says so, and not a late cut. */
    Logbook settled(boolean all, int generation) {
        if (generation > link.generation()) {
            attachments.put(Settled.KEY, Json.write(new Settled(generation, all)));
        }
        return this;
    }

    /** The same. */
    Logbook keptIds(Cuts cuts) {
        NameFilter ids = link.spec().failover().keptIds();
        if (cuts.generation() > link.generation()
                && cuts.ending() == Ending.LOSSLESS_FAILOVER
                && !ids.include().isEmpty()) {
            attachments.put(KeptIds.KEY, Json.write(new KeptIds(cuts.generation(), ids)));
        }
        return this;
    }

    Logbook unsettled(boolean transactionsWait, int generation) {
        if (transactionsWait) {
            attachments.put(Unsettled.KEY, Json.write(new Unsettled(generation)));
        }
        return this;
    }

    Logbook compared() {
        attachments.put(Uncompared.KEY, "");
        return this;
    }

    Map<String, String> attachments() {
        return attachments;
    }

    static List<Event> waiting(Site site, Link link) {
        return site.cluster
                .attachment(link.name(), OUTBOX, Outbox.class)
                .map(Outbox::events)
                .orElse(List.of());
    }

    /** The last flip's report as it is stored. */
    static Optional<FlipReport> lastReport(Site site, Link link) {
        return site.cluster.attachment(link.name(), REPORT, FlipReport.class);
    }

    /** The cuts of this generation, if some partitions still wait for theirs, or the report for a coordinator. */
    static Optional<Cuts> unfinishedCuts(Site site, Link link) {
        return site.cluster
                .attachment(link.name(), Cuts.KEY, Cuts.class)
                .filter(cuts -> cuts.generation() == link.generation()
                        && (!cuts.pending().isEmpty() || Unjudged.of(site, link).isPresent()));
    }

    /** A stored report with all its lists. */
    static FlipReport complete(Site site, Link link, FlipReport abridged) {
        FlipReport stored = ReportSlices.whole(site, link, abridged);
        return site.cluster
                .attachment(link.name(), Cuts.KEY, Cuts.class)
                .filter(cuts -> cuts.generation() == stored.generation() && stored.kind() != FlipReport.Kind.REJOIN)
                .map(cuts -> Reports.withCuts(stored, cuts, site.cluster.topics(link.name())))
                .orElse(stored);
    }

    /** Moves the waiting events to the history. Adding one raises the link's version, so none is cleared unseen. */
    static CompletableFuture<Done> flush(Site site, Link link, Driver.Archive archive, FlipTimes times) {
        List<CompletableFuture<Done>> written = new ArrayList<>();
        for (Event event : waiting(site, link)) {
            FlipReport report = event.report() == null ? null : complete(site, link, times.complete(event.report()));
            written.add(archive.record(new Event(
                    event.id(),
                    event.timeMs(),
                    event.link(),
                    event.generation(),
                    event.kind(),
                    event.summary(),
                    report == null ? event.ranges() : report.suffixes(),
                    report)));
        }
        return site.onLoop(Futures.all(written)).thenCompose(all -> site.store(link.at(), link, Map.of(OUTBOX, "")));
    }

    /** Deletes this cluster's side of a link. No outbox is left, so the event goes to the history directly. */
    static CompletableFuture<Done> remove(Site site, Link link, Driver.Archive archive, String summary) {
        Event event = event(site, link, "link-deleted", summary);
        return site.remove(link).thenApply(removed -> {
            archive.record(event);
            // A writer outlasts its standby's side, and needs leases until then.
            if (link.state().inOffice()) {
                WitnessContact.sealDeleted(site, link);
            }
            return removed;
        });
    }

    private Logbook add(Event event) {
        String begun = attachments.get(OUTBOX);
        List<Event> events = new ArrayList<>(
                begun == null
                        ? waiting(site, link)
                        : Json.read(begun, Outbox.class).events());
        events.removeIf(earlier -> earlier.id().equals(event.id()));
        events.add(event);
        int from = Math.max(0, events.size() - MAX_WAITING);
        attachments.put(OUTBOX, Json.write(new Outbox(events.subList(from, events.size()))));
        return this;
    }
}
