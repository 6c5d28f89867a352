package io.twinlog.agent.mirror.copy;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.controller.ControllerCalls;
import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.Refusal;
import io.twinlog.core.call.Address;
import io.twinlog.core.flip.DriverCalls;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Phase;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.image.TopicImage;
import org.apache.kafka.image.TopicsImage;
import org.apache.kafka.metadata.Replicas;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has this broker lead the copies that prefer it, as soon as it is in sync. After a region restarts, a few brokers lead
 * nearly everything, and would copy the whole backlog in the minutes until Kafka rebalances.
 */
public final class Homecoming {
    public static final Duration EVERY = Duration.ofSeconds(1);

    private static final Logger LOG = LoggerFactory.getLogger(Homecoming.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private final Broker broker;
    private @Nullable TopicsImage doneFor;
    private List<Link> doneLinks = List.of();

    public Homecoming(Broker broker) {
        this.broker = broker;
    }

    public void claim() {
        LinkView view = broker.view();
        if (view.image().topics() == doneFor && view.links().equals(doneLinks)) {
            return;
        }
        try {
            view.links().stream()
                    .filter(link -> link.phase().mirrors() || link.phase() == Phase.DEPOSED)
                    .forEach(link -> claim(view, link));
            doneFor = view.image().topics();
            doneLinks = view.links();
        } catch (NoAnswer | Refusal e) {
            LOG.debug("Could not take back this broker's partitions", e);
        }
    }

    private void claim(LinkView view, Link link) {
        int self = broker.brokerId();
        List<PartitionId> away = new ArrayList<>();
        for (TopicImage topic : LinkMirror.topicsAndShadows(view, link)) {
            topic.partitions().forEach((index, partition) -> {
                if (partition.replicas[0] == self
                        && partition.leader != self
                        && Replicas.contains(partition.isr, self)) {
                    away.add(new PartitionId(LinkView.id(topic.id()), index));
                }
            });
        }
        if (!away.isEmpty()) {
            // A broker that cannot reach the writer has given them up on purpose.
            Address writer = new Address.PeerVia(self, Address.peer(link.spec()));
            Futures.await(broker.network().call(writer, new DriverCalls.GreetCluster(), TIMEOUT));
            Futures.await(broker.network()
                    .call(Address.CONTROLLER, new ControllerCalls.ElectPreferred(link.at(), away), TIMEOUT));
        }
    }
}
