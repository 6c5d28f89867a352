package io.twinlog.core.lease;

import io.twinlog.core.Call;
import io.twinlog.core.call.LeaseCalls.Seat;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.NameFilter;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;

/**
 * To a link's witness, or a broker of its other cluster: the topics of all links between its clusters. The answer is the other cluster's last such word, or this one
 * if there is none. No lease depends on it. From release 0.5.1.
 */
public record LinkedTopics(Seat seat, String clusterId, int generation, List<Selection> links)
        implements Call<LinkedTopics> {
    public record Selection(UUID link, int revision, NameFilter topics) {
        private boolean isKnownTo(Link own) {
            return own.spec().id().equals(link)
                    && (own.state().agreement().revision() >= revision
                            || topics.isWithin(own.spec().topics()));
        }
    }

    public LinkedTopics {
        Objects.requireNonNull(clusterId);
        links = List.copyOf(links);
    }

    public static LinkedTopics of(Link link, String clusterId, List<Link> all) {
        List<Selection> selections = all.stream()
                .filter(each -> each.spec().peerClusterId().equals(link.spec().peerClusterId()))
                .map(each -> new Selection(
                        each.spec().id(),
                        each.state().agreement().revision(),
                        each.spec().topics()))
                .toList();
        return new LinkedTopics(Seat.of(link), clusterId, link.generation(), selections);
    }

    /**
     * The selections that the hearer has never had. None once it has failed over, or replaced its standby, since.
     *
     * @param ended the links that it has deleted or given up
     */
    public List<NameFilter> missedBy(Link link, List<Link> all, Set<UUID> ended) {
        if (seat.witnessRevision() < Seat.of(link).witnessRevision() || generation < link.generation()) {
            return List.of();
        }
        return links.stream()
                .filter(each -> !ended.contains(each.link()) && all.stream().noneMatch(each::isKnownTo))
                .map(Selection::topics)
                .toList();
    }
}
