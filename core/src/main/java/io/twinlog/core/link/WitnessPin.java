package io.twinlog.core.link;

import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The one boot of the witness whose grants and seal count. A stored or configured name would not do, since two replicas
 * of a witness are copies of one image. The writer changes it in three steps, and the standby copies each.
 *
 * @param edition rises with each change
 * @param boot null until the first pin. Any witness grants until then, so a failover waits for it
 * @param next the boot that will take its place, once the standby has stopped relying on this one
 * @param settled whether no broker of the writer can still hold a lease from an earlier boot
 */
public record WitnessPin(
        int edition, @Nullable UUID boot, @Nullable UUID next, boolean settled) {
    public static final WitnessPin NONE = new WitnessPin(0, null, null, true);

    /**
     * Whether a writer's broker goes by a grant.
     *
     * @param grantor null for a witness before release 0.5.0
     */
    public boolean admits(@Nullable UUID grantor) {
        return boot == null || grantor == null || boot.equals(grantor);
    }

    /** Whether that boot's seal stops every broker of the writer. */
    public boolean isSealedBy(UUID witness) {
        return admits(witness) && next == null && settled;
    }

    /** The boot that it names, or will. */
    public @Nullable UUID wanted() {
        return next != null ? next : boot;
    }

    /** For another witness, which both clusters take on only while the standby is disarmed. */
    public WitnessPin cleared() {
        return equals(NONE) ? NONE : new WitnessPin(edition + 1, null, null, true);
    }
}
