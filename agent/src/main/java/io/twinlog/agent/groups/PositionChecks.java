package io.twinlog.agent.groups;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.producers.SequenceGaps;
import io.twinlog.core.link.Cuts;
import io.twinlog.core.link.EpochBands;
import io.twinlog.core.link.Link;
import io.twinlog.core.producers.Recent;
import java.time.Duration;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochRequest;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochResponse;
import org.apache.kafka.network.Request;

/**
 * Lets a member hear of its dismissal before it hears of a failover's cut. Told of the cut first, librdkafka drops what
 * it has buffered and reads on from there. See journal/dismissing-members.md.
 */
final class PositionChecks {
    /** Longer than a member's default time between heartbeats, under either group protocol. */
    private static final Duration WAIT = Duration.ofMillis(5500);

    /** By then a member that has not reached the new writer has given up its partitions by itself. */
    private static final Duration AFTER_FAILOVER = Duration.ofMinutes(5);

    private static final int MAX_REMEMBERED = 100_000;

    /** @param connection empty for any */
    private record Asker(String link, int generation, String connection) {}

    private final Broker broker;
    private final Recent<Asker, Long> firstAskedNanos = new Recent<>(MAX_REMEMBERED);

    PositionChecks(Broker broker) {
        this.broker = broker;
    }

    void register() {
        broker.requests().after(ApiKeys.OFFSET_FOR_LEADER_EPOCH, this::withhold);
    }

    private AbstractResponse withhold(Request request, AbstractResponse response) {
        if (request.body(OffsetsForLeaderEpochRequest.class).replicaId() >= 0
                || !SequenceGaps.isLibrdkafka(request.context())) {
            return response;
        }
        LinkView view = broker.view();
        for (var topic : ((OffsetsForLeaderEpochResponse) response).data().topics()) {
            Link link = view.linkOfTopic(topic.topic());
            if (link == null
                    || !link.state().inOffice()
                    || view.cuts(link).filter(Cuts::lossy).isEmpty()) {
                continue;
            }
            for (var answer : topic.partitions()) {
                if (answer.errorCode() == Errors.NONE.code()
                        && EpochBands.bandOf(answer.leaderEpoch()) < link.generation()
                        && askedWithin(AFTER_FAILOVER, link, "")
                        && askedWithin(WAIT, link, request.context().connectionId)) {
                    answer.setErrorCode(Errors.NOT_LEADER_OR_FOLLOWER.code())
                            .setLeaderEpoch(-1)
                            .setEndOffset(-1);
                }
            }
        }
        return response;
    }

    private synchronized boolean askedWithin(Duration time, Link link, String connection) {
        Asker asker = new Asker(link.name(), link.generation(), connection);
        Long first = firstAskedNanos.get(asker);
        if (first == null) {
            firstAskedNanos.put(asker, System.nanoTime());
        }
        return first == null || System.nanoTime() - first < time.toNanos();
    }
}
