package io.twinlog.agent.broker;

import io.twinlog.core.call.LocalCluster;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkVersion;
import kafka.server.BrokerServer;

/** The broker that this code runs in: its metadata and its replicas. A part that needs more is given that too. */
public interface LocalBroker extends LocalCluster {
    /** The latest view. Kafka may still be applying its leaders. */
    LinkView view();

    /** Waits until Kafka has applied this state of a link, and fails if the link has moved on. */
    Link awaitLink(LinkVersion wanted) throws InterruptedException;

    /**
     * Whether a view is of this run of the broker. After a restart it replays views in which its last run led, and anything
     * that it wrote then would reuse an epoch, on a log that may have lost its tail.
     */
    boolean isCurrent(LinkView view);

    BrokerServer server();
}
