package io.twinlog.agent.feed;

import io.twinlog.client.Dialer;
import io.twinlog.core.mirror.Throttle;
import io.twinlog.core.report.SyncClock;
import kafka.cluster.Partition;

/** What copies and their feeds need of the link that is being mirrored. */
public interface FeedOwner {
    /** Whether a topic's logs may be changed now. */
    boolean mirrors(String topic);

    /** The highest log start that a copy may take now. */
    long startLimit(Copy copy);

    /** Whether the writer's clients wait until their records have been mirrored. */
    boolean isAwaited();

    /** Some copy needs a look soon. */
    void unsettle();

    /** A partition has got records, so its followers must fetch it again. */
    void stir(Partition partition);

    void fetched(int bytes, boolean backlog);

    Feeds feeds();

    Dialer dialer();

    Throttle throttle();

    SyncClock clock();
}
