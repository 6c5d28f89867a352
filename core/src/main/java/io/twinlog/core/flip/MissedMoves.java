package io.twinlog.core.flip;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.twinlog.core.call.Address;
import io.twinlog.core.call.Done;
import io.twinlog.core.flip.Transitions.Move;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkState;
import io.twinlog.core.link.Links;
import io.twinlog.core.link.Members;
import io.twinlog.core.link.Serving;
import io.twinlog.core.move.MoveCalls;
import io.twinlog.core.sync.LinkRules;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Brings two clusters to the same names in each link when their counts of moves differ, as after a restore. All links change
 * at once, since a name that was in none for a moment would take writes on both clusters.
 */
final class MissedMoves {
    /** Whose word counts: the later generation's, then the later term's, then the writer's. */
    private static final List<Comparator<LinkState>> PRECEDENCE = List.of(
            Comparator.comparingInt(state -> state.ticket().generation()),
            Comparator.comparingInt(state -> state.ticket().term()),
            Comparator.comparing(state -> state.phase().writerSide()),
            Comparator.comparingInt(LinkState::moves));

    private final Site site;
    private final Function<Link, Contacts> contacts;
    private boolean asking;

    MissedMoves(Site site, Function<Link, Contacts> contacts) {
        this.site = site;
        this.contacts = contacts;
    }

    /** The other cluster's state, unless this one must not copy its settings yet. News may be late, so that is safe. */
    static @Nullable Link toReactTo(Link own, @Nullable Link peer) {
        boolean apart = own.state().transfer() != null
                || (peer != null && peer.state().moves() != own.state().moves());
        return apart && !own.state().inOffice() ? null : peer;
    }

    /** At each heartbeat of the driver. This cluster's links are read first, so that no move can lie between the two looks. */
    void tend() {
        List<Link> own = site.cluster.links();
        if (asking || Links.transfer(own).isPresent()) {
            return;
        }
        own.stream()
                .filter(link -> contacts.apply(link)
                        .peerIs(peer -> peer.transfer() == null
                                && peer.moves() != link.state().moves()))
                .findFirst()
                .ifPresent(link -> {
                    asking = true;
                    List<Link> paired = own.stream()
                            .filter(each -> each.spec()
                                    .peerClusterId()
                                    .equals(link.spec().peerClusterId()))
                            .toList();
                    site.call(Address.peer(link.spec()), new MoveCalls.ReadAllLinks(), Site.QUICK)
                            .thenCompose(theirs -> follow(paired, theirs.links()))
                            .whenComplete((done, failure) -> asking = false);
                });
    }

    private CompletableFuture<Done> follow(List<Link> own, List<Link> peers) {
        Map<UUID, Link> theirs = byId(peers);
        List<Link> differing = own.stream()
                .filter(link ->
                        theirs.getOrDefault(link.spec().id(), link).state().moves()
                                != link.state().moves())
                .toList();
        if (differing.isEmpty() || Links.transfer(peers).isPresent() || !yields(differing, theirs)) {
            return completedFuture(Done.DONE);
        }
        List<Move> moves = new ArrayList<>();
        for (Link link : own) {
            Link other = theirs.get(link.spec().id());
            if (other != null && differing.contains(link)) {
                moves.add(TransferSteps.adopt(
                        link, Members.of(other.spec()), other.state().moves()));
            } else if (other == null && wasMerged(link, peers)) {
                moves.add(TransferSteps.adopt(link, Members.NONE, link.state().moves()));
            }
        }
        return closeWithout(own, peers)
                .thenCompose(closed ->
                        store(site, moves, "names-moved", "It had missed a move, and took the other cluster's names."));
    }

    private boolean yields(List<Link> differing, Map<UUID, Link> theirs) {
        for (Comparator<LinkState> rule : PRECEDENCE) {
            Set<Integer> signs = differing.stream()
                    .map(link -> Integer.signum(rule.compare(
                            theirs.getOrDefault(link.spec().id(), link).state(), link.state())))
                    .filter(sign -> sign != 0)
                    .collect(Collectors.toSet());
            if (signs.size() == 1) {
                return signs.contains(1);
            }
        }
        return site.cluster.clusterId().compareTo(differing.get(0).spec().peerClusterId()) > 0;
    }

    private boolean wasMerged(Link link, List<Link> peers) {
        List<String> topics = site.cluster.topics(link.name()).stream()
                .map(topic -> topic.name())
                .toList();
        return peers.stream().anyMatch(other -> LinkRules.overlap(link.spec(), other.spec(), topics));
    }

    /** A backup from before a split gives names up to a link that it lacks, and must serve nobody until it has that. */
    private CompletableFuture<?> closeWithout(List<Link> own, List<Link> peers) {
        Set<UUID> known = byId(own).keySet();
        Set<UUID> lacking = peers.stream()
                .filter(link -> link.state().moves() > 0
                        && link.spec().peerClusterId().equals(site.cluster.clusterId())
                        && !known.contains(link.spec().id()))
                .map(link -> link.spec().id())
                .collect(Collectors.toSet());
        return lacking.isEmpty()
                ? completedFuture(Done.DONE)
                : site.call(Address.CONTROLLER, new Serving.AwaitLinks(lacking), Site.QUICK);
    }

    /** With an event in each link. A transition would end a hold, so it waits for that. */
    static CompletableFuture<Done> store(Site site, List<Move> moves, String kind, String summary) {
        Map<String, Map<String, String>> attachments = new HashMap<>();
        for (Move move : moves) {
            Link link = move.from();
            if (link.state().hold() != null) {
                throw new Site.Overtaken(link.name());
            }
            Map<String, String> notes = new HashMap<>(Logbook.note(site, link, kind, summary));
            if (!link.phase().writerSide()
                    && !move.to().spec().topics().isWithin(link.spec().topics())) {
                notes.putAll(Release.uncompared(site, link));
            }
            attachments.put(link.name(), notes);
        }
        return site.commitTogether(moves, attachments);
    }

    static Map<UUID, Link> byId(List<Link> links) {
        return links.stream().collect(Collectors.toMap(link -> link.spec().id(), link -> link));
    }
}
