package io.twinlog.core.point;

import io.twinlog.core.point.MarkerGate.Ending;
import io.twinlog.core.point.PointCalls.Commit;
import io.twinlog.core.point.SimLog.Kind;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The coordinator of one transaction log in one epoch, around the real gate. Once deposed it still answers. */
final class SimCoordinator {
    final MarkerGate<SimTransaction> gate;
    private final SimWriter writer;
    private final SimLog log;
    private final int epoch;
    private boolean loaded;

    SimCoordinator(SimWriter writer, SimLog log, MarkerGate<SimTransaction> gate) {
        this.writer = writer;
        this.log = log;
        this.gate = gate;
        this.epoch = log.epoch;
        writer.clock.within(40, this::load);
    }

    boolean isLoaded() {
        return loaded;
    }

    boolean isCurrent() {
        return log.epoch == epoch;
    }

    private void load() {
        loaded = isCurrent();
        for (SimTransaction transaction : loaded ? writer.ending(log) : List.<SimTransaction>of()) {
            Set<Kind> found = log.entries.stream()
                    .filter(entry -> entry.transaction == transaction)
                    .map(entry -> entry.kind)
                    .collect(Collectors.toSet());
            if (found.contains(Kind.COMPLETED)) {
                finishOnceReplicated(transaction);
            } else if (found.contains(Kind.PREPARED)) {
                decided(transaction, writer.weakening != Weakening.RESUMED_COMMIT_HELD);
            } else {
                end(transaction);
            }
        }
    }

    /** The record may yet be lost. As in Kafka, the producer's next transaction has to be replicated after it. */
    private void finishOnceReplicated(SimTransaction transaction) {
        if (isCurrent() && log.isSettled()) {
            writer.finished(transaction);
        } else if (isCurrent()) {
            writer.clock.within(10, () -> finishOnceReplicated(transaction));
        }
    }

    /** Before the log is loaded, the producer's request waits for that. */
    void end(SimTransaction transaction) {
        if (loaded) {
            log.write(Kind.PREPARED, transaction, this::isCurrent, () -> decided(transaction, false));
        }
    }

    private void decided(SimTransaction transaction, boolean resumed) {
        if (gate.admit(new Ending<>(
                transaction.id(), Set.of(SimWriter.LINK.id()), transaction.commit, resumed, transaction))) {
            send(transaction);
        }
    }

    void send(SimTransaction transaction) {
        Set<SimLog> unmarked = new HashSet<>(transaction.partitions);
        for (SimLog partition : transaction.partitions) {
            mark(partition, transaction, () -> {
                unmarked.remove(partition);
                if (unmarked.isEmpty()) {
                    log.write(Kind.COMPLETED, transaction, this::isCurrent, () -> {
                        gate.forget(transaction.id(), other -> other == transaction);
                        writer.finished(transaction);
                    });
                }
            });
        }
    }

    /** Now and then the answer is lost, and the marker is written again. */
    private void mark(SimLog partition, SimTransaction transaction, Runnable acknowledged) {
        partition.write(
                transaction.commit ? Kind.COMMIT : Kind.ABORT,
                transaction,
                this::isCurrent,
                writer.clock.fault(0.003) ? () -> mark(partition, transaction, acknowledged) : acknowledged);
    }

    static Commit describe(SimTransaction transaction, SimLog log) {
        return new Commit(
                log.id.index(),
                transaction.producer,
                transaction.producer,
                transaction.partitions.stream()
                        .collect(Collectors.groupingBy(
                                partition -> partition.topic,
                                Collectors.mapping(partition -> partition.id.index(), Collectors.toList()))));
    }

    /** The real search, over this log's records. */
    @Nullable
    List<Commit> completedBetween(long since, long until) {
        List<CompletedCommits.Completed> found = CompletedCommits.between(records(log, log.entries), since, until);
        return found == null || (since < until && writer.clock.fault(0.005))
                ? null
                : found.stream().map(CompletedCommits.Completed::commit).toList();
    }

    /** @param entries of the writer's log, or of its copy */
    static CompletedCommits.Log records(SimLog log, List<SimLog.Entry> entries) {
        return new CompletedCommits.Log() {
            @Override
            public long startOffset() {
                return 0;
            }

            @Override
            public boolean read(long from, long to, CompletedCommits reader) {
                for (int offset = (int) from; offset < to; offset++) {
                    SimLog.Entry entry = entries.get(offset);
                    SimTransaction transaction = entry.transaction;
                    reader.found(offset);
                    if (transaction.commit && entry.kind == Kind.PREPARED) {
                        reader.prepared(transaction.id(), describe(transaction, log), 0);
                    } else if (transaction.commit) {
                        reader.completed(offset, transaction.id(), transaction.producer);
                    }
                }
                return true;
            }
        };
    }
}
