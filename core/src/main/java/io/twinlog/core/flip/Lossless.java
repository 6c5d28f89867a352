package io.twinlog.core.flip;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.twinlog.core.NoAnswer;
import io.twinlog.core.call.LeaseCalls.Standing;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Order;
import io.twinlog.core.link.Protection.Stage;
import io.twinlog.core.link.Ticket;
import io.twinlog.core.sync.Names;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Whether a failover of a synchronous link takes back nothing. What nobody can vouch for is a doubt. Each doubt completes
 * "since ...".
 */
final class Lossless {
    private static final Duration PATIENCE = Duration.ofSeconds(1);

    private Lossless() {}

    /**
     * The verdict by an answer of the witness, which stands only if the witness then seals on that condition. It fails if only
     * a broker's silence is in the way.
     *
     * @param witness null if it is silent
     */
    static CompletableFuture<Optional<String>> doubt(Site site, Link standby, @Nullable Standing witness) {
        return doubt(site, standby, witness, () -> doubtOfCopies(site, standby));
    }

    /** The same, for a caller that has asked the brokers while it waited for the witness. */
    static CompletableFuture<Optional<String>> doubt(
            Site site,
            Link standby,
            @Nullable Standing witness,
            Supplier<CompletableFuture<Optional<String>>> ofCopies) {
        Optional<String> leases = doubtOfLeases(site, standby, witness);
        return leases.isPresent()
                ? completedFuture(leases)
                : ofCopies.get().thenApply(copies -> copies.or(() -> doubtOfDisks(site, standby)));
    }

    /** The same for a failover that does not wait for a silent broker. */
    static CompletableFuture<Optional<String>> doubtAtOnce(Site site, Link standby, @Nullable Standing witness) {
        return doubt(site, standby, witness).exceptionally(silence -> Optional.of(Words.cause(silence)));
    }

    /** A failover with that verdict. One of an asynchronous link has none. */
    static CompletableFuture<Order> judge(Site site, Link standby, Standing witness, Order failover) {
        return standby.spec().synchronous()
                ? doubtAtOnce(site, standby, witness).thenApply(doubt -> failover.judged(doubt.orElse(null)))
                : completedFuture(failover);
    }

    /** For a status, on either side, by what this broker last heard. */
    static Optional<String> lastDoubt(Site site, Link link, Contacts contacts) {
        if (!link.state().inOffice()) {
            return doubtOfLeases(site, link, contacts.witness.standing())
                    .or(() -> leaderless(site, link))
                    .or(() -> site.logs.doubt(link))
                    .or(() -> doubtOfDisks(site, link));
        }
        Link standby = contacts.livePeer();
        if (link.spec().paused() || link.state().protection().degraded()) {
            return Optional.of(
                    link.spec().paused() ? "the link is paused" : "the writer does not wait for the standby");
        }
        if (standby == null || contacts.witness.standing() == null) {
            return Optional.of("the " + (standby == null ? "standby" : "witness") + " does not answer");
        }
        return standby.state().protection().stage() == Stage.LEVEL
                        && standby.state().levelSince().equals(link.state().unbrokenSince())
                ? Optional.ofNullable(contacts.peersDoubt())
                : Optional.of("the standby is not level yet");
    }

    /** The standby's own grants need no look, since it refuses a degraded lease while it is level. */
    private static Optional<String> doubtOfLeases(Site site, Link standby, @Nullable Standing witness) {
        if (standby.state().protection().stage() != Stage.LEVEL) {
            return Optional.of(
                    standby.spec().paused()
                            ? "the link is paused"
                            : "this cluster may lack what the writer acknowledged without waiting for it");
        }
        if (witness == null) {
            return Optional.of("only the witness could tell whether the writer went on without the standby");
        }
        Ticket unbroken = witness.unbrokenSince();
        if (unbroken == null) {
            return Optional.of("the witness has not heard from the writer since it started");
        }
        if (!standby.state().levelSince().atLeast(unbroken)) {
            return Optional.of("the writer went on without the standby");
        }
        return site.isSealedBy(standby, witness.boot()) ? Optional.empty() : Optional.of(Words.UNPINNED);
    }

    /** Fails unless every live broker answers. */
    static CompletableFuture<Optional<String>> doubtOfCopies(Site site, Link standby) {
        UUID id = standby.spec().id();
        return Rounds.askAll(site, new DriverCalls.AskLogs(id), PATIENCE).handle((brokers, failure) -> {
            if (failure != null) {
                throw new NoAnswer("a broker of the standby has not said that its copies are whole ("
                        + Words.cause(failure) + ")");
            }
            brokers.forEach(logs -> site.continuity.heard(id, logs));
            return leaderless(site, standby)
                    .or(() -> brokers.stream()
                            .map(DriverCalls.LogsState::doubt)
                            .filter(Objects::nonNull)
                            .findFirst());
        });
    }

    private static Optional<String> leaderless(Site site, Link standby) {
        List<String> leaderless = site.cluster.leaderless(standby);
        return leaderless.isEmpty()
                ? Optional.empty()
                : Optional.of("no broker of the standby leads " + Names.some(leaderless));
    }

    private static Optional<String> doubtOfDisks(Site site, Link standby) {
        return site.continuity.holds(standby.spec().id())
                ? Optional.empty()
                : Optional.of("all of the standby's brokers have restarted since it was compared with the writer");
    }
}
