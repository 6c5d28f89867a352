package io.twinlog.core.link;

/**
 * A change of a link that needs the standby's consent. The writer stores it first, so that any driver can finish it.
 *
 * @param spec for CREATE the standby's settings, and otherwise the writer's own
 * @param peerWitness where the standby will reach the witness
 */
public record Change(Kind kind, LinkSpec spec, String peerWitness, String orderedBy) {
    public enum Kind {
        CREATE,
        ALTER,
        DELETE
    }
}
