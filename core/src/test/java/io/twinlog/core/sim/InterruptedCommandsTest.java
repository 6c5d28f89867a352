package io.twinlog.core.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.Call;
import io.twinlog.core.call.Operator;
import io.twinlog.core.call.SetFailoverPolicy;
import io.twinlog.core.link.FailoverPolicy;
import io.twinlog.core.link.FailoverPolicy.Mode;
import io.twinlog.core.link.LinkMode;
import io.twinlog.core.link.NameFilter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A fault strikes each command after each change that it stores, on either cluster. The operator repeats it unless it has
 * succeeded. The pair must end as it does without the fault.
 */
class InterruptedCommandsTest extends SynchronousStories {
    private static final long OUTAGE_MILLIS = 20_000;
    private static final long SETTLING_MILLIS = 45_000;
    private static final NameFilter FEWER = SimOperator.topics(1);

    private record Command(String name, boolean onWest, Call<?> call, Consumer<InterruptedCommandsTest> before) {
        Command(String name, boolean onWest, Call<?> call) {
            this(name, onWest, call, story -> {});
        }

        @Override
        public String toString() {
            return name + (onWest ? " on west" : " on east");
        }
    }

    private enum Fault {
        EAST_DIES,
        WEST_DIES,
        LINE_IS_CUT
    }

    static Stream<Command> commands() {
        Operator.AlterLink pause = alter(null, null, null, true);
        Operator.AlterLink drop = alter(FEWER, null, null, null);
        Operator.DisarmLink disarm = new Operator.DisarmLink(null, false);
        SetFailoverPolicy async = new SetFailoverPolicy(null, null, null, null, LinkMode.ASYNC, null);
        Stream<Command> onEither = Stream.of(false, true)
                .flatMap(west -> Stream.of(
                        new Command("pause", west, pause),
                        new Command("resume", west, alter(null, null, null, false), after(pause)),
                        new Command("drop a topic", west, drop),
                        new Command("add a topic", west, alter(SimOperator.topics(0), null, null, null), after(drop)),
                        new Command("drop a principal", west, alter(null, FEWER, null, null)),
                        new Command("change the witness", west, alter(null, null, World.SECOND_WITNESS, null)),
                        new Command("async", west, async),
                        new Command(
                                "sync",
                                west,
                                new SetFailoverPolicy(null, null, null, null, LinkMode.SYNC, null),
                                after(async)),
                        new Command(
                                "never",
                                west,
                                new SetFailoverPolicy(null, null, null, null, null, FailoverPolicy.NEVER)),
                        new Command("observe", west, new SetFailoverPolicy(null, Mode.OBSERVE, null, 2000L)),
                        new Command("delete", west, new Operator.DeleteLink(null, false))));
        return Stream.concat(
                onEither,
                Stream.of(
                        new Command("disarm", false, disarm),
                        new Command("arm", false, new Operator.ArmLink(null), after(disarm)),
                        new Command(
                                "replace-standby",
                                false,
                                new Operator.ReplaceStandby(null, null, List.of("peer"), null, false),
                                story -> story.world.forgetting.rebuild(story.world.west, false))));
    }

    private static Operator.AlterLink alter(NameFilter topics, NameFilter principals, String witness, Boolean paused) {
        return new Operator.AlterLink(null, topics, null, principals, null, null, witness, null, null, paused);
    }

    private static Consumer<InterruptedCommandsTest> after(Call<?> earlier) {
        return story -> story.ask(story.world.east, earlier);
    }

    @ParameterizedTest
    @MethodSource("commands")
    void aRepeatedCommandEndsAsAnUninterruptedOne(Command command) {
        List<Object> answers = begin(command);
        long first = stored();
        world.clock.runFor(SETTLING_MILLIS);
        assertThat(answers).hasSize(1);
        long steps = stored() - first;
        List<Object> expected = outcome();

        for (Fault fault : Fault.values()) {
            for (long step = first; step <= first + steps; step++) {
                interrupt(command, fault, step);
                assertThat(outcome())
                        .as("%s after step %d", fault, step - first)
                        .isEqualTo(expected);
                noPromiseIsBroken();
            }
        }
    }

    /** The list gets the answer if the command succeeds. */
    private List<Object> begin(Command command) {
        world = World.atRest(true);
        protect(1000);
        command.before().accept(this);
        world.clock.runFor(10_000);
        return send(command);
    }

    private List<Object> send(Command command) {
        List<Object> answers = new ArrayList<>();
        world.network.enter(command.onWest() ? world.west : world.east, command.call(), (answer, failure) -> {
            if (failure == null) {
                answers.add(answer);
            }
        });
        return answers;
    }

    private void interrupt(Command command, Fault fault, long step) {
        List<Object> answers = begin(command);
        runUntil(() -> stored() >= step);
        switch (fault) {
            case EAST_DIES -> world.faults.kill(world.east);
            case WEST_DIES -> world.faults.kill(world.west);
            case LINE_IS_CUT -> cutLine(OUTAGE_MILLIS);
        }
        world.clock.runFor(OUTAGE_MILLIS);
        List.of(world.east, world.west).forEach(world.faults::revive);
        world.clock.runFor(3000);
        for (int repeats = 0; repeats < 2 && answers.isEmpty(); repeats++) {
            answers = send(command);
            world.clock.runFor(OUTAGE_MILLIS);
        }
        world.clock.runFor(OUTAGE_MILLIS);
    }

    private long stored() {
        return world.east.image.offset() + world.west.image.offset();
    }

    private List<Object> outcome() {
        return Stream.of(world.east.link(), world.west.link())
                .<Object>map(link -> link == null
                        ? "no link"
                        : List.of(
                                link.spec(),
                                link.phase(),
                                link.state().arming(),
                                link.state().protection().stage()))
                .toList();
    }
}
