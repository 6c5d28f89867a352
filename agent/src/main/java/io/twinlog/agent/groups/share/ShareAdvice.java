package io.twinlog.agent.groups.share;

import net.bytebuddy.asm.Advice;
import org.apache.kafka.common.TopicIdPartition;

/** The advice that joins a share partition's first fetch to {@link ShareGroups}. */
@SuppressWarnings("UnusedVariable")
final class ShareAdvice {
    private ShareAdvice() {}

    @Advice.OnMethodExit
    static void exit(
            @Advice.This Object share,
            @Advice.FieldValue("groupId") String group,
            @Advice.FieldValue("topicIdPartition") TopicIdPartition partition,
            @Advice.Argument(0) long stored,
            @Advice.Return(readOnly = false) long start) {
        start = ShareGroups.begin(share, group, partition, stored, start);
    }
}
