package io.twinlog.core.flip;

import static io.twinlog.core.sync.Fixtures.only;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.Refusal;
import io.twinlog.core.call.Operator;
import io.twinlog.core.link.Agreement;
import io.twinlog.core.link.Arming;
import io.twinlog.core.link.Change;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkSpec;
import io.twinlog.core.link.LinkState;
import io.twinlog.core.link.NameFilter;
import io.twinlog.core.link.Phase;
import io.twinlog.core.link.Ticket;
import io.twinlog.core.sync.Fixtures;
import io.twinlog.core.sync.LinkRules;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/**
 * Two commands give one name to two links. Every order of their commits is tried, on the real transitions and the
 * controller's real rule. Both commands have passed their inspections, and a standby may hear any state of its writer late.
 */
class RacingChangesTest {
    private static final String SHARED = "shared";
    private static final String TWO_OWNERS = "two links have the name";
    private static final String STUCK = "a change never ends";
    private static final List<List<String>> SECOND_LINKS = List.of(
            List.of("east", "west"), List.of("west", "east"), List.of("north", "west"), List.of("west", "north"));

    private enum Weakening {
        NONE,
        STANDBY_NOT_ASKED,
        CLAIMS_NOT_COUNTED,
        REFUSAL_RETRIED
    }

    private enum Name {
        TOPIC,
        GROUP,
        LISTENER
    }

    private record Command(String link, String writer, String standby, boolean creates, Name name) {
        boolean tunes() {
            return name == Name.LISTENER && !creates;
        }

        LinkSpec spec(String peer, boolean shared) {
            NameFilter own = only(link);
            NameFilter wanted = shared ? only(link, SHARED) : own;
            List<String> listeners = shared && name == Name.LISTENER ? List.of(SHARED) : List.of();
            return Specs.altered(
                    Fixtures.spec(
                            link,
                            peer,
                            name == Name.TOPIC ? wanted : own,
                            name == Name.GROUP ? wanted : own,
                            NameFilter.ALL),
                    new Operator.AlterLink(link, null, null, null, listeners, null, null, null, null, null));
        }
    }

    private record Side(String cluster, String link) {}

    /** @param news each state that a writer has stored */
    private record World(Map<Side, Link> links, Set<Command> unsent, Set<Link> news) {}

    private Weakening weakening = Weakening.NONE;
    private final Set<Long> winners = new TreeSet<>();

    @Test
    void noNameGetsTwoLinksAndEveryChangeEnds() {
        assertThat(faults()).isEmpty();
        assertThat(winners).containsExactly(0L, 1L);
    }

    @Test
    void theWritersClaimAloneIsNotEnough() {
        weakening = Weakening.STANDBY_NOT_ASKED;
        assertThat(faults()).contains(TWO_OWNERS, STUCK);
    }

    @Test
    void theStoredSettingsAloneAreNotEnough() {
        weakening = Weakening.CLAIMS_NOT_COUNTED;
        assertThat(faults()).contains(TWO_OWNERS, STUCK);
    }

    @Test
    void aRefusedChangeMustBeWithdrawn() {
        weakening = Weakening.REFUSAL_RETRIED;
        assertThat(faults()).containsExactly(STUCK);
    }

    @Test
    void aReleaseThatCutsNothingGivesWayToLaterTopics() {
        LinkSpec narrow = Fixtures.spec("a", "west", only("a", "b"), NameFilter.NONE, NameFilter.ALL);
        Link writer = new Link(
                narrow, new LinkState(9, Phase.WRITING, 1, 2, Arming.SOLO, new Agreement(2, 0, ""), null, null));
        for (NameFilter stuckAt : List.of(only("a", "b", SHARED), only("a", SHARED))) {
            Change change = new Change(Change.Kind.ALTER, Specs.withTopics(narrow, stuckAt), "", "its writer");
            Link standby = Transitions.release(Fixtures.link(narrow, Phase.FOLLOWING), change)
                    .to();
            assertThat(Reactions.react(standby, writer, Ticket.LOWEST)
                            .map(move -> move.to().claims()))
                    .isEqualTo(stuckAt.matches("b") ? Optional.of(List.of(narrow)) : Optional.empty());
        }
    }

    @Test
    void aLateClaimToAListenerDoesNotEndOneToTopics() {
        LinkSpec narrow = Fixtures.spec("a", "west", only("a"), NameFilter.NONE, NameFilter.ALL);
        Change sameTopics = new Change(Change.Kind.ALTER, narrow, "", "op");
        Change wider = new Change(Change.Kind.ALTER, Specs.withTopics(narrow, only("a", SHARED)), "", "op");
        Link standby = Fixtures.link(narrow, Phase.FOLLOWING);
        assertThat(Alteration.displacesClaim(Transitions.claim(standby, wider).to(), sameTopics))
                .isTrue();
        assertThat(Alteration.displacesClaim(
                        Transitions.claim(standby, sameTopics).to(), wider))
                .isFalse();
    }

    private Set<String> faults() {
        Set<String> faults = new TreeSet<>();
        for (List<String> second : SECOND_LINKS) {
            for (int kind = 0; kind < 4 * Name.values().length; kind++) {
                Name name = Name.values()[kind / 4];
                explore(
                        List.of(
                                new Command("a", "east", "west", (kind & 1) != 0, name),
                                new Command("b", second.get(0), second.get(1), (kind & 2) != 0, name)),
                        faults);
            }
        }
        return faults;
    }

    private void explore(List<Command> commands, Set<String> faults) {
        World start = new World(new HashMap<>(), Set.copyOf(commands), Set.of());
        commands.stream().filter(command -> !command.creates).forEach(command -> {
            start.links.put(
                    new Side(command.writer, command.link),
                    Fixtures.link(command.spec(command.standby, false), Phase.WRITING));
            start.links.put(
                    new Side(command.standby, command.link),
                    Fixtures.link(command.spec(command.writer, false), Phase.FOLLOWING));
        });
        Set<World> seen = new HashSet<>(Set.of(start));
        Deque<World> open = new ArrayDeque<>(seen);
        while (!open.isEmpty()) {
            World world = open.pop();
            long owners = owners(world);
            if (owners > 1) {
                faults.add(TWO_OWNERS);
            }
            List<World> next = new ArrayList<>();
            for (Command command : commands) {
                writerSteps(world, command, next::add);
                standbySteps(world, command, next::add);
            }
            if (next.isEmpty()) {
                winners.add(owners);
                if (!commands.stream().allMatch(command -> isAtRest(world, command))) {
                    faults.add(STUCK);
                }
            }
            next.stream().filter(seen::add).forEach(open::push);
        }
    }

    /** A link that is only on offer promises nothing yet. */
    private static long owners(World world) {
        return world.links.values().stream()
                .filter(link ->
                        link.state().change() == null || link.state().change().kind() != Change.Kind.CREATE)
                .filter(link -> link.spec().coversTopic(SHARED)
                        || link.spec().coversGroup(SHARED)
                        || link.spec().followingListeners().contains(SHARED))
                .map(Link::name)
                .distinct()
                .count();
    }

    private static boolean isAtRest(World world, Command command) {
        Link writer = world.links.get(new Side(command.writer, command.link));
        Link standby = world.links.get(new Side(command.standby, command.link));
        if (writer == null || standby == null) {
            return command.creates && writer == null && standby == null;
        }
        return writer.state().change() == null
                && standby.claims().isEmpty()
                && standby.state().promotable()
                && Specs.sameMembers(writer.spec(), standby.spec());
    }

    private void writerSteps(World world, Command command, Consumer<World> next) {
        Side here = new Side(command.writer, command.link);
        Side there = new Side(command.standby, command.link);
        Link link = world.links.get(here);
        Link standby = world.links.get(there);
        if (world.unsent.contains(command)) {
            Set<Command> unsent = new HashSet<>(world.unsent);
            unsent.remove(command);
            World sent = new World(world.links, unsent, world.news);
            LinkSpec wanted = command.spec(command.standby, true);
            if (command.tunes()) {
                tuneSteps(world, sent, command, next);
                return;
            }
            Link asked = command.creates
                    ? Transitions.createWriter(
                            wanted, 1, new Change(Change.Kind.CREATE, command.spec(command.writer, true), "", "op"))
                    : Transitions.requestChange(link, new Change(Change.Kind.ALTER, wanted, "", "op"))
                            .to();
            next.accept(accepts(sent, here, asked) ? with(sent, here, asked) : sent);
            return;
        }
        if (link == null) {
            return;
        }
        Change change = link.state().change();
        if (change == null) {
            if (link.state().arming() != Arming.ARMED
                    && standby.state().agreement().revision()
                            == link.state().agreement().revision()) {
                Link armed = link;
                while (armed.state().arming() != Arming.ARMED) {
                    armed = Transitions.advanceArming(armed).to();
                }
                next.accept(with(world, here, armed));
            }
        } else if (change.kind() == Change.Kind.CREATE) {
            Link offered = Transitions.createStandby(change.spec(), link);
            if (standby != null) {
                next.accept(with(world, here, Transitions.offered(link).to()));
            } else {
                next.accept(accepts(world, there, offered) ? with(world, there, offered) : with(world, here, null));
            }
        } else if (standby.state().ticket().equals(link.state().ticket())) {
            boolean asks = Alteration.gainsNames(link, change)
                    && weakening != Weakening.STANDBY_NOT_ASKED
                    && standby.state().claim() == null;
            Side side = asks ? there : here;
            Link step = (asks ? Transitions.claim(standby, change) : Transitions.applyChange(link, change)).to();
            boolean accepted = accepts(world, side, step);
            if (accepted) {
                next.accept(with(world, side, step));
            }
            // An answer that is lost has the effect of a refusal.
            if (weakening != Weakening.REFUSAL_RETRIED) {
                next.accept(with(world, here, Transitions.withdrawChange(link).to()));
            }
        }
    }

    private void tuneSteps(World world, World sent, Command command, Consumer<World> next) {
        Side here = new Side(command.writer, command.link);
        Side there = new Side(command.standby, command.link);
        Link link = world.links.get(here);
        Link standby = world.links.get(there);
        LinkSpec wanted = command.spec(command.standby, true);
        boolean asks =
                weakening != Weakening.STANDBY_NOT_ASKED && standby.state().claim() == null;
        Side side = asks ? there : here;
        Link step = (asks
                        ? Transitions.claim(standby, new Change(Change.Kind.ALTER, wanted, "", "op"))
                        : Transitions.tune(link, wanted, "op"))
                .to();
        assertThat(step.state().arming())
                .isEqualTo(world.links.get(side).state().arming());
        if (accepts(world, side, step)) {
            next.accept(with(asks ? world : sent, side, step));
        }
        next.accept(with(sent, here, Transitions.tune(link, link.spec(), "op").to()));
    }

    private void standbySteps(World world, Command command, Consumer<World> next) {
        Side here = new Side(command.standby, command.link);
        Link link = world.links.get(here);
        if (link == null) {
            return;
        }
        List<Transitions.Move> moves = new ArrayList<>();
        if (link.state().releasing()) {
            moves.add(Transitions.released(link, link.state().change()));
        } else if (link.phase() == Phase.REJOINING) {
            moves.add(Transitions.follow(link));
        }
        for (Link writer : world.news) {
            if (writer.name().equals(command.link)) {
                Reactions.react(link, writer, Ticket.LOWEST).ifPresent(moves::add);
                Change change = writer.state().change();
                if (change != null
                        && change.kind() == Change.Kind.ALTER
                        && weakening != Weakening.STANDBY_NOT_ASKED
                        && link.state().claim() == null
                        && Alteration.mayClaim(link.state(), writer.state())) {
                    moves.add(Transitions.claim(link, change));
                }
            }
        }
        moves.stream()
                .filter(move -> accepts(world, here, move.to()))
                .forEach(move -> next.accept(with(world, here, move.to())));
    }

    private boolean accepts(World world, Side side, Link next) {
        List<Link> links = world.links.entrySet().stream()
                .filter(entry -> entry.getKey().cluster.equals(side.cluster))
                .map(Map.Entry::getValue)
                .map(link ->
                        weakening == Weakening.CLAIMS_NOT_COUNTED ? Fixtures.link(link.spec(), link.phase()) : link)
                .toList();
        try {
            LinkRules.checkNames(world.links.get(side), next, links, List.of());
            return true;
        } catch (Refusal refused) {
            return false;
        }
    }

    /** Versions are left out, so that orders which end alike are one state. */
    private static World with(World world, Side side, Link next) {
        Map<Side, Link> links = new HashMap<>(world.links);
        Set<Link> news = new HashSet<>(world.news);
        if (next == null) {
            links.remove(side);
        } else {
            LinkState was = next.state();
            Link stored = new Link(
                    next.spec(),
                    new LinkState(
                            1,
                            was.phase(),
                            was.generation(),
                            was.term(),
                            was.arming(),
                            was.agreement(),
                            was.order(),
                            was.change(),
                            was.whole(),
                            was.hold(),
                            was.claim(),
                            was.protection(),
                            null,
                            was.pin(),
                            false,
                            0,
                            null));
            links.put(side, stored);
            if (was.inOffice()) {
                news.add(stored);
            }
        }
        return new World(links, world.unsent, news);
    }
}
