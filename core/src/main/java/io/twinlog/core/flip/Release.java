package io.twinlog.core.flip;

import io.twinlog.core.call.Done;
import io.twinlog.core.call.Steps;
import io.twinlog.core.link.Change;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.PartitionId;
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
                .thenCompose(cut -> change.kind() == Change.Kind.DELETE
                        ? job.retry(() -> Logbook.remove(
                                job.site, link, archive, "The link was deleted by " + change.orderedBy() + "."))
                        : job.commit(Transitions.released(link, change)).thenApply(stored -> Done.DONE));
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
