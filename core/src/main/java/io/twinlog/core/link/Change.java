package io.twinlog.core.link;

/**
 * A change of a link that needs the standby's consent. The writer stores it first, so that any driver can finish it.
 *
 * @param spec for CREATE the standby's settings, and otherwise the writer's own
 * @param peerWitness where the standby will reach the witness
 */
public record Change(Kind kind, LinkSpec spec, String peerWitness, String orderedBy) {
    /** The attachment of a link that is being deleted on an old writer, whose coordinators still know its last commits. */
    public static final String LEAVES_DEPOSED = "leaves-deposed";

    public enum Kind {
        CREATE,
        ALTER,
        DELETE
    }
}
