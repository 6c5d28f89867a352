package io.twinlog.agent.fence;

import io.twinlog.core.link.Link;
import io.twinlog.core.link.Shadow;
import io.twinlog.core.point.MarkerGate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * A synchronous writer's transactions, in four logs that cross at their own pace. Kafka is a model; the gates of answers and
 * of markers are the real ones. After every step it asks what a lossless failover would make of the standby's prefixes.
 */
final class SimCoordinators implements CoordinatorLogs {
    private static final int STEPS = 600;
    private static final int PRODUCERS = 3;

    /** Unlinked pipelines, one of each transaction version, which share the coordinators' logs. Their numbers follow the others'. */
    private static final int BYSTANDERS = 2;

    /** Of version 2. Its ID is kept, but the writer's leaders have not heard that, as just after the link was altered. */
    private static final int NEWLY_KEPT = 2;

    interface Gate {
        /** Whether the answer leaves as it is. */
        CompletableFuture<Boolean> pass(int producer, Answer answer, Errors error);
    }

    /** What a coordinator says. */
    enum Answer {
        START,
        FENCED,
        CLIENTS_ADDING,
        LEADERS_ADDING,
        OFFSETS_ADDING,
        GROUP_ADDING,
        OFFSETS,
        DECISION,
        OFFSETS_MARKER
    }

    enum Broken {
        LEFT_OPEN,
        TORN,
        /** An acknowledged record is aborted, and nothing keeps its producer from committing the rest. */
        HALF_FORGOTTEN,
        UNDECIDED_COMMITTED,
        COMMIT_LOST,
        EPOCH_LOST,
        BYSTANDER_WAITS,
        BYSTANDER_ENDED,
        REVERSE_LINK_AWAITED,
        KEPT_ONE_ABORTED
    }

    /** Each takes one wait out. */
    enum Weakening {
        START_NOT_HELD(Answer.START, Broken.EPOCH_LOST),
        ERROR_NOT_HELD(Answer.FENCED, Broken.EPOCH_LOST),
        CLIENTS_ADDING_NOT_HELD(Answer.CLIENTS_ADDING, Broken.LEFT_OPEN),
        OFFSETS_ADDING_NOT_HELD(Answer.OFFSETS_ADDING, Broken.LEFT_OPEN),
        WRITE_ANSWERED_BEFORE_ITS_ADDING(null, Broken.HALF_FORGOTTEN),
        REPEATED_MARKER_ENDS_THE_NEXT(null, Broken.UNDECIDED_COMMITTED),
        HANGING_NOT_ABORTED(null, Broken.LEFT_OPEN),
        OFFSETS_NOT_HELD(Answer.OFFSETS, Broken.TORN),
        DECISION_NOT_HELD(Answer.DECISION, Broken.COMMIT_LOST),
        OFFSETS_MARKER_NOT_HELD(Answer.OFFSETS_MARKER, Broken.LEFT_OPEN),
        MARKERS_NOT_HELD(null, Broken.TORN),
        ELECTION_ENDS_THE_WAITS(null, Broken.TORN),
        LEVEL_AT_THE_RETURN(null, Broken.COMMIT_LOST),
        STALE_SHADOW_GIVES_RECEIPTS(null, Broken.COMMIT_LOST),
        STALE_SHADOW_IS_READ(null, Broken.LEFT_OPEN),
        RENEWED_BEFORE_THE_SETTLEMENT(null, Broken.LEFT_OPEN),
        RETIRED_WHILE_STALE(null, Broken.LEFT_OPEN),
        OWNER_NOT_AWAITED(null, Broken.LEFT_OPEN),
        OWNER_BY_GROUP(null, Broken.BYSTANDER_ENDED),
        OWNER_NOT_ASKED(null, Broken.BYSTANDER_WAITS),
        OWNER_IS_EVERY_LINK(null, Broken.REVERSE_LINK_AWAITED),
        KEPT_APPEND_NOT_HELD(null, Broken.KEPT_ONE_ABORTED),
        KEPT_WHERE_NOT_LISTED(null, Broken.TORN);

        final @Nullable Answer unheld;
        final Broken breaks;

        Weakening(@Nullable Answer unheld, Broken breaks) {
            this.unheld = unheld;
            this.breaks = breaks;
        }
    }

    private enum Kind {
        STARTED,
        OPEN,
        COMMIT,
        ABORT,
        COMPLETE,
        RECORD
    }

    /**
     * A coordinator's record, or in the other logs a record or a marker.
     *
     * @param partitions those in which a failover ends the transaction: none unless it is stored as the link's
     */
    private record Entry(
            int producer, int epoch, Kind kind, @Nullable Transaction of, Set<Log> partitions) {}

    private static final class Transaction {
        final Set<Log> partitions = new HashSet<>();
        boolean linked;
        boolean confirmed;
        boolean acknowledged;
        final Set<Log> answeredIn = new HashSet<>();

        @Nullable
        CompletableFuture<Void> decisionCrossed;
    }

    private static final class Log {
        final List<Entry> entries = new ArrayList<>();
        final Map<CompletableFuture<Void>, Integer> waits = new LinkedHashMap<>();
        int crossed;
        int receipt;
        boolean degraded;

        /** Where it ended when the link last returned. */
        int levelAt;

        /** A new leader has no receipt yet, and the old one's requests fail. */
        void elect(boolean endsWaits) {
            receipt = 0;
            List<CompletableFuture<Void>> cut = List.copyOf(waits.keySet());
            waits.clear();
            for (CompletableFuture<Void> wait : cut) {
                if (endsWaits) {
                    wait.complete(null);
                } else {
                    wait.completeExceptionally(Errors.NOT_LEADER_OR_FOLLOWER.exception());
                }
            }
        }

        /** For a request that is repeated at each new leader. */
        CompletableFuture<Void> answered() {
            return atEnd().exceptionallyCompose(election -> answered());
        }

        CompletableFuture<Void> atEnd() {
            CompletableFuture<Void> wait = new CompletableFuture<>();
            waits.put(wait, entries.size());
            release();
            return wait;
        }

        void release() {
            List.copyOf(waits.keySet()).stream()
                    .filter(wait -> degraded || waits.getOrDefault(wait, Integer.MAX_VALUE) <= receipt)
                    .forEach(wait -> {
                        waits.remove(wait);
                        wait.complete(null);
                    });
        }

        Stream<Entry> kept(int producer) {
            return entries.subList(0, crossed).stream().filter(entry -> entry.producer() == producer);
        }
    }

    private record Markers(Transaction of, Runnable send) {}

    private final Random random;
    private final @Nullable Weakening weakening;
    private final Log transactions = new Log();
    private final Log offsets = new Log();
    private final List<Log> written = List.of(new Log(), new Log(), offsets);
    private final List<Runnable> due = new ArrayList<>();
    private final int[] toldEpochs = new int[PRODUCERS];
    private final List<Transaction> all = new ArrayList<>();
    private final MarkerGate<Markers> markers =
            new MarkerGate<>(() -> 0, link -> MarkerGate.Passage.ALL, any -> true, this::isKept, (any, link) -> true);
    private final int bystanders;
    private final boolean keeps;
    private Gate gate = (producer, answer, error) -> new CompletableFuture<>();

    /** The old writer's own transaction log, while its shadow is stale. */
    private @Nullable List<Entry> handedOver;

    private int settlementEnd;
    private boolean awaitedReverse;

    /** @param keeps whether the producers' open transactions go on after a failover */
    SimCoordinators(long seed, @Nullable Weakening weakening, boolean someTopics, boolean keeps) {
        this.keeps = keeps;
        bystanders = someTopics ? BYSTANDERS : 0;
        random = new Random(seed);
        this.weakening = weakening;
    }

    @Override
    public boolean isInDoubt(Link link, Shadow log, int partition) {
        return false;
    }

    /** A second link, which the other cluster writes. It gives no receipt. */
    static boolean isReverse(Link link) {
        return !link.spec().id().equals(FencedWriter.LINK);
    }

    @Override
    public CompletableFuture<Void> crossed(Link link, Shadow log, int partition) {
        awaitedReverse |= isReverse(link);
        return isReverse(link) ? new CompletableFuture<>() : (log == Shadow.OFFSETS ? offsets : transactions).atEnd();
    }

    long confirmed() {
        return all.stream().filter(transaction -> transaction.confirmed).count();
    }

    /** Returns all that a failover would have broken at some step. */
    Set<Broken> run(Gate realGate) {
        gate = realGate;
        Set<Broken> broken = new HashSet<>();
        for (int producer = 0; producer < PRODUCERS; producer++) {
            start(producer, 1);
        }
        for (int producer = PRODUCERS; producer < PRODUCERS + bystanders; producer++) {
            standBy(producer, 0, broken::add);
        }
        List<Log> logs =
                Stream.concat(written.stream(), Stream.of(transactions)).toList();
        for (int step = 0; step < STEPS; step++) {
            if (step % (STEPS / 3) == STEPS / 6 && handedOver == null && !transactions.degraded) {
                switchOver(logs);
            }
            renew();
            Log log = logs.get(random.nextInt(logs.size()));
            if (random.nextInt(40) == 0) {
                log.elect(weakening == Weakening.ELECTION_ENDS_THE_WAITS);
            } else if (handedOver == null && random.nextInt(log.degraded ? 20 : 200) == 0) {
                logs.forEach(this::degradeOrReturn);
            } else if (!due.isEmpty() && random.nextBoolean()) {
                due.remove(random.nextInt(due.size())).run();
            } else if (random.nextBoolean()) {
                log.crossed += random.nextInt(log.entries.size() - log.crossed + 1);
            } else if (log != transactions
                    || handedOver == null
                    || weakening == Weakening.STALE_SHADOW_GIVES_RECEIPTS) {
                log.receipt = log.crossed;
                log.release();
            }
            markers.admitWaiting().forEach(ending -> ending.markers().send().run());
            if (logs.stream().allMatch(each -> !each.degraded && each.crossed >= each.levelAt)) {
                failOver(broken::add);
            }
        }
        if (awaitedReverse) {
            broken.add(Broken.REVERSE_LINK_AWAITED);
        }
        return broken;
    }

    static boolean isBystander(int producer) {
        return producer >= PRODUCERS;
    }

    /** One step of a pipeline whose transactions hold only offsets. */
    private void standBy(int producer, int step, Consumer<Broken> broken) {
        Answer adding = producer % 2 == 0 ? Answer.OFFSETS_ADDING : Answer.GROUP_ADDING;
        List<Answer> steps = List.of(adding, Answer.OFFSETS, Answer.DECISION, Answer.OFFSETS_MARKER);
        Answer answer = steps.get(step % steps.size());
        if (answer == adding || answer == Answer.DECISION) {
            Set<Log> ended = weakening == Weakening.OWNER_BY_GROUP ? Set.of(offsets) : Set.of();
            transactions.entries.add(new Entry(producer, 0, answer == adding ? Kind.OPEN : Kind.COMMIT, null, ended));
        } else {
            offsets.entries.add(
                    new Entry(producer, 0, answer == Answer.OFFSETS ? Kind.RECORD : Kind.COMMIT, null, Set.of()));
        }
        if (!gate.pass(producer, answer, Errors.NONE).getNow(false)) {
            broken.accept(Broken.BYSTANDER_WAITS);
        }
        due.add(() -> standBy(producer, step + 1, broken));
    }

    private void degradeOrReturn(Log log) {
        log.degraded = !log.degraded;
        log.levelAt = weakening == Weakening.LEVEL_AT_THE_RETURN ? 0 : log.entries.size();
        log.release();
    }

    /** The clusters change places. The shadow ends with what the new writer had long ago, and its settlement is yet to cross. */
    private void switchOver(List<Log> logs) {
        List<Entry> own = List.copyOf(transactions.entries);
        transactions.entries.addAll(own.subList(0, random.nextInt(own.size())));
        logs.forEach(log -> log.crossed = log.entries.size());
        transactions.entries.addAll(own);
        settlementEnd = weakening == Weakening.RENEWED_BEFORE_THE_SETTLEMENT ? 0 : transactions.entries.size();
        handedOver = weakening == Weakening.RETIRED_WHILE_STALE
                ? own.stream().filter(entry -> entry.of() == null).toList()
                : own;
    }

    /** The note takes a while to be stored. */
    private void renew() {
        if (handedOver != null && transactions.crossed >= settlementEnd && random.nextInt(20) == 0) {
            handedOver = null;
        }
    }

    private Stream<Entry> knownOf(int producer) {
        return handedOver == null || weakening == Weakening.STALE_SHADOW_IS_READ
                ? transactions.kept(producer)
                : handedOver.stream().filter(entry -> entry.producer() == producer);
    }

    private CompletableFuture<Void> say(int producer, Answer answer, Errors error) {
        return weakening != null && weakening.unheld == answer
                ? CompletableFuture.completedFuture(null)
                : gate.pass(producer, answer, error)
                        .thenCompose(stands ->
                                stands ? CompletableFuture.completedFuture(null) : say(producer, answer, error));
    }

    private void after(CompletableFuture<?> wait, Runnable next) {
        wait.thenRun(() -> due.add(next));
    }

    private void note(int producer, int epoch, Kind kind, @Nullable Transaction of) {
        transactions.entries.add(
                new Entry(producer, epoch, kind, of, of == null || !of.linked ? Set.of() : Set.copyOf(of.partitions)));
    }

    /** A new instance starts, and the one before it is told that it is fenced. */
    private void start(int producer, int epoch) {
        note(producer, epoch, Kind.STARTED, null);
        Runnable told = () -> toldEpochs[producer] = Math.max(toldEpochs[producer], epoch);
        after(say(producer, Answer.FENCED, Errors.PRODUCER_FENCED), told);
        after(say(producer, Answer.START, Errors.NONE), () -> {
            told.run();
            begin(producer, epoch);
        });
    }

    private void begin(int producer, int epoch) {
        Transaction transaction = new Transaction();
        all.add(transaction);
        int first = random.nextInt(written.size());
        write(producer, epoch, transaction, written.subList(first, first + 1 + random.nextInt(written.size() - first)));
    }

    private void write(int producer, int epoch, Transaction transaction, List<Log> left) {
        if (left.isEmpty()) {
            end(producer, epoch, transaction, random.nextInt(4) == 0 ? Kind.ABORT : Kind.COMMIT);
            return;
        }
        Log log = left.get(0);
        transaction.partitions.add(log);
        // Version 1 first names only the group. The owner is stored once the offsets' topics are known.
        boolean namesGroup = bystanders > 0 && log == offsets && producer % 2 != 0 && !transaction.linked;
        if (namesGroup) {
            note(producer, epoch, Kind.OPEN, transaction);
        }
        transaction.linked = true;
        note(producer, epoch, Kind.OPEN, transaction);
        Answer leaders = log == offsets ? Answer.OFFSETS_ADDING : Answer.LEADERS_ADDING;
        Answer adding = producer % 2 == 0 ? leaders : Answer.CLIENTS_ADDING;
        CompletableFuture<Void> added =
                adding == Answer.LEADERS_ADDING && weakening != Weakening.WRITE_ANSWERED_BEFORE_ITS_ADDING
                        ? transactions.answered()
                        : CompletableFuture.completedFuture(null);
        boolean appendWaits = namesGroup
                ? weakening != Weakening.OWNER_NOT_AWAITED
                : adding == Answer.OFFSETS_ADDING && weakening != Weakening.OFFSETS_ADDING_NOT_HELD;
        appendWaits |= keeps
                && adding == Answer.LEADERS_ADDING
                && producer != NEWLY_KEPT
                && weakening != Weakening.KEPT_APPEND_NOT_HELD;
        after(
                CompletableFuture.allOf(
                        namesGroup ? CompletableFuture.completedFuture(null) : say(producer, adding, Errors.NONE),
                        appendWaits ? transactions.answered() : CompletableFuture.completedFuture(null)),
                () -> {
                    log.entries.add(new Entry(producer, epoch, Kind.RECORD, transaction, Set.of()));
                    after(
                            CompletableFuture.allOf(
                                    added,
                                    log == offsets ? say(producer, Answer.OFFSETS, Errors.NONE) : log.answered()),
                            () -> {
                                transaction.acknowledged = true;
                                transaction.answeredIn.add(log);
                                write(producer, epoch, transaction, left.subList(1, left.size()));
                            });
                });
    }

    private void end(int producer, int epoch, Transaction transaction, Kind outcome) {
        note(producer, epoch, outcome, transaction);
        CompletableFuture<?> told = say(producer, Answer.DECISION, Errors.NONE)
                .thenRun(() -> transaction.confirmed = outcome == Kind.COMMIT);
        transaction.decisionCrossed = transactions.atEnd();
        Runnable send = () -> after(mark(producer, epoch, transaction, outcome), () -> {
            note(producer, epoch, Kind.COMPLETE, null);
            after(told, random.nextInt(4) == 0 ? () -> start(producer, epoch + 1) : () -> begin(producer, epoch));
        });
        var ending = new MarkerGate.Ending<>(
                String.valueOf(producer), Set.of(), outcome == Kind.COMMIT, false, new Markers(transaction, send));
        if (markers.admit(ending)) {
            send.run();
        }
    }

    /** A coordinator that has loaded the decision waits anew. */
    private boolean isKept(Markers waiting) {
        CompletableFuture<Void> crossing = waiting.of().decisionCrossed;
        if (crossing == null || crossing.isCompletedExceptionally()) {
            crossing = transactions.atEnd();
            waiting.of().decisionCrossed = crossing;
        }
        return weakening == Weakening.MARKERS_NOT_HELD || crossing.isDone();
    }

    private CompletableFuture<?> mark(int producer, int epoch, Transaction transaction, Kind outcome) {
        return CompletableFuture.allOf(written.stream()
                .filter(transaction.partitions::contains)
                .map(log -> {
                    CompletableFuture<Void> landed = new CompletableFuture<>();
                    due.add(() -> {
                        log.entries.add(new Entry(producer, epoch, outcome, null, Set.of()));
                        after(
                                log == offsets ? say(producer, Answer.OFFSETS_MARKER, Errors.NONE) : log.answered(),
                                () -> landed.complete(null));
                    });
                    return landed;
                })
                .toArray(CompletableFuture[]::new));
    }

    /** The producer repeats what was not answered, and commits. A leader that has its record already adds nothing. */
    private void goOn(Entry open, Consumer<Broken> broken) {
        Transaction transaction = Objects.requireNonNull(open.of());
        for (Log log : written) {
            boolean stored = log.kept(open.producer())
                    .reduce((one, next) -> next)
                    .filter(last -> last.of() == transaction)
                    .isPresent();
            boolean listed = open.partitions().contains(log);
            if (transaction.answeredIn.contains(log) && !(stored && listed)) {
                broken.accept(Broken.TORN);
            } else if (stored && !listed && weakening == Weakening.KEPT_WHERE_NOT_LISTED) {
                broken.accept(Broken.TORN);
            } else if (stored && !listed && open.producer() != NEWLY_KEPT) {
                broken.accept(Broken.KEPT_ONE_ABORTED);
            }
        }
    }

    /** Each coordinator ends what its shadow shows, and the topics' leaders abort the rest. */
    private void failOver(Consumer<Broken> broken) {
        for (int producer = PRODUCERS; producer < PRODUCERS + bystanders; producer++) {
            if (knownOf(producer).anyMatch(entry -> !entry.partitions().isEmpty())) {
                broken.accept(Broken.BYSTANDER_ENDED);
            }
        }
        Map<Transaction, Integer> committed = new HashMap<>();
        for (int producer = 0; producer < PRODUCERS; producer++) {
            Entry last = knownOf(producer).reduce((one, next) -> next).orElse(null);
            if ((last == null ? 0 : last.epoch()) < toldEpochs[producer]) {
                broken.accept(Broken.EPOCH_LOST);
            }
            if (keeps && last != null && last.kind() == Kind.OPEN) {
                goOn(last, broken);
            }
            for (Log log : written) {
                List<Entry> open = new ArrayList<>();
                Entry marker = last != null && last.partitions().contains(log) ? last : null;
                for (Entry entry : Stream.concat(log.kept(producer), Stream.ofNullable(marker))
                        .toList()) {
                    if (entry.kind() == Kind.RECORD) {
                        open.add(entry);
                        continue;
                    }
                    // A leader knows a repeat by its epoch, which under version 2 tells the transaction.
                    if (entry == marker
                            && producer % 2 == 0
                            && weakening != Weakening.REPEATED_MARKER_ENDS_THE_NEXT
                            && open.stream().anyMatch(record -> all.indexOf(record.of()) > all.indexOf(entry.of()))) {
                        continue;
                    }
                    if (entry.kind() == Kind.COMMIT) {
                        open.forEach(record -> committed.merge(record.of(), 1, Integer::sum));
                    }
                    open.clear();
                }
                // Only a leader's adding may be missing: a producer of version 1 would go on under the same epoch.
                boolean swept = log != offsets && producer % 2 == 0 && weakening != Weakening.HANGING_NOT_ABORTED;
                if (!open.isEmpty() && !swept) {
                    broken.accept(Broken.LEFT_OPEN);
                }
                if (open.stream()
                        .map(Entry::of)
                        .anyMatch(of -> of != null && of.acknowledged && (last == null || last.of() != of))) {
                    broken.accept(Broken.HALF_FORGOTTEN);
                }
            }
        }
        for (Transaction transaction : all) {
            int kept = committed.getOrDefault(transaction, 0);
            if (kept > 0 && transaction.decisionCrossed == null) {
                broken.accept(Broken.UNDECIDED_COMMITTED);
            } else if (kept > 0 && kept < transaction.partitions.size()) {
                broken.accept(Broken.TORN);
            } else if (kept == 0 && transaction.confirmed) {
                broken.accept(Broken.COMMIT_LOST);
            }
        }
    }
}
