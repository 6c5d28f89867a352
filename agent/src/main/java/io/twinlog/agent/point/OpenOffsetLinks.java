package io.twinlog.agent.point;

import io.twinlog.agent.broker.Broker;
import io.twinlog.core.Futures;
import io.twinlog.core.call.Address;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Shadow;
import java.time.Duration;
import java.util.Collection;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;

/** Asks the group coordinators whose offsets an unfinished transaction holds, which its own coordinator does not store. */
public final class OpenOffsetLinks {
    private static final Duration CALL_LIMIT = Duration.ofSeconds(2);

    private OpenOffsetLinks() {}

    /** Has true if the link covers one of them, and false if it leaves one out. */
    public static CompletableFuture<Set<Boolean>> covered(
            Broker broker, Link link, Collection<TopicPartition> partitions, long producerId) {
        return Futures.all(partitions.stream()
                        .filter(Coordinator::isOffsets)
                        .map(log -> broker.network()
                                .call(
                                        new Address.Broker(
                                                broker.view().leaderOf(Shadow.OFFSETS.sourceTopic(), log.partition())),
                                        new CommitAdmission.ListOffsetOwners(log.partition(), producerId),
                                        CALL_LIMIT))
                        .toList())
                .thenApply(
                        answers -> Admission.owners(broker.view(), CommitAdmission.OffsetOwners.all(answers)).stream()
                                .map(Admission.owner(link)::equals)
                                .collect(Collectors.toSet()));
    }
}
