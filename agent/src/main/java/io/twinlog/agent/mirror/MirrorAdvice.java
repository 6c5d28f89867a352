package io.twinlog.agent.mirror;

import java.io.IOException;
import java.nio.channels.SocketChannel;
import java.util.List;
import java.util.Optional;
import kafka.cluster.Partition;
import kafka.network.Acceptor;
import kafka.server.AbstractFetcherThread;
import kafka.server.OffsetTruncationState;
import net.bytebuddy.asm.Advice;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.metadata.PartitionRegistration;
import org.apache.kafka.server.common.OffsetAndEpoch;
import org.apache.kafka.server.storage.log.FetchParams;
import org.apache.kafka.storage.internals.log.LogSegment;
import org.apache.kafka.storage.internals.log.LogToClean;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.jspecify.annotations.Nullable;
import scala.Option;

/** The advice that joins Kafka's logs to {@link MirrorHooks}. */
@SuppressWarnings("UnusedVariable")
final class MirrorAdvice {
    private MirrorAdvice() {}

    static final class Elect {
        @Advice.OnMethodEnter
        static void enter(@Advice.This Partition partition) {
            MirrorHooks.beforeElection(partition);
        }

        @Advice.OnMethodExit(onThrowable = Throwable.class)
        static void exit(@Advice.This Partition partition) {
            MirrorHooks.afterElection(partition);
        }
    }

    static final class Follow {
        @Advice.OnMethodExit
        static void exit(
                @Advice.This Partition partition,
                @Advice.Argument(0) PartitionRegistration state,
                @Advice.Return boolean newEpoch) {
            MirrorHooks.afterFollowing(partition, state, newEpoch);
        }
    }

    static final class Fetch {
        @Advice.OnMethodEnter
        static void enter(
                @Advice.This Partition partition,
                @Advice.Argument(0) FetchParams reader,
                @Advice.Argument(1) FetchRequest.PartitionData wanted) {
            MirrorHooks.beforeFetch(partition, reader, wanted);
        }
    }

    static final class AssignEpoch {
        @Advice.OnMethodEnter(skipOn = Advice.OnNonDefaultValue.class)
        static boolean enter(
                @Advice.This UnifiedLog log, @Advice.Argument(0) int leaderEpoch, @Advice.Argument(1) long start) {
            return MirrorHooks.assignEpoch(log, leaderEpoch, start);
        }
    }

    static final class EndOfEpoch {
        @Advice.OnMethodExit
        static void exit(
                @Advice.This UnifiedLog log,
                @Advice.Argument(0) int leaderEpoch,
                @Advice.Return(readOnly = false) Optional<OffsetAndEpoch> end) {
            end = MirrorHooks.endOfEpoch(log, leaderEpoch, end);
        }
    }

    static final class Flush {
        @Advice.OnMethodEnter
        static void enter(@Advice.This UnifiedLog log, @Advice.Argument(value = 0, readOnly = false) long offset) {
            offset = MirrorHooks.beforeFlush(log, offset);
        }
    }

    static final class TruncatePartition {
        @Advice.OnMethodEnter(skipOn = Advice.OnNonDefaultValue.class)
        static boolean enter(
                @Advice.This Partition partition, @Advice.Argument(0) long offset, @Advice.Argument(1) boolean future) {
            return MirrorHooks.truncate(partition, offset, future);
        }
    }

    static final class TruncateLog {
        @Advice.OnMethodEnter
        static Optional<Integer> enter(@Advice.This UnifiedLog log, @Advice.Argument(0) long offset) {
            return MirrorHooks.beforeTruncation(log, offset);
        }

        @Advice.OnMethodExit
        static void exit(
                @Advice.This UnifiedLog log,
                @Advice.Enter Optional<Integer> lastEpoch,
                @Advice.Return boolean droppedRecords) {
            MirrorHooks.afterTruncation(log, lastEpoch, droppedRecords);
        }
    }

    static final class TruncateSegment {
        @Advice.OnMethodEnter
        static void enter(@Advice.This LogSegment segment, @Advice.Argument(0) long offset) {
            MirrorHooks.beforeSegmentTruncation(segment, offset);
        }
    }

    static final class TruncateFollower {
        @Advice.OnMethodExit
        static void exit(
                @Advice.Argument(0) TopicPartition partition,
                @Advice.Return(readOnly = false) OffsetTruncationState state) {
            state = MirrorHooks.followerTruncation(partition, state);
        }
    }

    static final class FollowerAppend {
        @Advice.OnMethodEnter(skipOn = Advice.OnNonDefaultValue.class)
        static boolean enter(
                @Advice.This AbstractFetcherThread fetcher,
                @Advice.Argument(0) TopicPartition partition,
                @Advice.Argument(value = 2, readOnly = false) int leaderEpoch,
                @Advice.Argument(3) FetchResponseData.PartitionData answer) {
            boolean skips = MirrorHooks.beforeFollowerAppend(fetcher, partition, leaderEpoch, answer);
            leaderEpoch = Math.max(leaderEpoch, MirrorHooks.highestCopiedEpoch(partition));
            return skips;
        }

        @Advice.OnMethodExit(onThrowable = RuntimeException.class)
        static void exit(
                @Advice.Argument(0) TopicPartition partition,
                @Advice.Argument(1) long fetchOffset,
                @Advice.Enter boolean skipped,
                @Advice.Return(readOnly = false) Option<?> appended,
                @Advice.Thrown(readOnly = false) @Nullable Throwable refusal) {
            if (skipped || (refusal != null && MirrorHooks.dropsAnswer(partition, fetchOffset, refusal))) {
                appended = Option.empty();
                refusal = null;
            }
        }
    }

    static final class MoveLog {
        @Advice.OnMethodEnter
        static void enter(@Advice.This Partition partition) throws IOException {
            MirrorHooks.beforeMove(partition);
        }
    }

    static final class Clean {
        @Advice.OnMethodEnter
        static void enter(
                @Advice.Argument(0) UnifiedLog log,
                @Advice.Argument(1) long firstDirty,
                @Advice.Argument(value = 2, readOnly = false) long end) {
            end = MirrorHooks.cleanBelow(log, firstDirty, end);
        }
    }

    static final class BeginCleaning {
        @Advice.OnMethodEnter
        static void enter(@Advice.Argument(0) LogToClean job) throws IOException {
            MirrorHooks.beforeCleaning(job.log(), job.firstUncleanableOffset());
        }
    }

    static final class Expire {
        @Advice.OnMethodExit
        static void exit(@Advice.This UnifiedLog log, @Advice.Return(readOnly = false) List<LogSegment> segments) {
            segments = MirrorHooks.expiredSegments(log, segments);
        }
    }

    static final class Accept {
        @Advice.OnMethodEnter(skipOn = Advice.OnNonDefaultValue.class)
        static boolean enter(
                @Advice.This Acceptor acceptor,
                @Advice.FieldValue("sendBufferSize") int sendBufferBytes,
                @Advice.Argument(0) SocketChannel socket)
                throws IOException {
            return MirrorHooks.accept(acceptor, sendBufferBytes, socket);
        }
    }
}
