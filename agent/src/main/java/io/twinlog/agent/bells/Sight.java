package io.twinlog.agent.bells;

import io.twinlog.core.link.Link;
import java.util.List;
import org.apache.kafka.common.Node;

/**
 * How a following listener stands towards the other cluster, over all of its links.
 *
 * @param written the links that this broker serves now
 * @param peerAnswers whether the other cluster answers for any link
 * @param peers its brokers on this listener
 */
public record Sight(List<Link> links, List<Link> written, boolean peerAnswers, List<Node> peers) {
    /** For a listener that follows nothing. */
    public static final Sight NONE = new Sight(List.of(), List.of(), false, List.of());

    boolean standsBy() {
        return links.stream().anyMatch(link -> link.phase().mirrors());
    }
}
