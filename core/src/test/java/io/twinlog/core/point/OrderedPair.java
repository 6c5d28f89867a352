package io.twinlog.core.point;

import io.twinlog.core.link.Mark;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Shadow;
import io.twinlog.core.report.AbortedTransaction;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;

/**
 * The standby of an {@link OrderedWriter}, from a time at which it is in order until it has gone on from its bases. The real
 * {@link Bases} judge each failover. Every log has a leader of its own, and a follower that serves readers.
 */
final class OrderedPair {
    /** Each must let some failover tear a commit, make one up, or take back what a reader saw. */
    enum Weakened {
        NONE,
        PASSES_BEFORE_ALL_HAVE_STOPPED,
        MARKER_BESIDE_ITS_DECISION,
        TAKES_WITHOUT_A_VOUCHER,
        GOES_ON_BEFORE_ALL_STAND_STILL,
        BASE_IS_THE_HIGH_WATERMARK,
        FOLLOWER_SHOWS_ALL_UNTIL_IT_HAS_THE_BASE,
        OWED_COMMITS_ARE_ABORTED,
        OWED_WHATEVER_THE_EPOCH,
        OWED_WHEREVER_IT_BEGINS,
        SHORT_COPY_OPENS,
        SHORT_SHADOW_ABORTS,
        SHORT_SHADOW_COMMITS,
        ENTERS_BESIDE_A_LOST_MARKER,
        GOES_ON_BESIDE_A_FENCED_LEADER,
        FENCED_FOLLOWER_KEEPS_FETCHING,
        ADDED_COPY_GOES_ON_AT_ONCE,

        /** No weakening, but a design that the product lacks. The rest weaken it. See journal/a-commit-in-two-round-trips.md. */
        EARLY_MARKERS,
        EARLY_MARKERS_UNASKED,
        EARLY_MARKERS_OF_VERSION_1,
        EARLY_MARKERS_COUNT_BEYOND_THE_BASE,
        EARLY_MARKERS_UNASKED_OF_A_SHORT_COPY;

        boolean marksEarly(long producer) {
            return this == MARKER_BESIDE_ITS_DECISION
                    || this == EARLY_MARKERS_OF_VERSION_1
                    || (compareTo(EARLY_MARKERS) >= 0 && producer == OrderedWriter.OF_VERSION_2);
        }

        boolean asksPartitions(long producer) {
            return marksEarly(producer) && this != MARKER_BESIDE_ITS_DECISION && this != EARLY_MARKERS_UNASKED;
        }
    }

    private static final class Copy {
        final PartitionId id;
        int end;
        int highWatermark;
        boolean mayBeShort;

        /** What its leader has seen. */
        boolean ended;

        /** Its follower's end when that confirmed; negative until then. */
        int stoodAt = -1;

        boolean followerHasBase;

        /** Until this step its leader is fenced: it hears nothing and is not asked, but copies and gives receipts. */
        int fencedUntil;

        /** The same for its follower, to the end of the run. */
        boolean followerFenced;

        /** Its topic joins the link as the order ends. */
        boolean added;

        boolean joined;

        Copy(PartitionId id) {
            this.id = id;
        }
    }

    private final SplittableRandom random;
    private final Weakened weakened;
    private final OrderedWriter writer;
    private final List<Copy> copies = IntStream.range(0, OrderedWriter.LOGS)
            .mapToObj(log -> new Copy(
                    new PartitionId(log == OrderedWriter.STATE ? Shadow.TRANSACTIONS.pointId() : new UUID(7, 7), log)))
            .toList();
    private final Set<OrderedWriter.Transaction> seen = new HashSet<>();
    private Bases bases = new Bases(0, 1, Marks.NONE, List.of(), false, false);
    private boolean ended;
    private int step;
    int owed;

    /** How often a part was committed for another's marker alone, and a log stayed closed only for such a marker's sake. */
    int asked;

    int closedToAsk;

    OrderedPair(long seed, Weakened weakened) {
        this.weakened = weakened;
        random = new SplittableRandom(seed);
        writer = new OrderedWriter(random, weakened);
    }

    /** Returns what the first failover that breaks a promise does, of those that might follow every tenth step. */
    Optional<String> run() {
        int degradesAt = random.nextInt(900);
        int endsAt = random.nextInt(900);
        int losesPowerAt = random.nextInt(2400);
        Copy odd = copies.get(random.nextInt(OrderedWriter.STATE));
        switch (random.nextInt(8)) {
            case 0 -> odd.fencedUntil = endsAt + random.nextInt(300);
            case 1 -> odd.followerFenced = true;
            case 2 -> odd.added = true;
            case 3 -> enterAfterALostMarker();
            default -> {}
        }
        writer.leaveOut(odd.added ? odd.id.index() : -1);
        for (; step < 1200; step++) {
            int log = random.nextInt(copies.size());
            ended |= step == endsAt;
            if (step == losesPowerAt && bases.lack(copies.get(log).id)) {
                losePower(copies.get(log));
            }
            switch (random.nextInt(8)) {
                case 0, 1, 2 -> writer.step(step >= degradesAt);
                case 3, 4 -> fetch(log);
                case 5 -> replicate(log);
                case 6 -> read(log);
                default -> learn(log);
            }
            Optional<String> broken = step % 10 == 0 ? failOver() : Optional.empty();
            if (broken.isPresent()) {
                return broken;
            }
        }
        return Optional.empty();
    }

    /** The order begins once the copies have reached the ends that the writer names. */
    private void enterAfterALostMarker() {
        writer.commitAndLoseAMarker();
        if (weakened != Weakened.ENTERS_BESIDE_A_LOST_MARKER) {
            writer.writeLostMarker();
        }
        for (int log = 0; log < copies.size(); log++) {
            copies.get(log).end = writer.log(log).size();
        }
    }

    private void losePower(Copy copy) {
        copy.end = Math.max(0, copy.end - random.nextInt(6));
        copy.highWatermark = Math.min(copy.highWatermark, copy.end);
        copy.stoodAt = Math.min(copy.stoodAt, copy.end);
        copy.mayBeShort = true;
        ended = true;
    }

    private void fetch(int log) {
        Copy copy = copies.get(log);
        boolean takes =
                copy.ended ? !bases.lack(copy.id) : writer.vouches(log) || weakened == Weakened.TAKES_WITHOUT_A_VOUCHER;
        if (copy.added) {
            takes = copy.ended && (takes || weakened == Weakened.ADDED_COPY_GOES_ON_AT_ONCE);
            copy.joined |= takes && copy.end == writer.log(log).size();
        }
        if (takes) {
            copy.end = Math.min(writer.log(log).size(), copy.end + 1 + random.nextInt(4));
        }
    }

    /** A new leader has every record that was receipted, but not yet the high watermark. */
    private void replicate(int log) {
        Copy copy = copies.get(log);
        copy.highWatermark = random.nextInt(6) == 0 ? Math.max(0, copy.highWatermark - 2) : copy.end;
        writer.receipt(log, copy.highWatermark);
    }

    private void learn(int log) {
        Copy copy = copies.get(log);
        if (!ended || step < copy.fencedUntil || random.nextInt(3) > 0) {
            return;
        }
        if (!copy.ended) {
            copy.ended = true;
            copy.stoodAt = copy.end;
        } else if (!bases.lack(copy.id)) {
            copy.followerHasBase = true;
        } else if (!copy.added
                && (copies.stream().allMatch(this::standsStill)
                        || weakened == Weakened.GOES_ON_BEFORE_ALL_STAND_STILL)) {
            bases = withBase(bases, log);
        }
    }

    private boolean standsStill(Copy copy) {
        return copy.ended
                || (step < copy.fencedUntil
                        && (writer.hasStopped() || weakened == Weakened.GOES_ON_BESIDE_A_FENCED_LEADER));
    }

    private Bases withBase(Bases before, int log) {
        Copy copy = copies.get(log);
        int end = weakened == Weakened.BASE_IS_THE_HIGH_WATERMARK ? copy.highWatermark : copy.end;
        return before.and(
                Map.of(copy.id, new Mark(end, 0, 0)),
                log == OrderedWriter.STATE && weakened != Weakened.OWED_COMMITS_ARE_ABORTED
                        ? writer.decidedBelow(end)
                        : List.of(),
                copies.stream().filter(each -> !each.added).map(each -> each.id).toList());
    }

    private void read(int log) {
        Copy copy = copies.get(log);
        if (copy.added) {
            return;
        }
        // Under a new leader epoch, a fenced follower stays where it was.
        long covered = copy.followerFenced && weakened == Weakened.FENCED_FOLLOWER_KEEPS_FETCHING
                ? copy.end
                : copy.followerHasBase && !copy.followerFenced
                        ? bases.mark(copy.id).offset()
                        : copy.stoodAt < 0 || weakened == Weakened.FOLLOWER_SHOWS_ALL_UNTIL_IT_HAS_THE_BASE
                                ? copy.end
                                : copy.stoodAt;
        writer.log(log).subList(0, Math.min(cut(log, covered), copy.highWatermark)).stream()
                .filter(OrderedWriter.Batch::commits)
                .forEach(marker -> seen.add(marker.of()));
    }

    /** At the first commit marker that is not covered. */
    private int cut(int log, long covered) {
        return IntStream.range(0, copies.get(log).end)
                .filter(offset ->
                        offset >= covered && writer.log(log).get(offset).commits())
                .findFirst()
                .orElse(copies.get(log).end);
    }

    private Optional<String> failOver() {
        Bases all = bases;
        for (int log = 0; log < copies.size(); log++) {
            Copy copy = copies.get(log);
            all = all.lack(copy.id) && (!copy.added || copy.joined) ? withBase(all, log) : all;
        }
        all = all.doubting(log -> copies.get(log).mayBeShort && weakened != Weakened.SHORT_SHADOW_COMMITS);
        Map<Integer, Map<OrderedWriter.Transaction, Integer>> kept = new HashMap<>();
        for (int log = 0; log < OrderedWriter.STATE; log++) {
            int opened = log;
            open(log, all).ifPresent(commits -> kept.put(opened, commits));
        }
        Set<OrderedWriter.Transaction> mustBeWhole = new HashSet<>(seen);
        kept.values().forEach(commits -> mustBeWhole.addAll(commits.keySet()));
        for (OrderedWriter.Transaction transaction : mustBeWhole) {
            if (!transaction.isDecidedToCommit()) {
                return Optional.of(transaction + " is committed, though nobody decided that");
            }
            for (int log : kept.keySet()) {
                if (kept.get(log).getOrDefault(transaction, 0) != transaction.recordsIn(log)) {
                    return Optional.of(transaction + " is torn in log " + log);
                }
                OrderedWriter.Batch input = transaction.input();
                if (input != null
                        && input.of().recordsIn(log) > 0
                        && !kept.get(log).containsKey(input.of())) {
                    return Optional.of(transaction + " has outlived its input in log " + log);
                }
            }
        }
        return Optional.empty();
    }

    /** The committed transactions of a log, each with its number of records; empty if it stays closed. */
    private Optional<Map<OrderedWriter.Transaction, Integer>> open(int log, Bases all) {
        Copy copy = copies.get(log);
        boolean unmarked = copy.added && !all.marks().byPartition().containsKey(copy.id);
        if (unmarked || (copy.mayBeShort && weakened != Weakened.SHORT_COPY_OPENS)) {
            return Optional.empty();
        }
        Map<OrderedWriter.Transaction, Integer> committed = new HashMap<>();
        Map<OrderedWriter.Transaction, List<Integer>> open = new HashMap<>();
        int cut = cut(log, all.mark(copy.id).offset());
        for (int offset = 0; offset < cut; offset++) {
            OrderedWriter.Batch batch = writer.log(log).get(offset);
            if (batch.kind() == OrderedWriter.Kind.RECORD) {
                open.computeIfAbsent(batch.of(), first -> new ArrayList<>()).add(offset);
            } else {
                List<Integer> records = open.remove(batch.of());
                if (batch.commits()) {
                    committed.put(batch.of(), records.size());
                }
            }
        }
        boolean unjudged = copies.get(OrderedWriter.STATE).mayBeShort && weakened != Weakened.SHORT_SHADOW_ABORTS;
        for (var part : open.entrySet()) {
            int first = part.getValue().get(0);
            if (isOwed(all, log, part.getKey(), first)) {
                owed++;
                committed.put(part.getKey(), part.getValue().size());
            } else if (all.mark(copy.id).covers(first, 0)) {
                boolean asks = weakened.asksPartitions(part.getKey().producer());
                if (asks && isMarkedSomewhere(all, part.getKey())) {
                    asked++;
                    committed.put(part.getKey(), part.getValue().size());
                } else if (unjudged) {
                    return Optional.empty();
                } else if (asks && mayHaveLostItsMarker(part.getKey())) {
                    closedToAsk++;
                    return Optional.empty();
                }
            }
        }
        return Optional.of(committed);
    }

    /** A leader knows only the producer and the epoch of a marker. */
    private boolean isMarkedSomewhere(Bases all, OrderedWriter.Transaction open) {
        return IntStream.range(0, OrderedWriter.STATE)
                .boxed()
                .flatMap(log -> writer.log(log).subList(0, copies.get(log).end).stream())
                .anyMatch(batch -> batch.commits()
                        && batch.of().producer() == open.producer()
                        && batch.of().epoch() == open.epoch()
                        && !copies.get(batch.log()).added
                        && (weakened == Weakened.EARLY_MARKERS_COUNT_BEYOND_THE_BASE
                                || all.mark(copies.get(batch.log()).id).covers(batch.offset(), 0)));
    }

    private boolean mayHaveLostItsMarker(OrderedWriter.Transaction open) {
        return weakened != Weakened.EARLY_MARKERS_UNASKED_OF_A_SHORT_COPY
                && IntStream.range(0, OrderedWriter.STATE)
                        .anyMatch(log -> copies.get(log).mayBeShort && open.recordsIn(log) > 0);
    }

    private boolean isOwed(Bases all, int log, OrderedWriter.Transaction transaction, int firstOffset) {
        long begins = weakened == Weakened.OWED_WHEREVER_IT_BEGINS ? 0 : firstOffset;
        return IntStream.of(0, weakened == Weakened.OWED_WHATEVER_THE_EPOCH ? 1 : 0)
                .mapToObj(back -> new AbortedTransaction(
                        transaction.producer(), transaction.epoch() - back, OrderedWriter.TOPIC, log, begins))
                .anyMatch(part -> all.commit(copies.get(log).id, part, 0));
    }
}
