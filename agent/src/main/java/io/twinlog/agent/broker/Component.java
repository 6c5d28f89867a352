package io.twinlog.agent.broker;

import org.apache.kafka.image.MetadataDelta;

/**
 * One part of Twinlog in a broker. It is made before the broker loads its logs, and registers its calls and
 * interceptors then. Both callbacks run on Kafka's metadata thread, and must be quick.
 */
public interface Component {
    /** All components exist and the first view is set, so this one may use the others and start its threads. */
    default void start() {}

    /** The view is already the broker's, but Kafka has not yet changed any leader. A failure stops the node. */
    default void beforeMetadata(LinkView previous, LinkView view) {}

    /** Kafka has applied the view's leaders. */
    default void afterMetadata(LinkView previous, LinkView view, MetadataDelta delta) {}

    default void stop() {}
}
