package io.twinlog.core.flip;

import io.twinlog.core.link.Link;
import io.twinlog.core.link.Phase;

/** A standby's change of state once the operator has chosen a restored writer's records over its own. */
public final class AcceptedRestore {
    private AcceptedRestore() {}

    /** Its copies and its recovery point are of a history that was given up, so it must not be promoted as it is. */
    public static Link rejoin(Link standby) {
        return new Draft(standby, Phase.FOLLOWING, Phase.REJOINING)
                .phase(Phase.REJOINING)
                .notWhole()
                .because("the writer's restore is accepted")
                .to();
    }
}
