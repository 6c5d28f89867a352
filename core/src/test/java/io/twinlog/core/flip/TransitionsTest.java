package io.twinlog.core.flip;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.core.Refusal;
import io.twinlog.core.link.Agreement;
import io.twinlog.core.link.Arming;
import io.twinlog.core.link.EpochBands;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkSpec;
import io.twinlog.core.link.LinkState;
import io.twinlog.core.link.NameFilter;
import io.twinlog.core.link.Order;
import io.twinlog.core.link.Phase;
import io.twinlog.core.link.Ticket;
import io.twinlog.core.report.FlipReport;
import io.twinlog.core.report.Problem;
import io.twinlog.core.store.Json;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class TransitionsTest {
    private static final Order ORDER =
            new Order(new UUID(2, 2), FlipReport.Kind.SWITCHOVER, "User:a", false, 1000, Map.of("drain", 3L));

    @Test
    void oldNewsNeitherArmsNorDisarmsAStandby() {
        Link disarmed = link(Phase.FOLLOWING, 5, 2, Arming.SOLO);
        Link armed = link(Phase.FOLLOWING, 5, 2, Arming.ARMED);

        assertThat(react(disarmed, link(Phase.WRITING, 5, 1, Arming.ARMED))).isEmpty();
        assertThat(react(disarmed, link(Phase.WRITING, 4, 7, Arming.ARMED))).isEmpty();
        assertThat(react(armed, link(Phase.WRITING, 5, 2, Arming.ARMING))).isEmpty();
        assertThat(react(disarmed, link(Phase.WRITING, 5, 2, Arming.ARMED)))
                .get()
                .matches(LinkState::promotable);
        assertThat(react(armed, link(Phase.WRITING, 5, 3, Arming.SOLO))).get().matches(state -> !state.promotable());
    }

    @Test
    void aStandbyStaysPromotableWhileItsWriterIsFencedAndOpensOnlyAfterTheHandover() {
        Link standby = link(Phase.FOLLOWING, 5, 0, Arming.ARMED);
        Link fenced = Transitions.fence(link(Phase.WRITING, 5, 0, Arming.ARMED), ORDER)
                .to();
        Link handedOver = Transitions.handOver(fenced, ORDER, false).to();

        assertThat(react(standby, fenced)).get().matches(state -> state.promotable() && state.term() == 1);
        assertThat(react(link(Phase.FOLLOWING, 5, 1, Arming.ARMED), handedOver))
                .get()
                .extracting(LinkState::phase, LinkState::arming)
                .containsExactly(Phase.PROMOTING, Arming.ARMED);
        assertThat(react(standby, handedOver))
                .as("restored from before the fence")
                .isEmpty();
        assertThat(handedOver.state().arming()).isEqualTo(Arming.ARMED);
    }

    @Test
    void aWriterIsDeposedByTheStandbysSealOrTheWitnesss() {
        Link writer = link(Phase.WRITING, 5, 0, Arming.ARMED);

        assertThat(react(writer, link(Phase.FOLLOWING, 5, 0, Arming.ARMED))).isEmpty();
        assertThat(react(writer, link(Phase.PROMOTING, 5, 0, Arming.SOLO)))
                .get()
                .extracting(LinkState::phase)
                .isEqualTo(Phase.DEPOSED);
        assertThat(Reactions.react(writer, null, new Ticket(6, 0)))
                .get()
                .matches(move -> move.to().phase() == Phase.DEPOSED);
    }

    @Test
    void aStandbyThatMissedAFlipFirstCutsTheCopiesThatHaveLeft() {
        Link writer = link(Phase.WRITING, 7, 0, Arming.ARMED);
        Link narrowed = new Link(
                Specs.withTopics(writer.spec(), new NameFilter(List.of(".*"), List.of("left"))), writer.state());

        Link releasing = Reactions.react(link(Phase.FOLLOWING, 5, 0, Arming.ARMED), narrowed, Ticket.LOWEST)
                .orElseThrow()
                .to();

        assertThat(releasing.releases("left")).isTrue();
        assertThat(react(
                        Transitions.released(releasing, releasing.state().change())
                                .to(),
                        narrowed))
                .get()
                .extracting(LinkState::generation)
                .isEqualTo(7);
    }

    @Test
    void aMoveThatTheTableLacksIsAnError() {
        assertThatThrownBy(() -> Transitions.reopen(link(Phase.REJOINING, 5, 0, Arming.SOLO), ""))
                .isInstanceOf(IllegalStateException.class);
        assertThatThrownBy(() -> Transitions.seal(link(Phase.REJOINING, 5, 0, Arming.ARMED), ORDER))
                .isInstanceOf(IllegalStateException.class);
    }

    @Test
    void aLinkInTheMiddleOfAFlipSurvivesItsStoredForm() {
        Link fenced = Transitions.fence(link(Phase.WRITING, 5, 0, Arming.ARMED), ORDER)
                .to();

        assertThat(Json.read(Json.write(fenced), Link.class)).isEqualTo(fenced);
    }

    @Test
    void aSwitchoverThatAnEarlierReleaseLeftDrainingGoesOn() {
        Link fenced = link(Phase.FENCED, 5, 0, Arming.ARMED);

        assertThat(Json.read(Json.write(fenced).replace("FENCED", "DRAINING"), Link.class))
                .isEqualTo(fenced);
    }

    @Test
    void warnsLongBeforeTheLastGenerationAndRefusesToPassIt() {
        assertThat(problemsAt(1000)).noneMatch(problem -> problem.code().equals("generations"));
        assertThat(problemsAt(1700)).anyMatch(problem -> problem.code().equals("generations") && !problem.blocking());
        assertThat(problemsAt(EpochBands.LAST_GENERATION))
                .anyMatch(problem -> problem.code().equals("generations") && problem.blocking());
        assertThatThrownBy(() ->
                        FlipOrders.checkStandby(link(Phase.FOLLOWING, EpochBands.LAST_GENERATION, 0, Arming.ARMED)))
                .isInstanceOf(Refusal.class)
                .hasMessageContaining("generations");
    }

    private static List<Problem> problemsAt(int generation) {
        return Generations.problem(generation).stream().toList();
    }

    private static Optional<LinkState> react(Link own, Link peer) {
        return Reactions.react(own, peer, Ticket.LOWEST).map(move -> move.to().state());
    }

    static Link link(Phase phase, int generation, int term, Arming arming) {
        NameFilter all = NameFilter.ALL;
        return new Link(
                new LinkSpec(
                        "main",
                        new UUID(1, 1),
                        "peer",
                        List.of("peer:1"),
                        "http://w:1",
                        all,
                        all,
                        all,
                        List.of(),
                        0,
                        false),
                new LinkState(1, phase, generation, term, arming, new Agreement(0, 0, "http://w:1"), null, null));
    }
}
