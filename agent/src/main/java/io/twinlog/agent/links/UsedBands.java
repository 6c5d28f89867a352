package io.twinlog.agent.links;

import io.twinlog.agent.broker.LinkView;
import io.twinlog.core.link.EpochBands;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkSpec;
import io.twinlog.core.link.Shadow;
import io.twinlog.core.report.Problem;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.kafka.image.TopicImage;

/** How far this cluster's leader epochs have got through their bands. */
public final class UsedBands {
    private UsedBands() {}

    /**
     * The band that a link must start above. A new link starts above the transaction log too, which spares each flip a
     * reload of the coordinators, but not if that would leave it few generations.
     */
    public static int highest(LinkView view, LinkSpec spec) {
        int topics = ofTopics(view, spec);
        int coordinators = ofCoordinators(view);
        return view.link(spec.name()) == null && coordinators < EpochBands.FIRST_WARNED_GENERATION
                ? Math.max(topics, coordinators)
                : topics;
    }

    public static int ofTopics(LinkView view, LinkSpec spec) {
        return highest(
                view.image().topics().topicsByName().values().stream().filter(topic -> spec.coversTopic(topic.name())));
    }

    /** Any link's failover takes the coordinators a band further, so they can run out before a young link does. */
    public static Optional<Problem> problem(LinkView view, Link link) {
        int band = ofCoordinators(view);
        if (band <= Math.max(link.state().localBand(), EpochBands.LAST_PLANNED_GENERATION + 1)) {
            return Optional.empty();
        }
        int left = Math.max(0, EpochBands.LAST_GENERATION + 1 - band);
        return Optional.of(new Problem(
                "coordinator-epochs",
                left == 0,
                "The transaction coordinators have epochs for only " + left + " more failovers, of any link.",
                "Move the traffic to a new pair of clusters."));
    }

    private static int ofCoordinators(LinkView view) {
        return highest(Stream.ofNullable(view.image().topics().getTopic(Shadow.TRANSACTIONS.sourceTopic())));
    }

    private static int highest(Stream<TopicImage> topics) {
        return topics.flatMap(topic -> topic.partitions().values().stream())
                .mapToInt(partition -> EpochBands.bandOf(partition.leaderEpoch))
                .max()
                .orElse(0);
    }
}
