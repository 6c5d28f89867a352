package io.twinlog.agent.mirror.align;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.GroupCoordinators;
import io.twinlog.agent.broker.ShareCuts;
import io.twinlog.core.Call;
import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Done;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkVersion;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Position;
import io.twinlog.core.link.Positions;
import java.time.Duration;
import java.util.Map;
import org.apache.kafka.common.internals.Topic;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lowers this cluster's offsets on logs that lose their own records as they join a link. Both steps block. */
public final class DiscardedOffsets {
    private static final Logger LOG = LoggerFactory.getLogger(DiscardedOffsets.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(15);

    /** To the broker that leads one partition of the offsets log. */
    public record LowerOffsets(LinkVersion link, int index, Positions ends) implements Call<Done> {}

    private final Broker broker;
    private final Link link;
    private final Map<PartitionId, Position> ends;

    public DiscardedOffsets(Broker broker, Link link, Map<PartitionId, Position> ends) {
        this.broker = broker;
        this.link = link;
        this.ends = ends;
    }

    /** Fails unless every coordinator has done it, since nothing shows the cut once the log has grown again. */
    public void beforeTruncation() {
        lower(link);
    }

    private void lower(Link under) {
        var coordinators = GroupCoordinators.all(broker.view());
        if (ends.isEmpty() || coordinators.isEmpty()) {
            return;
        }
        Futures.await(Futures.all(coordinators.entrySet().stream()
                .map(each -> broker.network()
                        .call(
                                new Address.Broker(each.getValue().leader),
                                new LowerOffsets(under.at(), each.getKey(), new Positions(ends)),
                                TIMEOUT)
                        .exceptionally(failure -> {
                            throw new NoAnswer("the groups in " + Topic.GROUP_METADATA_TOPIC_NAME + "-" + each.getKey()
                                    + " cannot be set back to its cut: " + Futures.message(failure));
                        }))
                .toList()));
        broker.service(ShareCuts.class).forget(ends.keySet());
    }

    /** For a reader that has got past the cut again meanwhile. */
    public void afterTruncation() {
        lowerAgain(link);
    }

    /** Coordinators refuse an outdated version, and a new link's changes just as its logs are truncated. */
    private void lowerAgain(Link under) {
        try {
            lower(under);
        } catch (NoAnswer e) {
            Link now = broker.view().link(link.name());
            if (now != null && now.phase().mirrors() && !now.at().equals(under.at())) {
                lowerAgain(now);
            } else {
                LOG.warn("After a log's truncation, {}", e.getMessage());
            }
        }
    }
}
