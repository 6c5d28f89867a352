package io.twinlog.core.flip;

import io.twinlog.core.Call;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.ProtocolVersion;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Phase;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps a question at a fenced writer, so that the news of its handover has a connection waiting. The writer's own call
 * leaves when all its parts dial the other cluster, and often had to open one. See journal/prepared-switchover.md.
 */
final class HandoverNews {
    private static final Duration HELD = Duration.ofSeconds(1);

    /** To the writer's driver, which answers once it is no longer fenced, or after a second. */
    record AwaitHandover(UUID link) implements Call<DriverCalls.News> {}

    private final Site site;
    private final Pilots pilots;
    private final Set<UUID> asking = new HashSet<>();

    HandoverNews(Site site, Pilots pilots) {
        this.site = site;
        this.pilots = pilots;
    }

    /** On the standby. After a failure the heartbeats bring the news. */
    void expect(Link standby) {
        UUID id = standby.spec().id();
        if (site.cluster.protocolWith(standby) < ProtocolVersion.SEVENTH || !asking.add(id)) {
            return;
        }
        site.call(Address.peer(standby.spec()), new AwaitHandover(id), HELD.plus(Site.QUICK))
                .whenComplete((news, failure) -> {
                    asking.remove(id);
                    Link writer = failure == null ? news.link() : null;
                    if (writer != null) {
                        site.link(id)
                                .filter(now -> now.spec()
                                        .peerClusterId()
                                        .equals(standby.spec().peerClusterId()))
                                .ifPresent(now -> heard(now, writer));
                    }
                });
    }

    private void heard(Link standby, Link writer) {
        pilots.contacts(standby).hear(writer);
        if (writer.phase() == Phase.FENCED && standby.phase() == Phase.FOLLOWING && site.cluster.isDriver()) {
            expect(standby);
        }
    }

    CompletableFuture<DriverCalls.News> serve(AwaitHandover call) {
        return site.await(() -> !site.sees(call.link(), state -> state.phase() == Phase.FENCED), HELD)
                .thenApply(moved -> new DriverCalls.News(site.link(call.link()).orElse(null), null));
    }
}
