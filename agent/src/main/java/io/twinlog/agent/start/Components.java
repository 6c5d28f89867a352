package io.twinlog.agent.start;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Component;
import io.twinlog.agent.broker.Coverage;
import io.twinlog.agent.broker.Effects;
import io.twinlog.agent.broker.History;
import io.twinlog.agent.broker.Leases;
import io.twinlog.agent.broker.Protections;
import io.twinlog.agent.broker.Quarantine;
import io.twinlog.agent.broker.Versions;
import io.twinlog.agent.feed.Streams;
import io.twinlog.agent.fence.Fence;
import io.twinlog.agent.fence.SuffixAnswers;
import io.twinlog.agent.fence.UncutPartitions;
import io.twinlog.agent.follow.Following;
import io.twinlog.agent.links.LinkGuards;
import io.twinlog.agent.links.Naming;
import io.twinlog.agent.log.Renames;
import io.twinlog.agent.mirror.Mirror;
import io.twinlog.agent.network.Pipelining;
import io.twinlog.agent.point.RecoveryPoints;
import io.twinlog.agent.producers.Codecs;
import io.twinlog.agent.producers.Handover;
import io.twinlog.agent.producers.LateRetries;
import io.twinlog.agent.producers.SequenceGaps;
import io.twinlog.agent.receipts.Receipts;
import io.twinlog.agent.records.ProducerNotes;
import io.twinlog.agent.source.LostTails;
import io.twinlog.agent.status.StatusService;
import io.twinlog.agent.sync.TopicSync;
import java.util.ArrayList;
import java.util.List;

/** The parts of Twinlog in a broker. They see metadata and requests in this order. */
public final class Components {
    private Components() {}

    static List<Component> of(Broker broker) {
        List<Component> all = new ArrayList<>();
        broker.requests().holdLast((request, response) -> Pipelining.turnOf(request));

        // Records: history and quarantine.
        all.add(new io.twinlog.agent.records.RecordKeeper(broker));

        // Leases and flips.
        all.add(new io.twinlog.agent.protocol.Protocol(broker));
        all.add(new io.twinlog.agent.protocol.ClosedCluster(broker));

        // Following clients, the fence and producers.
        all.add(new Following(broker));
        all.add(new Fence(broker));
        all.add(new io.twinlog.agent.fence.LeasePassing(broker));
        all.add(new SequenceGaps(broker));
        all.add(new LateRetries(broker.threads().loop("late-retries")));
        all.add(new Handover(broker));
        all.add(new Codecs(broker.threads().workers()));

        // Mirroring.
        all.add(new UncutPartitions(broker));
        all.add(new SuffixAnswers(broker));
        all.add(new Streams(broker));
        LostTails lostTails = new LostTails(broker);
        all.add(lostTails);
        // Made first, for what it offers to mirroring.
        RecoveryPoints points = new RecoveryPoints(broker);
        Mirror mirror = new Mirror(
                broker,
                new Mirror.Services(
                        broker.service(Coverage.class),
                        broker.service(Effects.class),
                        broker.service(Leases.class),
                        broker.service(Quarantine.class),
                        broker.service(History.class),
                        broker.service(ProducerNotes.class),
                        lostTails));
        all.add(mirror);

        // The recovery point.
        all.add(points);
        all.add(new Receipts(broker, broker.service(Protections.class), points.receipts(), mirror));

        // Groups.
        all.add(new io.twinlog.agent.groups.Groups(broker));

        // Topic sync, upgrades and status.
        all.add(new Renames(broker, broker.calls(), broker.threads().loop("renames")));
        all.add(new Naming(broker));
        all.add(new LinkGuards(broker));
        all.add(new io.twinlog.agent.links.LinkSplits(broker));
        all.add(new io.twinlog.agent.links.OldBackups(broker));
        all.add(new io.twinlog.agent.permissions.Permissions(broker));
        all.add(new TopicSync(broker));
        all.add(new Versions(broker));
        all.add(new io.twinlog.agent.readiness.OtherDirection(broker));
        all.add(new StatusService(broker));

        return all;
    }
}
