package io.twinlog.core.flip;

import io.twinlog.core.call.Address;
import io.twinlog.core.call.Done;
import io.twinlog.core.call.Steps;
import io.twinlog.core.groups.ReleaseOffsets;
import io.twinlog.core.link.Change;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.NameFilter;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Positions;
import io.twinlog.core.link.Uncompared;
import io.twinlog.core.point.StoredPoint;
import io.twinlog.core.store.Json;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Ends the copies of the topics that leave a link, with the cut of a failover. No marker will reach them any more, so
 * their open transactions would hang for good, and aborting only those would tear the ones that had half arrived.
 */
final class Release {
    private final Job job;
    private final Link link;
    private final Driver.Archive archive;
    private final Findings found = new Findings();

    Release(Job job, Driver.Archive archive) {
        this.job = job;
        this.link = job.link;
        this.archive = archive;
    }

    CompletableFuture<?> run(Change change) {
        return Rejoin.endOwnGeneration(job)
                .thenCompose(ended -> job.phase("release", "cutting the copies that leave the link", this::cutRest))
                .thenCompose(cut ->
                        job.phase("release_offsets", "lowering the groups' offsets to the cuts", this::releaseOffsets))
                .thenCompose(cut -> change.kind() == Change.Kind.DELETE
                        ? job.retry(() -> Logbook.remove(
                                job.site, link, archive, "The link was deleted by " + change.orderedBy() + "."))
                        : job.commit(Transitions.released(link, change), () -> uncompared(job.site, link))
                                .thenApply(stored -> Done.DONE));
    }

    /** The notes of a standby that gains topics which it has yet to compare. */
    static Map<String, String> uncompared(Site site, Link link) {
        Map<String, String> changes = new HashMap<>(withoutOldMarks(site, link));
        List.of(Uncompared.KEY, Uncompared.UNJOINED)
                .forEach(key -> changes.put(
                        key, added(site, link, key, List.of(link.spec().topics()))));
        return changes;
    }

    /** With a mark from its earlier time in the link, a topic that comes back would seem to have caught up. */
    private static Map<String, String> withoutOldMarks(Site site, Link link) {
        StoredPoint point = new StoredPoint();
        point.update(
                site.cluster.attachmentNames(link.name()),
                key -> site.cluster
                        .attachment(link.name(), key, StoredPoint.Piece.class)
                        .orElseThrow());
        return point.retain(
                Rounds.partitions(site, link, topic -> !link.releases(topic)),
                "released-" + link.state().version());
    }

    /** On a standby that hears that added topics have joined. They count as added until its recovery point has them. */
    static Map<String, String> unjoined(Site site, Transitions.Move move) {
        Link from = move.from();
        Link to = move.to();
        return from.spec().hasJoining()
                        && !to.spec().earlier().containsAll(from.spec().earlier())
                        && to.phase().mirrors()
                ? Map.of(
                        Uncompared.UNJOINED,
                        added(site, to, Uncompared.UNJOINED, from.spec().earlier()))
                : Map.of();
    }

    private static String added(Site site, Link link, String key, List<NameFilter> selections) {
        List<NameFilter> earlier = new ArrayList<>(selections);
        site.cluster
                .attachment(link.name(), key, Uncompared.class)
                .filter(stored -> stored.isFor(link))
                .ifPresent(stored -> earlier.addAll(stored.earlier()));
        return Json.write(
                new Uncompared(link.generation(), earlier.stream().distinct().toList()));
    }

    /** Every coordinator must do it now, since the cuts go with the link. */
    private CompletableFuture<Done> releaseOffsets() {
        ReleaseOffsets step = new ReleaseOffsets(link.at(), new Positions(Map.copyOf(found.cuts)));
        return Rounds.coordinators(job.site, id -> job.site.call(new Address.Broker(id), step, Site.LONG), names -> {})
                .get();
    }

    private CompletableFuture<Done> cutRest() {
        Set<PartitionId> leaving = found.uncut(Rounds.partitions(job.site, link, link::releases));
        Steps.CutPartitions step = new Steps.CutPartitions(link.at(), leaving, false);
        return Rounds.ask(
                job.site,
                step,
                Site.LONG,
                found::add,
                () -> found.uncut(leaving).isEmpty());
    }
}
