package io.twinlog.agent.receipts;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.log.Logs;
import io.twinlog.core.link.Link;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.metadata.PartitionRegistration;
import org.apache.kafka.metadata.Replicas;

/**
 * Kafka means to throttle no follower that is in sync, but takes one for out of sync until a new leader has answered it. It
 * then does not ask for as long as other moves use up the quota, and the copy gives no receipt.
 */
public final class AwaitedFollowers {
    private AwaitedFollowers() {}

    /** Whether the writer waits for this broker's replica of a copy. */
    public static boolean include(TopicPartition name) {
        Broker broker = Broker.running();
        if (broker == null) {
            return false;
        }
        Link link = Logs.linkOf(broker.view(), name.topic());
        PartitionRegistration state = Logs.registration(broker, name);
        return link != null
                && link.phase().mirrors()
                && link.spec().synchronous()
                && state != null
                && Replicas.contains(state.isr, broker.brokerId());
    }
}
