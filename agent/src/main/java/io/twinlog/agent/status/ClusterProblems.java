package io.twinlog.agent.status;

import io.twinlog.agent.broker.LinkView;
import io.twinlog.core.call.DeletedTopics;
import io.twinlog.core.link.EpochBands;
import io.twinlog.core.link.Internal;
import io.twinlog.core.link.Link;
import io.twinlog.core.report.Problem;
import io.twinlog.core.sync.Names;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntSupplier;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.image.TopicImage;
import org.apache.kafka.metadata.PartitionRegistration;

/** What a cluster's metadata alone shows to be wrong with a link. */
final class ClusterProblems {
    private ClusterProblems() {}

    static List<Problem> of(LinkView view, Link link, int defaultMinInSync) {
        List<String> leaderless = new ArrayList<>();
        List<String> alone = new ArrayList<>();
        List<String> unwritable = new ArrayList<>();
        List<String> unwritableOwn = new ArrayList<>();
        List<String> worn = new ArrayList<>();
        int wornFrom = EpochBands.firstEpoch(link.state().localBand()) + EpochBands.WIDTH / 2;
        for (TopicImage topic : view.topics(link)) {
            topic.partitions().forEach((index, partition) -> {
                if (partition.leaderEpoch >= wornFrom) {
                    worn.add(topic.name() + "-" + index);
                }
                if (!partition.hasLeader()) {
                    leaderless.add(topic.name() + "-" + index);
                } else if (takesNoWrites(partition, () -> minInSync(view, topic, defaultMinInSync))) {
                    unwritable.add(topic.name() + "-" + index);
                } else if (partition.isr.length == 1 && partition.replicas.length > 1) {
                    alone.add(topic.name() + "-" + index);
                }
            });
        }
        for (TopicImage topic : view.image().topics().topicsById().values()) {
            if (serves(view, link, topic.name())) {
                topic.partitions().forEach((index, partition) -> {
                    if (!partition.hasLeader()) {
                        leaderless.add(topic.name() + "-" + index);
                    } else if (view.linkOfShadow(topic.name()) == null
                            && takesNoWrites(partition, () -> minInSync(view, topic, defaultMinInSync))) {
                        unwritableOwn.add(topic.name() + "-" + index);
                    }
                });
            }
        }
        List<Problem> problems = new ArrayList<>();
        boolean standby = !link.phase().writerSide();
        if (!leaderless.isEmpty()) {
            problems.add(new Problem(
                    "leaderless",
                    standby,
                    "There is no leader for " + Names.some(leaderless)
                            + (standby ? ", which a failover would leave closed." : "."),
                    "Start the brokers that hold their replicas."));
        }
        if (!worn.isEmpty()) {
            problems.add(new Problem(
                    "epochs-low",
                    false,
                    "Over half of this generation's leader epochs are used in " + Names.some(worn) + ".",
                    "Find out why leaders change so often, and switch over and back before they run out."));
        }
        if (standby) {
            problems.addAll(ofReplicas(unwritable, unwritableOwn, alone));
        } else if (link.spec().synchronous()) {
            needingEveryReplica(view, link, defaultMinInSync).ifPresent(problems::add);
        }
        return problems;
    }

    /** Without a link, such a topic's producers get through a restart with {@code acks=1}. */
    private static Optional<Problem> needingEveryReplica(LinkView view, Link link, int defaultMinInSync) {
        List<String> names = view.topics(link).stream()
                .filter(topic -> {
                    int least = minInSync(view, topic, defaultMinInSync);
                    return topic.partitions().values().stream()
                            .anyMatch(partition -> partition.replicas.length > 1 && partition.replicas.length <= least);
                })
                .map(TopicImage::name)
                .toList();
        return names.isEmpty()
                ? Optional.empty()
                : Optional.of(new Problem(
                        "no-spare-replica",
                        false,
                        "min.insync.replicas asks for every replica of " + Names.some(names)
                                + ". On a synchronous link, writes with acks=1 are then refused too while a broker restarts.",
                        "Add a replica, or lower min.insync.replicas."));
    }

    private static List<Problem> ofReplicas(List<String> unwritable, List<String> unwritableOwn, List<String> alone) {
        List<Problem> problems = new ArrayList<>();
        if (!unwritable.isEmpty()) {
            problems.add(new Problem(
                    Problem.TOO_FEW_REPLICAS,
                    true,
                    "The standby has fewer replicas of " + Names.some(unwritable)
                            + " in sync than min.insync.replicas, so they would take no writes after a flip.",
                    "Start the standby's other brokers, or let them catch up."));
        }
        if (!unwritableOwn.isEmpty()) {
            problems.add(new Problem(
                    "internal-replicas",
                    true,
                    "The standby has fewer replicas of " + Names.some(unwritableOwn)
                            + " in sync than min.insync.replicas, so a failover could not store what it cuts and settles.",
                    "Start the standby's other brokers, or let them catch up."));
        }
        if (!alone.isEmpty()) {
            problems.add(new Problem(
                    "one-replica",
                    false,
                    "Only one replica of " + Names.some(alone)
                            + " is in sync, which may be too few to take writes after a flip.",
                    "Start the standby's other brokers, or let them catch up."));
        }
        return problems;
    }

    private static boolean takesNoWrites(PartitionRegistration partition, IntSupplier minInSync) {
        return partition.isr.length < partition.replicas.length && partition.isr.length < minInSync.getAsInt();
    }

    private static int minInSync(LinkView view, TopicImage topic, int otherwise) {
        String own = view.image()
                .configs()
                .configMapForResource(new ConfigResource(ConfigResource.Type.TOPIC, topic.name()))
                .get(TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG);
        return own == null ? otherwise : Integer.parseInt(own.trim());
    }

    /** Whether the link's groups, transactions or cuts need an internal topic. */
    private static boolean serves(LinkView view, Link link, String topic) {
        Link shadowed = view.linkOfShadow(topic);
        return shadowed != null
                ? shadowed.name().equals(link.name()) && !link.phase().writerSide()
                : Internal.isInternal(topic)
                        && !topic.startsWith(DeletedTopics.PREFIX)
                        && !topic.startsWith(Internal.PREFIX + ".");
    }
}
