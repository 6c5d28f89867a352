package io.twinlog.agent.mirror.cut;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Coverage;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.log.Attachments;
import io.twinlog.agent.log.Leader;
import io.twinlog.agent.log.Logs;
import io.twinlog.agent.mirror.writer.Acceptance;
import io.twinlog.agent.mirror.writer.Restores;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.beat.LevelStarts;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Position;
import io.twinlog.core.link.Positions;
import io.twinlog.core.store.Json;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * The log starts that a standby has confirmed before its copies could take them. A copy deletes records only behind the
 * recovery point, since a lossy failover may need them again, and one offline partition stops that point. A flip that loses
 * nothing takes these starts as it cuts.
 */
public final class ConfirmedStarts {
    private static final String PREFIX = "start.";

    /**
     * @param restore the stamp of the last {@link Acceptance}, since a restored writer uses its epochs again
     * @param start with the epoch of the record before it, so that it never applies to another history
     */
    record Confirmed(PartitionId log, int generation, long restore, Position start) {
        boolean countsIn(LinkView view, Link link) {
            return generation == link.state().localBand() - 1
                    && restore == Acceptance.of(view, link, generation).stamp();
        }
    }

    private ConfirmedStarts() {}

    /** Blocks, also for other callers, who must not lower a start. Returns those that are stored. */
    public static synchronized Positions store(Broker broker, Link link, Positions wanted) {
        LinkView view = broker.view();
        Map<PartitionId, Position> stored = new HashMap<>();
        Map<String, String> notes = new HashMap<>();
        for (Leader leader : Leader.of(broker, link)) {
            Position start = wanted.get(leader.id());
            if (start != null && start.offset() <= leader.log().highWatermark()) {
                stored.put(leader.id(), start);
                if (start.offset() > startOf(view, link, leader)) {
                    Position place = Logs.lineage(leader.log()).position(start.offset());
                    notes.put(
                            key(leader.id()),
                            Json.write(new Confirmed(
                                    leader.id(),
                                    link.generation(),
                                    Acceptance.of(view, link).stamp(),
                                    place)));
                }
            }
        }
        if (!notes.isEmpty()) {
            Attachments.store(broker, link, notes);
            broker.service(Restores.class).awaitCommitted();
        }
        return new Positions(stored);
    }

    /** Under the partition's lock. It throws while a new leader's high watermark is in the way. */
    static void take(LinkView view, Link link, Leader leader) {
        long start = Math.max(startOf(view, link, leader), startWhenLevel(view, link, leader));
        leader.raiseStart(start);
        if (leader.log().logStartOffset() < start) {
            throw new NoAnswer("its followers have yet to reach its new start");
        }
    }

    /** A copy that an operator opens although it is short may end below it. */
    private static long startWhenLevel(LinkView view, Link link, Leader leader) {
        return view.attachment(link.name(), LevelStarts.KEY, LevelStarts.class)
                .filter(note -> note.generation() == link.state().localBand() - 1
                        && leader.broker().service(Coverage.class).keepsAll(link))
                .map(note -> note.starts().get(leader.id()))
                .map(start -> Math.min(start.offset(), leader.log().logEndOffset()))
                .orElse(0L);
    }

    /** Blocks. */
    public static void tidy(Broker broker, Link link) {
        LinkView view = broker.view();
        Map<String, String> removals = new HashMap<>();
        Attachments.all(view, link, PREFIX, Confirmed.class).forEach((key, note) -> {
            if (!note.countsIn(view, link) || view.topic(link, note.log().topic()) == null) {
                removals.put(key, "");
            }
        });
        view.attachment(link.name(), LevelStarts.KEY, LevelStarts.class)
                .filter(note -> note.generation() < link.state().localBand() - 1)
                .ifPresent(outdated -> removals.put(LevelStarts.KEY, ""));
        Attachments.store(broker, link, removals);
    }

    private static long startOf(LinkView view, Link link, Leader leader) {
        long own = leader.log().logStartOffset();
        return stored(view, link, leader)
                .filter(note ->
                        note.countsIn(view, link) && !Logs.lineage(leader.log()).lacks(note.start()))
                .map(note -> Math.max(own, note.start().offset()))
                .orElse(own);
    }

    private static Optional<Confirmed> stored(LinkView view, Link link, Leader leader) {
        return view.attachment(link.name(), key(leader.id()), Confirmed.class);
    }

    /** The note by which a flip would delete records that the copy still has. */
    static Optional<Confirmed> untaken(Link link, Leader leader) {
        LinkView view = leader.broker().view();
        return stored(view, link, leader)
                .filter(note -> leader.leads()
                        && startOf(view, link, leader) > leader.log().logStartOffset());
    }

    /** Blocks. One that has been raised meanwhile stays. */
    static synchronized void lower(Broker broker, Link link, Map<Leader, Confirmed> notes, Positions starts) {
        Map<String, String> lowered = new HashMap<>();
        notes.forEach((leader, note) -> {
            Position start = starts.get(leader.id());
            if (start != null
                    && start.offset() < note.start().offset()
                    && untaken(link, leader).equals(Optional.of(note))) {
                Position place = Logs.lineage(leader.log()).position(start.offset());
                lowered.put(
                        key(leader.id()),
                        Json.write(new Confirmed(note.log(), note.generation(), note.restore(), place)));
            }
        });
        if (!lowered.isEmpty()) {
            Attachments.store(broker, link, lowered);
            broker.service(Restores.class).awaitCommitted();
        }
    }

    private static String key(PartitionId log) {
        return PREFIX + log.topic() + "." + log.index();
    }
}
