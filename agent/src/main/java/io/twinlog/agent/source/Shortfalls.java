package io.twinlog.agent.source;

import io.twinlog.agent.broker.Health;
import io.twinlog.agent.log.Leader;
import io.twinlog.agent.log.Logs;
import io.twinlog.core.link.Link;
import io.twinlog.core.mirror.Lineage;
import io.twinlog.core.receipts.Shortfall;
import io.twinlog.core.report.Problem;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * On the writer: the zero-loss partitions that are closed for a {@link Shortfall}. Nothing is stored, since the standby
 * describes its copy to each new leader, which gets no receipt before that.
 */
public final class Shortfalls {
    private static final Logger LOG = LoggerFactory.getLogger(Shortfalls.class);

    private final Map<TopicPartition, Leader> closed = new ConcurrentHashMap<>();

    /** Cheap. */
    public boolean isClosed(Link link, TopicPartition partition) {
        Leader leader = closed.isEmpty() ? null : closed.get(partition);
        return leader != null
                && leader.leads()
                && link.state().arming().bindsWriter()
                && link.spec().zeroLoss().selectsTopic(partition.topic());
    }

    void described(Link link, Leader leader, SourceLogs.Wanted wanted, long cut) {
        Lineage copy = new Lineage(0, wanted.end(), wanted.eras());
        long shared = copy.sharedEnd(Logs.lineage(leader.log()));
        if (!link.spec().coversTopic(leader.name().topic())
                || !Shortfall.exists(link, leader.name().topic(), copy, shared, cut)) {
            closed.remove(leader.name());
        } else if (!leader.equals(closed.put(leader.name(), leader))) {
            LOG.error(
                    "{} is closed: it lacks offsets {} to {}, which the standby has. {}",
                    leader.name(),
                    shared,
                    copy.end(),
                    Shortfall.REMEDY);
        }
    }

    public void report(Link link, Health.Report report) {
        closed.values().removeIf(leader -> !leader.leads());
        List<String> names = closed.keySet().stream()
                .filter(partition -> link.spec().coversTopic(partition.topic()) && isClosed(link, partition))
                .map(TopicPartition::toString)
                .sorted()
                .toList();
        if (!names.isEmpty()) {
            report.problems()
                    .add(new Problem(
                            Shortfall.PROBLEM,
                            true,
                            "The writer has lost zero-loss records, and has closed " + names.size()
                                    + " partitions, such as " + names.get(0) + ".",
                            Shortfall.REMEDY));
        }
    }
}
