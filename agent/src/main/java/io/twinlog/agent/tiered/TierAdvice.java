package io.twinlog.agent.tiered;

import java.io.IOException;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import net.bytebuddy.asm.Advice;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.internals.Plugin;
import org.apache.kafka.server.common.OffsetAndEpoch;
import org.apache.kafka.server.log.remote.storage.RemoteLogMetadataManager;
import org.apache.kafka.storage.internals.log.FetchDataInfo;
import org.apache.kafka.storage.internals.log.RemoteStorageFetchInfo;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.jspecify.annotations.Nullable;

/** The advice that joins Kafka's tiered storage to {@link TierHooks}. */
@SuppressWarnings("UnusedVariable")
final class TierAdvice {
    private TierAdvice() {}

    static final class Plug {
        @Advice.OnMethodExit
        static void exit(@Advice.Return Plugin<RemoteLogMetadataManager> plugin) {
            TierHooks.plugged(plugin);
        }
    }

    static final class Load {
        @Advice.OnMethodExit
        static void exit(@Advice.This UnifiedLog log) throws IOException {
            TierHooks.loaded(log);
        }
    }

    static final class Append {
        @Advice.OnMethodEnter
        static void enter(@Advice.This UnifiedLog log) {
            TierHooks.beforeAppend(log);
        }
    }

    static final class Change {
        @Advice.OnMethodEnter
        static boolean enter(@Advice.This UnifiedLog log, @Advice.Argument(0) long offset) {
            return offset < log.logEndOffset() && TierHooks.beforeChange(log);
        }

        @Advice.OnMethodExit(onThrowable = Throwable.class)
        static void exit(@Advice.This UnifiedLog log, @Advice.Enter boolean tended) {
            if (tended) {
                TierHooks.afterChange(log);
            }
        }
    }

    static final class Truncate {
        @Advice.OnMethodEnter(skipOn = Advice.OnNonDefaultValue.class)
        static boolean enter(@Advice.This UnifiedLog log, @Advice.Argument(0) long offset) {
            return TierHooks.truncate(log, offset);
        }

        @Advice.OnMethodExit
        static void exit(@Advice.Enter boolean done, @Advice.Return(readOnly = false) boolean droppedRecords) {
            droppedRecords |= done;
        }
    }

    static final class Empty {
        @Advice.OnMethodEnter
        static boolean enter(
                @Advice.This UnifiedLog log, @Advice.Argument(0) long offset, @Advice.Argument(1) Optional<Long> start)
                throws IOException {
            TierHooks.beforeEmptying(log, offset, start);
            return TierHooks.beforeChange(log);
        }

        @Advice.OnMethodExit(onThrowable = Throwable.class)
        static void exit(@Advice.This UnifiedLog log, @Advice.Enter boolean tended) throws IOException {
            if (tended) {
                TierHooks.afterChange(log);
            }
            TierHooks.afterEmptying(log);
        }
    }

    static final class Join {
        @Advice.OnMethodEnter
        static boolean enter(@Advice.Argument(5) UnifiedLog log) {
            return TierHooks.beforeChange(log);
        }

        @Advice.OnMethodExit(onThrowable = Throwable.class)
        static void exit(@Advice.Argument(5) UnifiedLog log, @Advice.Enter boolean tended) {
            if (tended) {
                TierHooks.afterJoining(log);
            }
        }
    }

    static final class Upload {
        @Advice.OnMethodEnter
        static void enter(
                @Advice.Argument(0) UnifiedLog log,
                @Advice.FieldValue(value = "copiedOffsetOption", readOnly = false) Optional<OffsetAndEpoch> uploaded) {
            uploaded = TierHooks.beforeUploads(log, uploaded);
        }

        @Advice.OnMethodExit(onThrowable = Throwable.class)
        static void exit() {
            TierHooks.afterUploads();
        }
    }

    static final class FindUploaded {
        @Advice.OnMethodEnter(skipOn = Advice.OnNonDefaultValue.class)
        static @Nullable OffsetAndEpoch enter(@Advice.Argument(1) UnifiedLog log) {
            return TierHooks.lastUploaded(log);
        }

        @Advice.OnMethodExit
        static void exit(
                @Advice.Enter @Nullable OffsetAndEpoch found, @Advice.Return(readOnly = false) OffsetAndEpoch last) {
            if (found != null) {
                last = found;
            }
        }
    }

    static final class NoteUploaded {
        @Advice.OnMethodEnter(skipOn = Advice.OnNonDefaultValue.class)
        static boolean enter(@Advice.This UnifiedLog log, @Advice.Argument(0) long offset) {
            return TierHooks.noteUploaded(log, offset);
        }
    }

    static final class FindStart {
        @Advice.OnMethodExit
        static void exit(@Advice.Argument(1) UnifiedLog log, @Advice.Return(readOnly = false) long start) {
            start = TierHooks.logStart(log, start);
        }
    }

    static final class Expire {
        @Advice.OnMethodEnter(skipOn = Advice.OnNonDefaultValue.class)
        static boolean enter(@Advice.FieldValue("topicIdPartition") TopicIdPartition name) {
            return TierHooks.beforeExpiry(name);
        }
    }

    static final class Retain {
        @Advice.OnMethodExit
        static void exit(
                @Advice.FieldValue("topicIdPartition") TopicIdPartition name,
                @Advice.Return(readOnly = false) Optional<?> breach) {
            if (!TierHooks.followsRetention(name)) {
                breach = Optional.empty();
            }
        }
    }

    static final class Read {
        @Advice.OnMethodEnter
        static @Nullable BooleanSupplier enter(@Advice.Argument(0) RemoteStorageFetchInfo fetch) {
            return TierHooks.beforeRead(fetch);
        }

        @Advice.OnMethodExit
        static void exit(
                @Advice.Argument(0) RemoteStorageFetchInfo fetch,
                @Advice.Enter @Nullable BooleanSupplier untruncated,
                @Advice.Return(readOnly = false) FetchDataInfo read)
                throws IOException {
            read = TierHooks.afterRead(fetch, read, untruncated);
        }
    }
}
