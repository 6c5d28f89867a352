package io.twinlog.agent.mirror.copy;

import io.twinlog.agent.log.BatchHeaders;
import io.twinlog.agent.log.Leader;
import io.twinlog.agent.log.Logs;
import io.twinlog.agent.mirror.writer.SourceLogs;
import io.twinlog.core.Futures;
import java.util.Iterator;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchResponse;
import org.jspecify.annotations.Nullable;

/**
 * A copy that is known to be a prefix of one source leader's log, and takes that leader's batches.
 *
 * <p>Two taps are equal only if they are the same.
 */
public final class Tap {
    private final Copy copy;
    private final Feed feed;
    private final Sources.Route route;
    private final SourceLogs.SourceLog source;

    public Tap(Copy copy, Feed feed, Sources.Route route, SourceLogs.SourceLog source) {
        this.copy = copy;
        this.feed = feed;
        this.route = route;
        this.source = source;
    }

    Tap through(Feed other) {
        return new Tap(copy, other, route, source);
    }

    public Copy copy() {
        return copy;
    }

    public Feed feed() {
        return feed;
    }

    public Sources.Route route() {
        return route;
    }

    /** The source's log at the alignment. */
    public SourceLogs.SourceLog source() {
        return source;
    }

    public boolean isLive() {
        return copy.tap() == this && copy.leader.leads();
    }

    public void release(Copy.@Nullable Trouble why) {
        copy.release(this, why);
    }

    /** Takes the source's answer for this partition. Whatever is not appended in full ends the tap. */
    public void take(FetchResponseData.PartitionData answer) {
        synchronized (copy) {
            if (!isLive()) {
                return;
            }
            try {
                if (answer.errorCode() != Errors.NONE.code()) {
                    release(Copy.Trouble.source("the writer answers " + Errors.forCode(answer.errorCode())));
                } else if (FetchResponse.isDivergingEpoch(answer)) {
                    release(null);
                } else if (append((MemoryRecords) FetchResponse.recordsOrFail(answer), answer.highWatermark())) {
                    copy.heard(answer.logStartOffset(), answer.highWatermark());
                    copy.succeeded();
                    copy.followStart();
                } else {
                    release(null);
                }
            } catch (RuntimeException e) {
                release(Copy.Trouble.fault(Futures.message(e)));
            }
        }
    }

    /** Appends the whole batches, in chunks that fit a segment, and returns whether none was left out. */
    private boolean append(MemoryRecords records, long highWatermark) {
        int segmentBytes = copy.leader.log().config().segmentSize();
        int from = 0;
        int to = 0;
        long base = -1;
        long next = copy.leader.log().logEndOffset();
        boolean whole = true;
        boolean stale = copy.mayMeetNewGaps();
        Iterator<? extends RecordBatch> batches = records.batches().iterator();
        RecordBatch following = batches.hasNext() ? batches.next() : null;
        while (following != null) {
            RecordBatch batch = following;
            following = batches.hasNext() ? batches.next() : null;
            // The next alignment finds out whether compaction or damage is the cause. A writer of release 0.3.1
            // notes its high watermark before it reads up to the latest, so a batch that follows on is sound beyond it.
            if ((batch.lastOffset() >= highWatermark && batch.baseOffset() != next)
                    || (following != null && !BatchHeaders.inOrder(batch, following))
                    || copy.compaction.overtakes(next, Logs.holeEnd(batch))
                    || (stale && Logs.holeEnd(batch) > next)) {
                whole = false;
                break;
            }
            if (to > from
                    && (to - from + batch.sizeInBytes() > segmentBytes
                            || batch.lastOffset() - base > Integer.MAX_VALUE)) {
                if (!appendChunk(records.slice(from, to - from), next)) {
                    return false;
                }
                from = to;
            }
            base = to == from ? batch.baseOffset() : base;
            to += batch.sizeInBytes();
            next = batch.nextOffset();
        }
        return (to == from || appendChunk(records.slice(from, to - from), next)) && whole;
    }

    private boolean appendChunk(MemoryRecords chunk, long next) {
        Leader leader = copy.leader;
        long end = leader.log().logEndOffset();
        RecordBatch first = chunk.batches().iterator().next();
        long base = first.baseOffset();
        boolean straddles = base < end && end <= first.lastOffset();
        if (straddles && leader.log().isEmpty()) {
            // The source's log starts inside its first batch.
            leader.exclusive(copy::mayChange, () -> leader.restart(base));
        } else if (base < end) {
            // A repeat, if the source could not move the session on. The next alignment finds any other cause.
            return false;
        }
        leader.shared(copy::mayChange, () -> {
            try {
                leader.append(chunk, route.sourceEpoch());
            } catch (CorruptRecordException e) {
                throw new CorruptRecordException(
                        "the writer's batch at offset " + appendUpToCorruption(chunk) + " is corrupt");
            }
        });
        return leader.log().logEndOffset() == next;
    }

    private long appendUpToCorruption(MemoryRecords chunk) {
        int sound = 0;
        for (RecordBatch batch : chunk.batches()) {
            if (!batch.isValid()) {
                break;
            }
            sound += batch.sizeInBytes();
        }
        copy.leader.append(chunk.slice(0, sound), route.sourceEpoch());
        return copy.leader.log().logEndOffset();
    }
}
