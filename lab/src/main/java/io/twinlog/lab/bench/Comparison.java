package io.twinlog.lab.bench;

import static io.twinlog.lab.bench.Contender.MM2;
import static io.twinlog.lab.bench.Contender.MM2_BATCHED;
import static io.twinlog.lab.bench.Contender.STOCK;
import static io.twinlog.lab.bench.Contender.STRETCHED;
import static io.twinlog.lab.bench.Contender.TWINLOG;
import static io.twinlog.lab.bench.Contender.TWINLOG_BATCHED;
import static io.twinlog.lab.bench.Contender.TWINLOG_SYNC;
import static java.util.stream.Collectors.joining;

import io.twinlog.lab.bench.Figures.BackToBack;
import io.twinlog.lab.bench.Figures.CatchUp;
import io.twinlog.lab.bench.Figures.Commits;
import io.twinlog.lab.bench.Figures.Steady;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.DoubleBinaryOperator;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;

/** The outcome of a benchmark. Ratios are Twinlog's median over the other's, and growths its median less stock Kafka's. */
public record Comparison(Map<Contender, Figures> contenders, Map<String, Double> ratios, Map<String, Double> growths) {
    /** Catch-up is set against whichever setting of MirrorMaker did better. A ratio needs its contenders and its step. */
    static Comparison of(Map<Contender, Figures> all) {
        ToDoubleFunction<Contender> speed = medians(all, Figures::catchUp, CatchUp::mbS);
        ToDoubleFunction<Contender> cost =
                medians(all, Figures::catchUp, round -> round.secondsPerGb().total());
        ToDoubleFunction<Contender> cores =
                medians(all, Figures::steady, round -> round.cores().total());
        ToDoubleFunction<Contender> added = one -> cores.applyAsDouble(one) - cores.applyAsDouble(STOCK);
        ToDoubleFunction<Contender> p99 = medians(all, Figures::steady, Steady::produceP99Ms);
        Map<String, Double> ratios = new LinkedHashMap<>();
        List<Contender> peers =
                all.keySet().stream().filter(Contender::isMirrorMaker).toList();
        if (all.containsKey(TWINLOG)) {
            peers.stream()
                    .mapToDouble(peer -> over(speed, peer))
                    .min()
                    .ifPresent(ratio -> ratios.put("catch_up_ratio", ratio));
            peers.stream()
                    .mapToDouble(peer -> over(cost, peer))
                    .max()
                    .ifPresent(ratio -> ratios.put("catch_up_cpu_ratio", ratio));
        }
        if (all.containsKey(TWINLOG) && all.containsKey(STOCK)) {
            peers.forEach(peer ->
                    ratios.put(peer == MM2 ? "steady_cpu_ratio" : "steady_cpu_ratio_batched", over(added, peer)));
            ratios.put("produce_p99_ratio", over(p99, STOCK));
        }
        if (all.keySet().containsAll(List.of(STOCK, TWINLOG_BATCHED, MM2_BATCHED))) {
            ratios.put(
                    "steady_cpu_ratio_both_batched",
                    added.applyAsDouble(TWINLOG_BATCHED) / added.applyAsDouble(MM2_BATCHED));
        }
        besideSync(all, STRETCHED, (sync, other) -> sync / other)
                .forEach((name, ratio) -> ratios.put(name + "_over_stretched", ratio));
        ratios.values().removeIf(ratio -> ratio.isNaN());
        return new Comparison(all, ratios, growths(all));
    }

    /** A link that degraded did not wait for all its writes, so it is compared with nothing. */
    private static Map<String, Double> besideSync(
            Map<Contender, Figures> all, Contender other, DoubleBinaryOperator comparison) {
        Figures sync = all.get(TWINLOG_SYNC);
        Map<String, Double> results = new TreeMap<>();
        if (sync != null && sync.degradings().isEmpty() && all.containsKey(other)) {
            Map.of(
                            "sync_produce_p99", medians(all, Figures::steady, Steady::produceP99Ms),
                            "sync_transaction_p99", medians(all, Figures::backToBack, BackToBack::p99Ms))
                    .forEach((name, figure) -> results.put(
                            name,
                            comparison.applyAsDouble(figure.applyAsDouble(TWINLOG_SYNC), figure.applyAsDouble(other))));
        }
        return results;
    }

    private static Map<String, Double> growths(Map<Contender, Figures> all) {
        Map<String, Double> growths = new LinkedHashMap<>();
        if (all.containsKey(TWINLOG) && all.containsKey(STOCK)) {
            growths.put("commit_p99_growth_ms", overStock(medians(all, Figures::commits, Commits::p99Ms)));
            growths.put(
                    "transaction_p99_growth_ms", overStock(medians(all, Figures::commits, Commits::transactionP99Ms)));
        }
        besideSync(all, STOCK, (sync, other) -> sync - other)
                .forEach((name, growth) -> growths.put(name + "_growth_ms", growth));
        growths.values().removeIf(growth -> growth.isNaN());
        return growths;
    }

    private static double overStock(ToDoubleFunction<Contender> figure) {
        return figure.applyAsDouble(TWINLOG) - figure.applyAsDouble(STOCK);
    }

    /** Every round, and then the ratios. */
    public String text() {
        List<String> lines = new ArrayList<>();
        table(lines, "Steady cores, writer+standby+mirror", Figures::steady, round -> text(round.cores()));
        table(
                lines,
                "Produce ms, p50/p99",
                Figures::steady,
                round -> "%.1f/%.1f".formatted(round.produceP50Ms(), round.produceP99Ms()));
        table(
                lines,
                "Commit ms, p50/p99/whole transaction's p99",
                Figures::commits,
                round -> "%.1f/%.1f/%.1f".formatted(round.p50Ms(), round.p99Ms(), round.transactionP99Ms()));
        table(
                lines,
                "A transaction back to back, ms, p50/p99 (count)",
                Figures::backToBack,
                round -> "%.1f/%.1f (%d)".formatted(round.p50Ms(), round.p99Ms(), round.transactions()));
        table(lines, "Degraded, so its figures do not count", Figures::degradings, reason -> reason);
        table(lines, "Lag ms, p50/p99/worst partition's p99 (produce p99)", Figures::lag, Comparison::text);
        table(lines, "The same beside a first copy", Figures::lagBesideFirstCopy, Comparison::text);
        table(lines, "The first copy, seconds", Figures::firstCopySeconds, "%.1f"::formatted);
        table(
                lines,
                "Catch-up MB/s (ms to the first record)",
                Figures::catchUp,
                round -> "%.0f (%.0f)".formatted(round.mbS(), round.firstRecordMs()));
        table(lines, "Catch-up CPU s/GB, writer+standby+mirror", Figures::catchUp, round -> text(round.secondsPerGb()));
        table(
                lines,
                "Records re-read/skipped after a failover, by a group so far behind",
                Figures::groups,
                group -> "%d s: %d/%d".formatted(group.secondsBehind(), group.reread(), group.skipped()));
        ratios.forEach((name, ratio) -> lines.add("%-36s %.2f".formatted(name, ratio)));
        growths.forEach((name, growth) -> lines.add("%-36s %.1f".formatted(name, growth)));
        return String.join("\n", lines);
    }

    private <T> void table(
            List<String> lines, String title, Function<Figures, List<T>> rounds, Function<T, String> cell) {
        if (contenders.values().stream()
                .anyMatch(figures -> !rounds.apply(figures).isEmpty())) {
            lines.add(title);
        }
        contenders.forEach((contender, figures) -> {
            if (!rounds.apply(figures).isEmpty()) {
                lines.add("  %-16s %s"
                        .formatted(
                                contender,
                                rounds.apply(figures).stream().map(cell).collect(joining("  "))));
            }
        });
    }

    private static String text(Figures.Lag lag) {
        return "%.0f/%.0f/%.0f (%.0f)"
                .formatted(lag.p50Ms(), lag.p99Ms(), lag.worstPartitionP99Ms(), lag.produceP99Ms());
    }

    private static String text(Cpu cpu) {
        return "%.2f+%.2f+%.2f".formatted(cpu.writer(), cpu.standby(), cpu.mirror());
    }

    private static <T> ToDoubleFunction<Contender> medians(
            Map<Contender, Figures> all, Function<Figures, List<T>> rounds, ToDoubleFunction<T> figure) {
        return contender -> Figures.median(rounds.apply(Objects.requireNonNull(all.get(contender))), figure);
    }

    private static double over(ToDoubleFunction<Contender> figure, Contender other) {
        return figure.applyAsDouble(TWINLOG) / figure.applyAsDouble(other);
    }
}
