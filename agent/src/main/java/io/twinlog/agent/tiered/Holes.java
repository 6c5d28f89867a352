package io.twinlog.agent.tiered;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.call.Access;
import io.twinlog.agent.log.Leader;
import io.twinlog.agent.log.Logs;
import io.twinlog.agent.log.RemoteTier;
import io.twinlog.agent.mirror.copy.Copy;
import io.twinlog.agent.mirror.copy.Plan;
import io.twinlog.agent.mirror.copy.Sources;
import io.twinlog.agent.mirror.copy.Tap;
import io.twinlog.agent.mirror.writer.SourceLogs;
import io.twinlog.core.Call;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.link.Link;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/**
 * Finds the records that a log has in neither tier. Kafka would start the log above them, and the other cluster would take
 * that for a deletion. Here the start moves only if the other cluster has deleted them too. Otherwise a copy is reset, and a
 * writer says so.
 */
final class Holes {
    private final Broker broker;
    private final Tiers.Copies copies;
    private final Allowances allowances;

    /** Where each ends. */
    private final Map<Leader, Long> found = new ConcurrentHashMap<>();

    /** To a broker of the writer. */
    record AskHole(String topic, int partition) implements Call<Hole> {}

    /** @param end of its last hole; 0 if it has none */
    record Hole(long end) {}

    Holes(Broker broker, Tiers.Copies copies, Allowances allowances) {
        this.broker = broker;
        this.copies = copies;
        this.allowances = allowances;
    }

    void serve() {
        broker.calls().serve(AskHole.class, Access.NODE, (call, caller) -> {
            UnifiedLog log = Logs.partition(broker, new TopicPartition(call.topic(), call.partition()))
                    .orElseThrow(() -> new NoAnswer("its leader on the writer has changed"))
                    .localLogOrException();
            long whole = RemoteTier.hasRemoteHead(log) ? RemoteTier.of(log).wholeFrom() : 0;
            return new Hole(whole > log.logStartOffset() ? whole : 0);
        });
    }

    /** Blocks. A copy is not given up while it may be the only one of some records. */
    void requireWholeSource(Link link, Plan plan) {
        TopicPartition name = plan.copy().leader.name();
        long end = Sources.call(
                        broker, link.spec(), plan.route().endpoint(), new AskHole(name.topic(), name.partition()))
                .end();
        if (end > plan.own().start()) {
            throw new NoAnswer("it needs a reset, but the writer's log has a hole below offset " + end);
        }
    }

    void look(Link link, Leader leader) {
        found.keySet().removeIf(known -> !known.leads());
        long end = RemoteTier.of(leader.log()).wholeFrom();
        Tap tap = copies.apply(link, leader.id()).map(Copy::tap).orElse(null);
        if (end > leader.log().logStartOffset() && end <= deletedElsewhere(link, leader)) {
            leader.shared(() -> true, () -> leader.raiseStart(end));
        }
        if (end <= leader.log().logStartOffset()) {
            found.remove(leader);
        } else {
            found.put(leader, end);
        }
        if (tap != null && (end(leader).isPresent() || tap.source().expiredBelow() == SourceLogs.SourceLog.UNKNOWN)) {
            tap.release(null);
        }
    }

    private long deletedElsewhere(Link link, Leader leader) {
        if (link.phase().writerSide()) {
            return allowances.of(leader).map(Allowances.Allowance::start).orElse(0L);
        }
        return copies.apply(link, leader.id())
                .map(Copy::tap)
                .map(Tap::source)
                .filter(source -> source.expiredBelow() != SourceLogs.SourceLog.UNKNOWN)
                .map(SourceLogs.SourceLog::neededFrom)
                .orElse(0L);
    }

    /** Where a leader's last hole ends, as of the last look. */
    OptionalLong end(Leader leader) {
        long end = found.getOrDefault(leader, 0L);
        return RemoteTier.isOnlyRemote(leader.log(), end - 1) ? OptionalLong.of(end) : OptionalLong.empty();
    }

    /** Whether a copy has a hole among the records that its source keeps. */
    boolean reach(Leader leader, SourceLogs.SourceLog source) {
        return end(leader).isPresent() && RemoteTier.of(leader.log()).wholeFrom() > source.neededFrom();
    }
}
