package io.twinlog.core.link;

import io.twinlog.core.ErrorCode;
import io.twinlog.core.Refusal;
import java.util.List;
import java.util.UUID;

/**
 * Tells a cluster from the one that it replaced, which may have the same ID and addresses. Each call between the clusters
 * carries the caller's, and is refused if either side has been replaced. See journal/bugs/replaced-standby-returns.md.
 *
 * @param since rises with each replacement. It follows the writer's clock, since a restored writer would repeat a count.
 * @param peerSince the least that the other cluster must show
 */
public record Tenure(UUID link, int generation, long since, long peerSince) {
    public static Tenure of(Link link) {
        Agreement agreement = link.state().agreement();
        return new Tenure(
                link.spec().id(), link.state().ticket().generation(), agreement.ownSince(), agreement.peerSince());
    }

    /** Refuses a call if, in any link that both have, the caller or this cluster has been replaced. */
    public static void checkCall(List<Tenure> callers, List<Link> own) {
        for (Tenure caller : callers) {
            own.stream().filter(link -> link.spec().id().equals(caller.link)).forEach(caller::checkCallTo);
        }
    }

    /** An operator who has promoted the old one since has vouched that the other is dead, so that must hear of it. */
    public boolean isEndedBy(Tenure other) {
        return since < other.peerSince && generation <= other.generation;
    }

    /** Both refusals speak to the caller. */
    public void checkCallTo(Link callee) {
        Tenure callees = of(callee);
        if (isEndedBy(callees)) {
            throw replaced(callee.name());
        }
        if (callees.isEndedBy(this)) {
            throw new Refusal(
                    ErrorCode.PEER_REPLACED,
                    "A cluster that was replaced in link '" + callee.name() + "', or a backup of it, answers at the "
                            + "other cluster's addresses. Stop it, or if its successor is gone for good, take it back "
                            + "with 'twinlog link replace-standby --vouch-peer-dead' on the writer.");
        }
    }

    public static Refusal replaced(String link) {
        return new Refusal(
                ErrorCode.REPLACED,
                "Another cluster has taken this one's place in link '" + link + "'. Stop this one, or if the other is "
                        + "gone for good, run 'twinlog link replace-standby --vouch-peer-dead' on the writer.");
    }
}
