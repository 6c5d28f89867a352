package io.twinlog.agent.tiered;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.log.Attachments;
import io.twinlog.agent.log.Leader;
import io.twinlog.agent.log.Losses;
import io.twinlog.agent.log.RemoteTier;
import io.twinlog.agent.mirror.copy.Plan;
import io.twinlog.core.Futures;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.mirror.Alignment.Restart;
import io.twinlog.core.store.Json;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.apache.kafka.server.log.remote.storage.RemoteLogSegmentMetadata;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/**
 * Makes a copy again from nothing if it must drop records that it has uploaded, or has a hole. The usual steps quarantine its
 * suffix and empty its replicas. A note then keeps it empty, under any leader, until its last remote segment is deleted.
 */
public final class Resets {
    private static final String PREFIX = "reset.";

    private final Broker broker;
    private final Uploads uploads;
    private final Holes holes;
    private final StoreWatch store;

    record Reset(PartitionId log, int generation) {}

    Resets(Broker broker, Uploads uploads, Holes holes, StoreWatch store) {
        this.broker = broker;
        this.uploads = uploads;
        this.holes = holes;
        this.store = store;
    }

    private static String key(PartitionId id) {
        return PREFIX + id.topic() + "." + id.index();
    }

    /** Whether a copy must fetch nothing yet. */
    public boolean isUnderWay(Link link, Leader leader) {
        return RemoteTier.isTiered(leader.log())
                && broker.view()
                        .attachment(link.name(), key(leader.id()), Reset.class)
                        .filter(reset -> counts(link, reset))
                        .isPresent();
    }

    private static boolean counts(Link link, Reset reset) {
        return link.phase().mirrors() && reset.generation() == link.generation();
    }

    /** Turns a plan into a reset if it needs one. Only one that drops records waits for the remote metadata. */
    public Plan review(Link link, Plan plan) {
        Leader leader = plan.copy().leader;
        if (!RemoteTier.isTiered(leader.log()) || plan.dropsSuffixOnly()) {
            return plan;
        }
        // A leader that was elected meanwhile may have a log whose segments are half deleted.
        boolean needed = isUnderWay(link, leader)
                ? !plan.own().isEmpty() && !plan.passesGap()
                : dropsUploads(plan) || (!plan.passesGap() && holes.reach(leader, plan.source()));
        if (!needed) {
            return plan;
        }
        holes.requireWholeSource(link, plan);
        return plan.with(Restart.UPLOADED);
    }

    private boolean dropsUploads(Plan plan) {
        long end = plan.alignment().restart() == Restart.NONE ? plan.alignment().keepBelow() : plan.sourceStart();
        if (!plan.changesLog() || end >= plan.own().end()) {
            return false;
        }
        UnifiedLog log = plan.copy().leader.log();
        // In this order, since a pass has stored its segments by the time it ends.
        if (uploads.claimedBelow(log) > end || RemoteTier.isOnlyRemote(log, end)) {
            return true;
        }
        List<RemoteLogSegmentMetadata> segments = RemoteTier.of(log).segments();
        // Nor may one count again that an election had left behind. Kafka's index may have dropped it.
        return Stream.of(plan.own(), plan.source().log().lineage())
                .anyMatch(history -> RemoteTier.cover(history, segments).end() > end);
    }

    /** Blocks. Before the logs change, and after their suffixes are in quarantine. */
    public void note(Link link, List<Plan> plans) {
        List<Plan> reset = plans.stream()
                .filter(plan -> plan.alignment().restart() == Restart.UPLOADED
                        || (plan.dropsSuffixOnly()
                                && RemoteTier.isTiered(plan.copy().leader.log())))
                .toList();
        if (reset.isEmpty()) {
            return;
        }
        Futures.await(Losses.record(
                broker,
                link,
                Losses.Kind.RESET,
                reset.stream()
                        .map(plan -> plan.copy()
                                .leader
                                .range(plan.own().start(), plan.own().end()))
                        .toList(),
                List.of()));
        Map<String, String> notes = new HashMap<>();
        for (Plan plan : reset) {
            PartitionId id = plan.copy().leader.id();
            notes.put(key(id), Json.write(new Reset(id, link.generation())));
        }
        Attachments.store(broker, link, notes);
    }

    /** Blocks. Deletes a copy's segments once no replica in sync counts on them, and then lets it fetch. */
    void purge(Link link, Leader leader) throws InterruptedException {
        UnifiedLog log = leader.log();
        BooleanSupplier due = () -> {
            Link now = broker.view().link(link.name());
            return now != null
                    && leader.leads()
                    && isUnderWay(now, leader)
                    && log.isEmpty()
                    && leader.followersReach(0)
                    && uploads.claimedBelow(log) == 0;
        };
        RemoteTier tier = RemoteTier.of(log);
        for (RemoteLogSegmentMetadata segment : tier.segments()) {
            if (!due.getAsBoolean()) {
                return;
            }
            Expiry.delete(leader, segment, store);
        }
        if (due.getAsBoolean() && tier.segments().isEmpty()) {
            Attachments.store(broker, link, Map.of(key(leader.id()), ""));
        }
    }

    /** Blocks. The driver removes the notes of partitions that are no copies now. */
    void tidy(Link link) {
        if (broker.isDriver()) {
            LinkView view = broker.view();
            Map<String, String> removals = new HashMap<>();
            Attachments.all(view, link, PREFIX, Reset.class).forEach((key, reset) -> {
                if (!counts(link, reset) || view.topic(link, reset.log().topic()) == null) {
                    removals.put(key, "");
                }
            });
            Attachments.store(broker, link, removals);
        }
    }
}
