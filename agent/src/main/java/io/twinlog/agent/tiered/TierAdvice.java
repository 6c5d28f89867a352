package io.twinlog.agent.tiered;

import java.io.IOException;
import java.util.Optional;
import net.bytebuddy.asm.Advice;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.server.common.OffsetAndEpoch;
import org.apache.kafka.storage.internals.log.FetchDataInfo;
import org.apache.kafka.storage.internals.log.LogSegment;
import org.apache.kafka.storage.internals.log.RemoteStorageFetchInfo;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.jspecify.annotations.Nullable;

/** The advice that joins Kafka's tiered storage to {@link TierHooks}. It is woven only on a node that links tiered topics. */
@SuppressWarnings("UnusedVariable")
final class TierAdvice {
    private TierAdvice() {}

    static final class UploadPass {
        @Advice.OnMethodEnter
        static void enter(
                @Advice.Argument(0) UnifiedLog log,
                @Advice.FieldValue(value = "copiedOffsetOption", readOnly = false) Optional<OffsetAndEpoch> uploaded,
                @Advice.FieldValue(value = "isLogStartOffsetUpdated", readOnly = false) boolean knowsStart) {
            OffsetAndEpoch last = TierHooks.beforeUploads(log);
            if (last != null) {
                uploaded = Optional.of(last);
                knowsStart = true;
            }
        }

        @Advice.OnMethodExit(onThrowable = Throwable.class)
        static void exit() {
            TierHooks.afterUploads();
        }
    }

    static final class Limit {
        @Advice.OnMethodExit
        static void exit(@Advice.This UnifiedLog log, @Advice.Return(readOnly = false) long offset) {
            offset = TierHooks.stableOffset(log, offset);
        }
    }

    static final class Upload {
        @Advice.OnMethodEnter
        static StoreWatch.@Nullable Call enter(@Advice.Argument(0) UnifiedLog log) {
            return TierHooks.beforeUpload(log);
        }

        @Advice.OnMethodExit(onThrowable = Throwable.class)
        static void exit(
                @Advice.Argument(0) UnifiedLog log,
                @Advice.Argument(1) LogSegment segment,
                @Advice.Argument(3) long end,
                @Advice.Enter StoreWatch.@Nullable Call call,
                @Advice.Thrown(readOnly = false) @Nullable Throwable failure) {
            failure = TierHooks.afterUpload(log, segment, end, call, failure);
        }
    }

    static final class Read {
        @Advice.OnMethodEnter
        static StoreWatch.@Nullable Call enter(@Advice.Argument(0) RemoteStorageFetchInfo fetch) {
            return TierHooks.beforeRead(fetch);
        }

        @Advice.OnMethodExit(onThrowable = Throwable.class)
        static void exit(
                @Advice.Argument(0) RemoteStorageFetchInfo fetch,
                @Advice.Enter StoreWatch.@Nullable Call call,
                @Advice.Thrown @Nullable Throwable failure,
                @Advice.Return(readOnly = false) FetchDataInfo read)
                throws IOException {
            TierHooks.afterCall(call, failure);
            if (failure == null) {
                read = TierHooks.afterRead(fetch, read);
            }
        }
    }

    static final class Expire {
        @Advice.OnMethodEnter(skipOn = Advice.OnNonDefaultValue.class)
        static boolean enter(@Advice.FieldValue("topicIdPartition") TopicIdPartition name) throws InterruptedException {
            return TierHooks.expire(name);
        }
    }

    static final class Join {
        @Advice.OnMethodEnter
        static long enter(@Advice.Argument(5) UnifiedLog log) throws IOException {
            return TierHooks.beforeJoining(log);
        }

        @Advice.OnMethodExit(onThrowable = Throwable.class)
        static void exit(
                @Advice.Argument(5) UnifiedLog log,
                @Advice.Enter long endBefore,
                @Advice.Thrown @Nullable Throwable failure)
                throws IOException {
            TierHooks.afterJoining(log, endBefore, failure != null);
        }
    }

    static final class Load {
        @Advice.OnMethodExit
        static void exit(@Advice.This UnifiedLog log) throws IOException {
            TierHooks.loaded(log);
        }
    }

    static final class Producers {
        @Advice.OnMethodEnter
        static void enter(@Advice.Argument(0) UnifiedLog log) throws IOException {
            TierHooks.beforeTakingProducers(log);
        }
    }
}
