package io.twinlog.core.point;

import io.twinlog.core.point.OrderedPair.Weakened;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * A synchronous writer whose producers run transactions of both versions, each on the output of an earlier one. Every log has a
 * broker of its own. A log of offsets ends its transactions like any other.
 */
final class OrderedWriter {
    static final String TOPIC = "t";

    /** The transaction log, which follows the others. */
    static final int STATE = 3;

    /** The other producer is of version 1. */
    static final int OF_VERSION_2 = 1;

    static final int LOGS = STATE + 1;

    enum Kind {
        ADDING,
        RECORD,
        DECISION,
        MARKER,
        COMPLETION
    }

    record Batch(Kind kind, Transaction of, int log, int offset) {
        boolean commits() {
            return kind == Kind.MARKER && of.commits;
        }
    }

    /** A producer's next batches, which it appends in any order once the earlier ones have crossed. */
    private record Step(Kind kind, List<Integer> logs, boolean waits) {}

    static final class Transaction {
        private final long producer;
        private final int epoch;
        private final boolean commits;
        private final Batch input;
        private final List<Integer> records;
        private final Deque<Step> steps = new ArrayDeque<>();
        private final List<Batch> appended = new ArrayList<>();

        private Transaction(long producer, int epoch, boolean commits, Batch input, List<Integer> records) {
            this.producer = producer;
            this.epoch = epoch;
            this.commits = commits;
            this.input = input;
            this.records = records;
        }

        long producer() {
            return producer;
        }

        int epoch() {
            return epoch;
        }

        /** The marker of a commit that it has read; null if none. */
        Batch input() {
            return input;
        }

        int recordsIn(int log) {
            return (int) records.stream().filter(each -> each == log).count();
        }

        boolean isDecidedToCommit() {
            return commits && appended.stream().anyMatch(batch -> batch.kind() == Kind.DECISION);
        }

        private List<Integer> logs() {
            return records.stream().distinct().toList();
        }

        @Override
        public String toString() {
            return "producer " + producer + "'s transaction from offset "
                    + appended.get(0).offset();
        }
    }

    private final SplittableRandom random;
    private final Weakened weakened;
    private final List<List<Batch>> logs = IntStream.range(0, LOGS)
            .<List<Batch>>mapToObj(log -> new ArrayList<>())
            .toList();
    private final int[] receipts = new int[LOGS];
    private final boolean[] stopped = new boolean[LOGS];
    private final Transaction[] running = new Transaction[2];
    private int leftOut = -1;
    private Transaction unmarked;

    OrderedWriter(SplittableRandom random, Weakened weakened) {
        this.random = random;
        this.weakened = weakened;
    }

    List<Batch> log(int log) {
        return logs.get(log);
    }

    boolean vouches(int log) {
        return !stopped[log];
    }

    boolean hasStopped() {
        return IntStream.range(0, LOGS).allMatch(log -> stopped[log]);
    }

    /** Nothing waits for this log's receipts. */
    void leaveOut(int log) {
        leftOut = log;
    }

    /** A third producer's, from a degraded period. Its coordinator has it complete. */
    void commitAndLoseAMarker() {
        unmarked = new Transaction(running.length, 0, true, null, List.of(0, 1));
        unmarked.records.forEach(log -> append(Kind.RECORD, unmarked, log));
        append(Kind.DECISION, unmarked, STATE);
        append(Kind.MARKER, unmarked, 0);
        append(Kind.COMPLETION, unmarked, STATE);
    }

    void writeLostMarker() {
        if (unmarked != null) {
            append(Kind.MARKER, unmarked, 1);
            unmarked = null;
        }
    }

    private void append(Kind kind, Transaction transaction, int log) {
        Batch batch = new Batch(kind, transaction, log, log(log).size());
        log(log).add(batch);
        transaction.appended.add(batch);
    }

    void receipt(int log, int end) {
        receipts[log] = Math.max(receipts[log], end);
    }

    /** What a reader of the transaction log finds decided and not complete. */
    List<Bases.Decided> decidedBelow(int end) {
        Map<Long, Batch> last = new HashMap<>();
        log(STATE).subList(0, end).forEach(batch -> last.put(batch.of().producer, batch));
        return last.values().stream()
                .filter(batch -> batch.kind() == Kind.DECISION && batch.of().commits)
                .map(batch -> new Bases.Decided(
                        STATE,
                        batch.of().producer,
                        batch.of().epoch,
                        Map.of(TOPIC, batch.of().logs())))
                .toList();
    }

    void step(boolean degraded) {
        if (degraded && random.nextInt(6) == 0) {
            stopped[random.nextInt(LOGS)] = true;
        }
        if (random.nextInt(20) == 0) {
            writeLostMarker();
        }
        int producer = random.nextInt(running.length);
        if (running[producer] == null || running[producer].steps.isEmpty()) {
            running[producer] = begin(producer, running[producer]);
        }
        Transaction transaction = running[producer];
        Step step = transaction.steps.getFirst();
        if (!step.waits()
                || transaction.appended.stream().allMatch(batch -> batch.kind() == step.kind() || isAnswered(batch))) {
            append(
                    step.kind(),
                    transaction,
                    step.logs().remove(random.nextInt(step.logs().size())));
            transaction.steps.removeIf(each -> each.logs().isEmpty());
        }
    }

    /** The first producer keeps its epoch, and waits for its adding. The second does neither, as under version 2. */
    private Transaction begin(int producer, Transaction last) {
        List<Batch> readable = logs.stream()
                .flatMap(List::stream)
                .filter(batch -> batch.commits() && isAnswered(batch))
                .toList();
        Transaction next = new Transaction(
                producer,
                last == null ? 0 : last.epoch + producer,
                random.nextInt(5) > 0,
                readable.isEmpty() ? null : readable.get(random.nextInt(readable.size())),
                random.ints(2 + random.nextInt(2), 0, STATE).boxed().toList());
        next.steps.add(step(Kind.ADDING, List.of(STATE), false));
        next.steps.add(step(Kind.RECORD, next.records, producer == 0));
        next.steps.add(step(Kind.DECISION, List.of(STATE), true));
        next.steps.add(step(Kind.MARKER, next.logs(), !(next.commits && weakened.marksEarly(producer))));
        next.steps.add(step(Kind.COMPLETION, List.of(STATE), true));
        return next;
    }

    private static Step step(Kind kind, List<Integer> logs, boolean waits) {
        return new Step(kind, new ArrayList<>(logs), waits);
    }

    private boolean isAnswered(Batch batch) {
        return receipts[batch.log()] > batch.offset()
                || batch.log() == leftOut
                || (weakened == Weakened.PASSES_BEFORE_ALL_HAVE_STOPPED ? stopped[batch.log()] : hasStopped());
    }
}
