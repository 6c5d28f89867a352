package io.twinlog.core.flip;

import io.twinlog.core.flip.Transitions.Move;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Members;
import io.twinlog.core.link.Phase;
import io.twinlog.core.link.Transfer;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The transitions of a {@link Transfer}. Each is stored with both links at once.
 *
 * <pre>
 * writer    (none) -> DRAINING -> CLOSED -> ASKED -> (none)    it gives up alone only before ASKED, which raises the terms
 * standby   refuses, or accepts and changes both links' names
 * </pre>
 *
 * Each outcome raises both links' count of moves by its own step. So clusters with equal counts agree on it.
 */
final class TransferSteps {
    private static final int REFUSED = 1;
    private static final int ACCEPTED = 2;
    private static final int OVERRULED = 3;

    private TransferSteps() {}

    /** After the new term, no backup from an earlier stage gets a lease. */
    static List<Move> advance(Link from, Link to, Transfer next) {
        return Stream.of(from, to)
                .map(link -> {
                    Draft draft = new Draft(link, Phase.WRITING).transfer(next);
                    return (next.stage() == Transfer.Stage.ASKED ? draft.raiseTerm() : draft)
                            .because("names move from " + from.name() + " to " + to.name() + ", by " + next.orderedBy()
                                    + ": " + Words.of(next.stage()));
                })
                .toList();
    }

    /** Before the standby is asked. */
    static Move abandon(Link link) {
        return new Draft(link, Phase.values()).transfer(null).because("the move is given up");
    }

    static Move refuse(Link standby) {
        return new Draft(standby, Phase.values())
                .members(Members.of(standby.spec()), standby.state().moves() + REFUSED)
                .because("it refuses the move");
    }

    static Move accept(Link standby, Transfer transfer) {
        Transfer.Side side = transfer.from().link().equals(standby.spec().id()) ? transfer.from() : transfer.to();
        return new Draft(standby, Phase.FOLLOWING)
                .members(side.after(), standby.state().moves() + ACCEPTED)
                .because("it holds all of the names that move");
    }

    /** The writer keeps its names, whatever the other cluster has decided. @param theirs that one's count, if known */
    static Move overrule(Link link, int theirs, String reason) {
        int moves = Math.max(link.state().moves() + OVERRULED, theirs + 1);
        return new Draft(link, Phase.values())
                .transfer(null)
                .members(Members.of(link.spec()), moves)
                .because(reason);
    }

    /** Takes the other cluster's names. A standby that does so has missed a move, and must compare what it gains. */
    static Move adopt(Link link, Members members, int moves) {
        Draft draft = new Draft(link, Phase.values()).transfer(null).members(members, moves);
        boolean changes = !members.equals(Members.of(link.spec()));
        if (changes && link.phase() == Phase.FOLLOWING) {
            draft.phase(Phase.REJOINING);
        }
        return draft.because(changes ? "it takes the names that the other cluster has" : "no name has moved");
    }

    static Transfer of(Link link) {
        return Objects.requireNonNull(link.state().transfer());
    }
}
