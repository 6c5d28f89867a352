package io.twinlog.agent.mirror;

import java.util.BitSet;
import java.util.List;
import java.util.function.BiFunction;

/** Takes the given steps of a {@link SimSchedule}, for faults that chance seldom lines up. The seed chooses only their details. */
public final class SimScene implements BiFunction<Long, List<String>, List<String>> {
    private final SimSchedule schedule;

    public SimScene(SimSchedule schedule) {
        this.schedule = schedule;
    }

    @Override
    public List<String> apply(Long seed, List<String> steps) {
        return schedule.run(seed, new BitSet(), steps);
    }
}
