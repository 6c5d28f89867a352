package io.twinlog.lab.drill;

import io.twinlog.core.Refusal;
import io.twinlog.lab.drill.plan.Client;
import io.twinlog.lab.drill.plan.Client.Role;
import io.twinlog.lab.drill.record.Clock;
import io.twinlog.lab.drill.record.Event;
import io.twinlog.lab.drill.record.Event.Ended;
import io.twinlog.lab.drill.record.Event.Outcome;
import io.twinlog.lab.drill.record.Event.Read;
import io.twinlog.lab.drill.record.Event.Sent;
import io.twinlog.lab.drill.record.Recording;
import io.twinlog.lab.drill.record.Timeline.Flip;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Draws what clients got done around each flip, as SVG: one column a flip, one row a kind of work. */
final class TrafficPlot {
    private static final long BIN_US = Clock.SECOND_US / 2;
    private static final int BEFORE_S = 4;
    private static final int AFTER_S = 16;
    private static final int BINS = (int) ((BEFORE_S + AFTER_S) * Clock.SECOND_US / BIN_US);
    private static final int WIDTH = 300;
    private static final int HEIGHT = 90;
    private static final int LEFT = 70;
    private static final int GAP = 34;

    /** What is counted. */
    enum Work {
        WRITES("Writes acknowledged a second"),
        READS("Records read by groups a second"),
        COMMITS("Transactions committed a second");

        private final String title;

        Work(String title) {
            this.title = title;
        }
    }

    private final List<Flip> flips;
    private final Map<Work, AtomicLongArray> counts = new EnumMap<>(Work.class);

    TrafficPlot(List<Flip> flips, Recording recording, int partitions) {
        if (flips.isEmpty()) {
            throw new Refusal("This drill had no flip, so there is nothing to plot.");
        }
        this.flips = flips;
        Arrays.stream(Work.values()).forEach(work -> counts.put(work, new AtomicLongArray(flips.size() * BINS)));
        recording.general().forEach(this::count);
        recording.forEachPartition(partitions, (partition, events) -> events.forEach(this::count));
    }

    private void count(Event event) {
        if (event instanceof Sent sent
                && sent.acknowledged()
                && Client.ownerOf(sent.id()).site().isEmpty()) {
            count(Work.WRITES, sent.doneUs());
        } else if (event instanceof Read read
                && (read.reader().role() == Role.GROUP || read.reader().role() == Role.LIGHT_GROUP)) {
            count(Work.READS, read.atUs());
        } else if (event instanceof Ended end && end.outcome() == Outcome.COMMITTED) {
            count(Work.COMMITS, end.doneUs());
        }
    }

    private void count(Work work, long atUs) {
        for (int flip = 0; flip < flips.size(); flip++) {
            long bin = Math.floorDiv(atUs - flips.get(flip).startUs() + BEFORE_S * Clock.SECOND_US, BIN_US);
            if (bin >= 0 && bin < BINS) {
                Objects.requireNonNull(counts.get(work)).incrementAndGet(flip * BINS + (int) bin);
            }
        }
    }

    /** The rate in each half second, from four seconds before the command. */
    long[] perSecond(Work work, int flip) {
        AtomicLongArray all = Objects.requireNonNull(counts.get(work));
        return IntStream.range(0, BINS)
                .mapToLong(bin -> all.get(flip * BINS + bin) * Clock.SECOND_US / BIN_US)
                .toArray();
    }

    String svg() {
        int bottom = (HEIGHT + GAP) * Work.values().length + GAP / 2;
        StringBuilder svg = new StringBuilder(format(
                "<svg xmlns='http://www.w3.org/2000/svg' width='%d' height='%d' font-family='sans-serif' font-size='11'>%n"
                        + "<rect width='100%%' height='100%%' fill='white'/>%n",
                LEFT + flips.size() * (WIDTH + GAP), bottom + GAP + 8));
        for (Work work : Work.values()) {
            int base = (HEIGHT + GAP) * (work.ordinal() + 1) + GAP / 2;
            long most = IntStream.range(0, flips.size())
                    .mapToObj(flip -> perSecond(work, flip))
                    .flatMapToLong(Arrays::stream)
                    .reduce(1, Math::max);
            svg.append(text(LEFT, base - HEIGHT - 8, "start", work.title))
                    .append(text(LEFT - 6, base - HEIGHT + 8, "end", format("%,d", most)))
                    .append(text(LEFT - 6, base, "end", "0"));
            for (int flip = 0; flip < flips.size(); flip++) {
                svg.append(panel(perSecond(work, flip), most, left(flip), base));
            }
        }
        for (int flip = 0; flip < flips.size(); flip++) {
            String title = flips.get(flip).step() + " to " + flips.get(flip).to();
            svg.append(text(left(flip) + WIDTH / 2, 14, "middle", title))
                    .append(text(left(flip) + WIDTH / 2, bottom + 32, "middle", "Seconds from the command"));
            for (int second = -BEFORE_S; second <= AFTER_S; second += 2) {
                svg.append(text(left(flip) + x(second), bottom + 15, "middle", String.valueOf(second)));
            }
        }
        return svg.append("</svg>\n").toString();
    }

    private static String panel(long[] rates, long most, int left, int base) {
        String steps = IntStream.range(0, BINS)
                .mapToObj(bin -> format("V%dH%d", base - rates[bin] * HEIGHT / most, left + (bin + 1) * WIDTH / BINS))
                .collect(Collectors.joining());
        return format(
                "<path d='M%d %d%sV%dZ' fill='#9ec5e8' stroke='#1f5f99'/>%n<path d='M%d %dv-%d' stroke='#c0392b'/>%n",
                left, base, steps, base, left + x(0), base, HEIGHT);
    }

    private static int left(int flip) {
        return LEFT + flip * (WIDTH + GAP);
    }

    private static int x(int second) {
        return (second + BEFORE_S) * WIDTH / (BEFORE_S + AFTER_S);
    }

    private static String text(int x, int y, String anchor, String words) {
        return format("<text x='%d' y='%d' text-anchor='%s'>%s</text>%n", x, y, anchor, words);
    }

    private static String format(String pattern, Object... values) {
        return String.format(Locale.ROOT, pattern, values);
    }
}
