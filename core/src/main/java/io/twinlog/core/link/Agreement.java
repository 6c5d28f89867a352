package io.twinlog.core.link;

import com.fasterxml.jackson.annotation.JsonInclude;

/**
 * Which edition of a link's shared settings a cluster holds. The writer changes them, and the standby copies them.
 *
 * @param witnessRevision the revision that named the present witness
 * @param peerWitness the URL at which the other cluster reaches it
 * @param ownSince when this cluster took another's place in the link, or 0; see {@link Tenure}
 * @param peerSince the same of the other cluster
 */
public record Agreement(
        int revision,
        int witnessRevision,
        String peerWitness,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) long ownSince,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) long peerSince) {
    public Agreement(int revision, int witnessRevision, String peerWitness) {
        this(revision, witnessRevision, peerWitness, 0, 0);
    }

    public Agreement revised() {
        return new Agreement(revision + 1, witnessRevision, peerWitness, ownSince, peerSince);
    }

    /** The next revision, with a new seat at the witness. */
    public Agreement reseated(String nextPeerWitness) {
        return new Agreement(revision + 1, revision + 1, nextPeerWitness, ownSince, peerSince);
    }

    public Agreement since(long own, long peer) {
        return new Agreement(revision, witnessRevision, peerWitness, own, peer);
    }

    /** As the standby holds it, whose own tenure is not the writer's to say. */
    public Agreement copied(String writersWitness, long standbySince) {
        return new Agreement(revision, witnessRevision, writersWitness, standbySince, ownSince);
    }
}
