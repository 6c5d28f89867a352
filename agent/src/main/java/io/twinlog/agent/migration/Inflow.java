package io.twinlog.agent.migration;

import io.twinlog.agent.log.BatchHeaders;
import io.twinlog.agent.log.Batches;
import io.twinlog.agent.log.Leader;
import io.twinlog.agent.log.Logs;
import io.twinlog.agent.migration.SourceLayout.Route;
import io.twinlog.core.link.Position;
import io.twinlog.core.migration.CompactionRace;
import io.twinlog.core.migration.Migration;
import io.twinlog.core.migration.SourceRange;
import io.twinlog.core.mirror.BatchId;
import io.twinlog.core.mirror.Lineage;
import java.util.Iterator;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.storage.internals.log.LogConfig;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One copy that this broker leads, during one local leader epoch: what to ask its source for, and what to do with the answer. */
final class Inflow {
    private static final Logger LOG = LoggerFactory.getLogger(Inflow.class);

    final Leader leader;
    private final LongSupplier nanos;
    private final CompactionRace compaction = new CompactionRace();
    private Stage stage = Stage.DETACHED;
    private @Nullable Route route;
    private long sourceStart;
    private volatile long backlog;
    private boolean outOfRange;
    private @Nullable String trouble;

    private enum Stage {
        DETACHED,
        /** Asks whether the source's log passes through the copy's end, and truncates until it does. */
        COMPARING_EPOCHS,
        /** Reads the copy's last batch again, since a source that was restored issues its epochs anew. */
        COMPARING_BATCH,
        FLOWING,
        /** Only a new copy of the whole topic helps. */
        SPOILT
    }

    /**
     * @param held what every in-sync replica has
     * @param stable where the first open transaction begins
     * @param sourceEpoch that of the source's leader of whose log the copy is known to be a prefix; negative if of none
     */
    record Extent(long start, long held, long stable, long end, int sourceEpoch) {
        private static final int UNALIGNED = -1;
        private static final int SPOILT = -2;

        /** Whether it has saved all that the source's leader of this epoch lacks. */
        boolean isComparedAt(int leaderEpoch) {
            return sourceEpoch == SPOILT || sourceEpoch >= leaderEpoch;
        }

        boolean reaches(SourceRange source) {
            return sourceEpoch >= source.leaderEpoch() && held >= source.end();
        }

        boolean isExactly(SourceRange source) {
            return sourceEpoch == source.leaderEpoch()
                    && start >= source.start()
                    && LongStream.of(held, stable, end).allMatch(offset -> offset == source.end());
        }
    }

    Inflow(Leader leader, LongSupplier nanos) {
        this.leader = leader;
        this.nanos = nanos;
    }

    /** For a new leader, whose log may be shorter than the last one's. */
    synchronized Inflow knowing(Migration.@Nullable Level level, long nowMs) {
        Position end = level == null ? null : level.ends().get(leader.id());
        var log = leader.partition().log();
        if (level != null && end != null && log.isDefined() && log.get().logEndOffset() >= end.offset()) {
            compaction.level(nanos.getAsLong() - TimeUnit.MILLISECONDS.toNanos(Math.abs(nowMs - level.atMs())));
        }
        return this;
    }

    synchronized boolean isDetached() {
        return stage == Stage.DETACHED;
    }

    synchronized boolean isSpoilt() {
        return stage == Stage.SPOILT;
    }

    synchronized @Nullable String trouble() {
        return trouble;
    }

    synchronized Extent extent() {
        UnifiedLog log = leader.log();
        long held = log.highWatermark();
        return new Extent(
                log.logStartOffset(),
                leader.followersReach(held) ? held : -1,
                log.lastStableOffset(),
                log.logEndOffset(),
                stage == Stage.FLOWING
                        ? route().leaderEpoch()
                        : stage == Stage.SPOILT ? Extent.SPOILT : Extent.UNALIGNED);
    }

    synchronized Route route() {
        return Objects.requireNonNull(route);
    }

    /** Returns whether a lane is to fetch for it. */
    synchronized boolean attach(Route to, SourceRange source, long askedNanos) {
        Lineage own = Logs.lineage(leader.log());
        boolean refused = outOfRange && to.equals(route) && source.start() <= from();
        outOfRange = false;
        route = to;
        sourceStart = source.start();
        backlog = Math.max(0, source.end() - from());
        if (refused || (own.isEmpty() && source.start() < own.start())) {
            return lose(0, "the source's log has gone back to before offset " + own.end());
        }
        boolean fromNothing = own.isEmpty() || source.start() >= own.end();
        if (fromNothing) {
            compaction.startsFromNothing(to.leader(), source.end(), askedNanos);
        }
        stage = fromNothing ? Stage.FLOWING : Stage.COMPARING_EPOCHS;
        return true;
    }

    /** Returns false, as {@link #take} then does. */
    synchronized boolean detach(@Nullable String why) {
        stage = Stage.DETACHED;
        trouble = why;
        return false;
    }

    synchronized void starve() {
        trouble = "the source gives no records from offset " + from() + ", as when its remote storage is too slow";
    }

    private boolean lose(long from, String why) {
        DroppedRecords.keep(leader, from, false);
        return spoil(why);
    }

    private boolean spoil(String why) {
        LOG.warn(
                "The migration must copy topic {} again: in {}, {}",
                leader.name().topic(),
                leader.name(),
                why);
        stage = Stage.SPOILT;
        trouble = why + ", so its topic is copied again";
        return false;
    }

    /** Whether the source may gather records for a while before it answers. */
    synchronized boolean isPatient() {
        LogConfig config = leader.log().config();
        return !config.compact || config.deleteRetentionMs > CompactionRace.LEAST_FOR_FIRST_COPY.toMillis();
    }

    /** The records that it lacked when it last heard from the source. */
    long backlog() {
        return backlog;
    }

    synchronized boolean isAligned() {
        return stage == Stage.FLOWING;
    }

    private long from() {
        return Math.max(sourceStart, leader.log().logEndOffset());
    }

    synchronized FetchRequest.PartitionData request(int bytes) {
        return new FetchRequest.PartitionData(
                route().topicId(),
                stage == Stage.COMPARING_BATCH ? from() - 1 : from(),
                FetchRequest.INVALID_LOG_START_OFFSET,
                stage == Stage.FLOWING ? bytes : stage == Stage.COMPARING_BATCH ? lastBatchBytes() : 1,
                Optional.of(route().leaderEpoch()),
                stage == Stage.COMPARING_EPOCHS
                        ? Optional.of(Logs.end(leader.log()).leaderEpoch())
                        : Optional.empty());
    }

    private int lastBatchBytes() {
        RecordBatch last = Batches.from(leader.log(), from() - 1);
        return last == null ? 1 : last.sizeInBytes();
    }

    /** Takes the answer to the last {@link #request}, and returns whether the lane is to ask again. */
    synchronized boolean take(PartitionData answer, long askedNanos) {
        Errors error = Errors.forCode(answer.errorCode());
        if (error == Errors.OFFSET_OUT_OF_RANGE) {
            // The next attachment learns on which side of the log the offset lies.
            outOfRange = stage != Stage.COMPARING_BATCH;
            return detach(null);
        }
        if (error != Errors.NONE) {
            return detach("the source answers " + error);
        }
        if (FetchResponse.isDivergingEpoch(answer)) {
            return truncate(
                    answer.divergingEpoch().epoch(), answer.divergingEpoch().endOffset());
        }
        MemoryRecords records = (MemoryRecords) FetchResponse.recordsOrFail(answer);
        if (stage == Stage.COMPARING_EPOCHS) {
            stage = Stage.COMPARING_BATCH;
            return true;
        }
        return stage == Stage.COMPARING_BATCH ? compare(records) : flow(records, answer, askedNanos);
    }

    private boolean truncate(int sharedEpoch, long itsEnd) {
        Lineage own = Logs.lineage(leader.log());
        long keepBelow = Math.min(itsEnd, own.endOf(sharedEpoch));
        // Compaction on either side may have removed older values for the sake of what is now lost.
        if (leader.log().config().compact || keepBelow < own.start() || keepBelow >= own.end()) {
            return lose(keepBelow, "the source has lost the records from offset " + keepBelow + " on");
        }
        DroppedRecords.keep(leader, keepBelow, true);
        LOG.warn(
                "The source of {} has lost offsets {} to {}, so its copy drops them",
                leader.name(),
                keepBelow,
                own.end() - 1);
        leader.exclusive(this::mayChange, () -> leader.truncate(keepBelow));
        return detach(null);
    }

    private boolean compare(MemoryRecords records) {
        Iterator<? extends RecordBatch> batches = records.batches().iterator();
        if (!batches.hasNext()) {
            // A new leader's high watermark has yet to get there.
            return true;
        }
        UnifiedLog log = leader.log();
        RecordBatch theirs = batches.next();
        BatchId ours = BatchHeaders.idAt(log, log.logEndOffset() - 1);
        if (ours != null
                && theirs.baseOffset() < log.logEndOffset()
                && !ours.matches(BatchHeaders.idOf(theirs, log.config().compact))) {
            return lose(0, "the source has another batch at offset " + ours.lastOffset());
        }
        stage = Stage.FLOWING;
        return true;
    }

    private boolean flow(MemoryRecords records, PartitionData answer, long askedNanos) {
        UnifiedLog log = leader.log();
        long base = from();
        long next = base;
        int bytes = 0;
        RecordBatch previous = null;
        for (RecordBatch batch : records.batches()) {
            if (batch.magic() < RecordBatch.MAGIC_VALUE_V2) {
                return detach("offset " + next + " has a message format from before Kafka 0.11, which cannot cross");
            }
            base = previous == null ? Math.min(base, batch.baseOffset()) : base;
            if (previous != null
                    && (!BatchHeaders.inOrder(previous, batch) || batch.lastOffset() - base > Integer.MAX_VALUE)) {
                break;
            }
            if (Logs.holeEnd(batch) > next
                    && compaction.isLost(
                            route().leader(), Logs.holeEnd(batch), log.config().deleteRetentionMs, nanos.getAsLong())) {
                return spoil("the source's compaction has overtaken the copy at offset " + next);
            }
            bytes += batch.sizeInBytes();
            next = batch.nextOffset();
            previous = batch;
        }
        if (bytes == 0 && next < answer.highWatermark()) {
            // Other partitions have filled the answer, or its wait was too short.
            return true;
        }
        append(records.slice(0, bytes), base);
        if (log.logEndOffset() != next) {
            return detach("the source's batch at offset " + base + " does not follow on from the copy");
        }
        backlog = Math.max(0, answer.highWatermark() - next);
        if (backlog == 0) {
            compaction.level(askedNanos);
        }
        leader.shared(this::mayChange, () -> leader.raiseStart(answer.logStartOffset()));
        trouble = null;
        return true;
    }

    /** @param base beyond the copy's end if the source has deleted what lies between; its log may start inside a batch */
    private void append(MemoryRecords whole, long base) {
        long end = leader.log().logEndOffset();
        if (base > end || (base < end && leader.log().isEmpty())) {
            leader.exclusive(this::mayChange, () -> leader.restart(base));
        }
        if (whole.sizeInBytes() > 0) {
            leader.shared(this::mayChange, () -> leader.append(whole, route().leaderEpoch()));
            leader.wakeReaders();
        }
    }

    /** Asked under the partition's lock, so nothing of the source's lands once this broker has opened the topic. */
    boolean mayChange() {
        return leader.broker().view().isMigrating(leader.name().topic());
    }
}
