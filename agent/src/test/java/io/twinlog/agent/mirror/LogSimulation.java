package io.twinlog.agent.mirror;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;

/** Runs seeds of {@link SimSchedule} on one thread, and shrinks those that fail. */
final class LogSimulation implements AutoCloseable {
    private final BiFunction<Long, BitSet, List<String>> schedule;
    private final BiFunction<Long, List<String>, List<String>> scene;

    @SuppressWarnings("unchecked")
    LogSimulation(SimWeakening weakening) throws ReflectiveOperationException {
        ClassLoader loader = new SimLoader(weakening);
        Thread.currentThread().setContextClassLoader(loader);
        schedule = (BiFunction<Long, BitSet, List<String>>)
                loader.loadClass(SimSchedule.class.getName()).getConstructor().newInstance();
        scene = (BiFunction<Long, List<String>, List<String>>) loader.loadClass(SimScene.class.getName())
                .getConstructor(schedule.getClass())
                .newInstance(schedule);
    }

    /** The broken promise's name, a colon and what was seen. */
    Optional<String> run(long seed) {
        return schedule.apply(seed, new BitSet()).stream().findFirst();
    }

    /** The same for the steps of a scene, separated by spaces. */
    Optional<String> run(long seed, String steps) {
        return scene.apply(seed, List.of(steps.split(" "))).stream().findFirst();
    }

    /** The story of the fewest steps that still break the same promise. */
    List<String> shrink(long seed) {
        String promise = promise(schedule.apply(seed, new BitSet()));
        BitSet skipped = new BitSet();
        for (int width : new int[] {32, 8, 4, 2, 1, 1, 1}) {
            for (int from = SimSchedule.STEPS - width; from >= 0; from -= width) {
                BitSet fewer = (BitSet) skipped.clone();
                fewer.set(from, from + width);
                if (!fewer.equals(skipped)
                        && promise(schedule.apply(seed, fewer)).equals(promise)) {
                    skipped = fewer;
                }
            }
        }
        return new ArrayList<>(schedule.apply(seed, skipped));
    }

    private static String promise(List<String> story) {
        return story.isEmpty() ? "" : story.get(0).substring(0, story.get(0).indexOf(':'));
    }

    @Override
    public void close() {
        Thread.currentThread().setContextClassLoader(getClass().getClassLoader());
    }
}
