package io.twinlog.agent.log;

import io.twinlog.core.link.Internal;
import io.twinlog.core.link.Shadow;
import kafka.server.ReplicaFetcherManager;
import net.bytebuddy.asm.Advice;
import org.apache.kafka.common.TopicPartition;

/**
 * Gives the coordinators' logs and their shadows a fetcher of their own from each leader. Beside other partitions, their few
 * bytes wait for answers of 10 MB whenever a follower has a backlog, as it has after each flip. A transaction pays that for
 * each of its steps, and a switchover twice in its pause. See journal/tails-of-a-flip.md. Twinlog's other topics go there
 * too, since a rejoin enters each suffix in its history before it copies that log.
 */
public final class CoordinatorFetchers {
    /** When {@code num.replica.fetchers} changes, Kafka stops each fetcher whose ID is not below it, and would then reuse ours. */
    static final int ID = -1;

    private CoordinatorFetchers() {}

    public static int idOf(Object manager, String topic, int stock) {
        return manager instanceof ReplicaFetcherManager && isCoordinators(topic) ? ID : stock;
    }

    private static boolean isCoordinators(String topic) {
        return Internal.isInternal(topic) && (Shadow.ofSource(topic).isPresent() || Internal.isTwinlogs(topic));
    }

    static final class Choose {
        @Advice.OnMethodExit
        @SuppressWarnings("UnusedVariable")
        static void exit(
                @Advice.This Object manager,
                @Advice.Argument(0) TopicPartition partition,
                @Advice.Return(readOnly = false) int id) {
            id = idOf(manager, partition.topic(), id);
        }
    }
}
