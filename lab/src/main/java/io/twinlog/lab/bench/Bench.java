package io.twinlog.lab.bench;

import io.twinlog.lab.bench.Plan.Step;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;

/**
 * Twinlog beside MirrorMaker 2, stock Kafka and a stretched cluster. Each contender has a pair of clusters of its own. All start and warm up
 * together on the same records, and are then measured in turn while the others idle.
 */
public final class Bench {
    private static final int PORTS_A_PAIR = 160;

    private final Plan plan;
    private final Path dir;
    private final int basePort;
    private final Consumer<String> narrator;
    private final Map<Contender, Pair> pairs = new ConcurrentSkipListMap<>();

    /** @param basePort 0 for any free ports */
    public Bench(Plan plan, Path dir, int basePort, Consumer<String> narrator) {
        this.plan = plan;
        this.dir = dir;
        this.basePort = basePort;
        this.narrator = narrator;
    }

    /** Leaves the clusters' files only if it fails. */
    public Comparison run() {
        try {
            start();
            narrator.accept("Warming up");
            Threads.each(pairs.values(), Pair::warmUp);
            Threads.each(pairs.values(), Pair::beginMeasuring);
            measure();
            Threads.each(pairs.values(), Pair::endMeasuring);
            Pair twinlog = pairs.get(Contender.TWINLOG);
            if (twinlog != null && plan.steps().contains(Step.FIRST_COPY)) {
                narrator.accept("Lag beside a first copy");
                twinlog.measureFirstCopy();
                twinlog.checkAndDiscard();
            }
            if (plan.steps().contains(Step.FAILOVER)) {
                Threads.each(mirrored(), Pair::consume);
                Threads.each(mirrored(), Pair::checkCopy);
                narrator.accept("Killing the writers");
                Threads.each(mirrored(), pair -> pair.figures.groups().addAll(pair.failOver()));
            }
        } finally {
            Threads.each(pairs.values(), Pair::close);
        }
        Map<Contender, Figures> figures = new EnumMap<>(Contender.class);
        pairs.forEach((contender, pair) -> figures.put(contender, pair.figures));
        Threads.each(pairs.values(), Pair::delete);
        return Comparison.of(figures);
    }

    private void start() {
        narrator.accept("Starting the clusters in " + dir);
        Data data = new Data(Pair.partitions(plan.partitions()), plan.recordBytes());
        Threads.each(plan.contenders(), contender -> {
            int port = basePort == 0 ? 0 : basePort + contender.ordinal() * PORTS_A_PAIR;
            Pair pair = new Pair(contender, plan, data, dir.resolve(contender.toString()), port);
            pairs.put(contender, pair);
            pair.connect();
        });
    }

    private void measure() {
        inTurn(Step.STEADY, "Steady traffic", pair -> pair.figures.steady().add(pair.steady()));
        inTurn(Step.COMMIT, "Transactions", pair -> pair.commits().ifPresent(pair.figures.commits()::add));
        inTurn(
                Step.BACK_TO_BACK,
                "Transactions back to back",
                pair -> pair.backToBack().ifPresent(pair.figures.backToBack()::add));
        if (plan.steps().contains(Step.LAG)) {
            narrator.accept("Lag");
            mirrored().forEach(pair -> pair.figures.lag().add(pair.lag()));
        }
        Threads.each(pairs.values(), Pair::checkAndDiscard);
        inTurn(Step.CATCH_UP, "Catch-up", pair -> {
            pair.catchUp(plan.backlogMb()).ifPresent(pair.figures.catchUp()::add);
            pair.checkAndDiscard();
        });
    }

    /** Each round begins with another contender. */
    private void inTurn(Step step, String title, Consumer<Pair> measurement) {
        for (int round = 1; round <= plan.rounds(step); round++) {
            narrator.accept(title + ", round " + round);
            List<Pair> order = new ArrayList<>(pairs.values());
            Collections.rotate(order, round);
            order.stream().filter(pair -> pair.takes(step)).forEach(measurement);
        }
    }

    private List<Pair> mirrored() {
        return pairs.values().stream().filter(Pair::mirrors).toList();
    }
}
