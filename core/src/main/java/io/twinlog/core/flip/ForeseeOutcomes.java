package io.twinlog.core.flip;

import io.twinlog.core.Call;
import io.twinlog.core.link.LinkVersion;
import io.twinlog.core.producers.Outcomes;
import io.twinlog.core.report.AbortedTransaction;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** To a standby's driver: what a lossless failover would make of these open transactions. It changes nothing. */
public record ForeseeOutcomes(LinkVersion link, Set<AbortedTransaction> open) implements Call<Outcomes> {
    /** Fails unless every coordinator answers. */
    CompletableFuture<Outcomes> serve(Site site) {
        Findings found = new Findings();
        found.aborted.addAll(open);
        return OutcomeSearch.run(site, site.named(link.name()), found).thenApply(done -> found.outcomes);
    }
}
