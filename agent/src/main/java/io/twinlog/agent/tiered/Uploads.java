package io.twinlog.agent.tiered;

import io.twinlog.agent.log.Internals;
import io.twinlog.agent.log.RemoteTier;
import io.twinlog.agent.log.TierInternals;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.apache.kafka.server.log.remote.storage.RemoteLogSegmentMetadata;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.jspecify.annotations.Nullable;

/** Keeps Kafka's uploads right across truncations. It assumes that a leader's log only grows. */
public final class Uploads {
    private static final ThreadLocal<@Nullable Pass> PASS = new ThreadLocal<>();

    private record Pass(UnifiedLog log, BooleanSupplier untruncated) {}

    private Uploads() {}

    /** This thread is about to choose segments of a log, and upload them. */
    static void begin(UnifiedLog log, TieredLog state) {
        PASS.set(new Pass(log, state.untruncated()));
    }

    static void end() {
        PASS.remove();
    }

    /** Such a thread is not held at the recovery point as readers are, or a first copy would have to fit the local disks. */
    public static boolean isUploading(UnifiedLog log) {
        Pass pass = log.config().remoteStorageEnable() ? PASS.get() : null;
        return pass != null && pass.log() == log;
    }

    /** Whether what this thread uploads may be other records than its description says. */
    static boolean isSpoilt() {
        Pass pass = PASS.get();
        return pass != null && !pass.untruncated().getAsBoolean();
    }

    /** Finds the last offset that Kafka may take for uploaded, and so free locally; -1 if there is none. */
    static long recount(RemoteTier tier) {
        UnifiedLog log = tier.log();
        long before = TierInternals.firstBase(log);
        List<RemoteLogSegmentMetadata> recent = tier.isKnown()
                ? tier.segments().stream()
                        .filter(segment -> segment.endOffset() >= before)
                        .toList()
                : List.of();
        synchronized (Internals.lock(log)) {
            long end = tier.cover(recent).wholeFrom(RemoteTier.localStart(log));
            long last = end > log.logStartOffset() ? end - 1 : -1;
            TierInternals.setLastUploaded(log, last);
            return last;
        }
    }
}
