package io.twinlog.agent.groups.coordinator;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Store;
import io.twinlog.core.link.PartitionId;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.errors.NotCoordinatorException;
import org.apache.kafka.image.TopicImage;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a coordinator whose load has failed load again. Kafka tries once for each leader epoch, so this asks for a new
 * epoch, which does no harm if the guess is wrong. For one thread.
 */
public final class Reloads {
    private static final Logger LOG = LoggerFactory.getLogger(Reloads.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(5);
    private static final long FIRST_WAIT_NANOS = Duration.ofSeconds(2).toNanos();
    private static final long LONGEST_WAIT_NANOS = Duration.ofMinutes(1).toNanos();

    private final Broker broker;
    private final int index;
    private long waitNanos = FIRST_WAIT_NANOS;
    private @Nullable Long refusedSinceNanos;

    public Reloads(Broker broker, int index) {
        this.broker = broker;
        this.index = index;
    }

    public void succeeded() {
        refusedSinceNanos = null;
        waitNanos = FIRST_WAIT_NANOS;
    }

    public void failed(RuntimeException failure) {
        long now = System.nanoTime();
        if (!(failure instanceof NotCoordinatorException)) {
            refusedSinceNanos = null;
        } else if (refusedSinceNanos == null) {
            refusedSinceNanos = now;
        } else if (now - refusedSinceNanos > waitNanos) {
            refusedSinceNanos = null;
            waitNanos = Math.min(2 * waitNanos, LONGEST_WAIT_NANOS);
            askForNewEpoch();
        }
    }

    private void askForNewEpoch() {
        TopicImage topic = broker.view().image().topics().getTopic(Coordinator.TOPIC);
        var partition = topic == null ? null : topic.partitions().get(index);
        if (topic != null && partition != null && partition.leader == broker.brokerId()) {
            LOG.warn("This broker leads {}-{} but has not loaded it; loading it again", Coordinator.TOPIC, index);
            var bump = new Store.Bump(new PartitionId(LinkView.id(topic.id()), index), partition.leaderEpoch);
            broker.network().call(Address.CONTROLLER, new Store.BumpEpochs(List.of(bump)), TIMEOUT);
        }
    }
}
