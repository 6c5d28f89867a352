package io.twinlog.agent.point;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Health;
import io.twinlog.agent.broker.History;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.core.beat.BeatFollower;
import io.twinlog.core.beat.KeptUntil;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Phase;
import io.twinlog.core.point.PointFollower;
import io.twinlog.core.report.Event;
import io.twinlog.core.report.PartitionLag;
import io.twinlog.core.report.Problem;
import io.twinlog.core.report.SyncHealth;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.apache.kafka.image.TopicImage;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reports what the stream of positions shows. */
final class BeatHealth {
    private static final Logger LOG = LoggerFactory.getLogger(BeatHealth.class);

    /** Longer than a broker's crash stalls its partitions. */
    private static final Duration STALLED = Duration.ofSeconds(10);

    private static final Duration RECENT = Duration.ofSeconds(3);
    private static final Duration ONE_EVENT = Duration.ofHours(1);

    private BeatHealth() {}

    static List<PartitionLag> lags(LinkView view, Link link, BeatFollower beats) {
        List<PartitionLag> lags = new ArrayList<>();
        beats.lags().forEach((partition, lag) -> {
            TopicImage topic = view.topic(link, partition.topic());
            if (topic != null) {
                lags.add(new PartitionLag(
                        topic.name(),
                        partition.index(),
                        lag.records(),
                        lag.arrivedMs(),
                        lag.replicatedMs(),
                        lag.keptMs()));
            }
        });
        return lags;
    }

    static void report(Link link, BeatFollower beats, PointFollower points, KeptUntil kept, Health.Report report) {
        if (kept.ageMs() != null) {
            report.figures().put(KeptUntil.FIGURE, kept.ageMs());
        }
        BeatFollower.Progress progress = beats.progress();
        report.syncs().add(new SyncHealth("positions", progress.beatAgeMs(), progress.lastError()));
        if (progress.offsetsAgeMs() != null) {
            report.figures().put("safe_offsets_age_ms", progress.offsetsAgeMs());
        }
        // What a dead writer left behind is the loss, and no reason to stay with it.
        boolean writerAnswers = progress.beatAgeMs() != null && progress.beatAgeMs() < RECENT.toMillis();
        Set<PartitionId> stalled = beats.holdingUp(STALLED);
        if (!stalled.isEmpty() && link.phase() == Phase.FOLLOWING) {
            report.problems()
                    .add(new Problem(
                            "partition-stalled",
                            writerAnswers,
                            "The standby is over " + STALLED.toSeconds() + " s behind in " + points.describe(stalled)
                                    + ". Every group's offsets, and deletions, wait for that.",
                            "Repair that partition's mirroring or its leader on the writer, or let it catch up."));
        }
    }

    /** One event an hour stands for all of that hour's. */
    static void recordEarlyDeletion(Broker broker, Link link, String partitions) {
        long now = System.currentTimeMillis();
        String summary = "Followed the writer's deletions in " + partitions
                + " after waiting in vain for a stalled partition. Until that has caught up, a failover may lose results"
                + " whose input is deleted.";
        LOG.warn("{} link={}", summary, link.name());
        broker.service(History.class)
                .record(new Event(
                        "early-deletion-" + link.spec().id() + "-" + now / ONE_EVENT.toMillis(),
                        now,
                        link.name(),
                        link.generation(),
                        "early-deletion",
                        summary,
                        List.of(),
                        null));
    }
}
