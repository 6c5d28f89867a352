package io.twinlog.core.link;

/**
 * Which edition of a link's shared settings a cluster holds. The writer changes them, and the standby copies them.
 *
 * @param witnessRevision the revision that named the present witness
 * @param peerWitness the URL at which the other cluster reaches it
 */
public record Agreement(int revision, int witnessRevision, String peerWitness) {}
