package io.twinlog.agent.mirror;

import static io.twinlog.agent.mirror.SimPromises.require;

import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.broker.Protections.Holding;
import io.twinlog.agent.mirror.SimLedger.Entry;
import io.twinlog.agent.mirror.copy.Copy;
import io.twinlog.agent.mirror.copy.Tap;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.link.Link;
import io.twinlog.core.receipts.Receipt;
import io.twinlog.core.receipts.SendReceipts;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/**
 * A synchronous link that never degrades by itself: the line that carries its receipts, a model of its standby's claim to be
 * level, and the promise that a lossless failover takes back nothing that a client was told.
 */
final class SimLossless {
    private record Sent(SimBroker to, SendReceipts call) {}

    private final SimWorld world;
    private final List<Sent> onTheLine = new ArrayList<>();
    /** What has been below a writer's high watermark, and so acknowledged or read. */
    private final Set<Entry> told = new HashSet<>();

    private boolean level;
    /** Whether the promotion under way was found lossless, and has lost no leader's records since. */
    private boolean lossless;

    SimLossless(SimWorld world) {
        this.world = world;
    }

    /** A writer that is alone after a failover is degraded until its standby follows. */
    Holding holding(SimCluster cluster) {
        boolean alone = cluster == world.writer
                && world.standby.link().generation() < cluster.link().generation();
        return cluster.link().phase().writerSide() && !alone ? Holding.EVERYTHING : Holding.NOTHING;
    }

    /** The standby's leader sends what it can vouch for now. */
    void send() {
        SimBroker from = world.standby.leader();
        Tap tap = from == null ? null : from.copy().map(Copy::tap).orElse(null);
        Receipt receipt = tap == null || !world.synchronous ? null : from.receipt(tap);
        if (receipt != null && !SimEdges.lineIsCut) {
            Link link = world.standby.link();
            onTheLine.add(new Sent(
                    world.writer.brokers.get(tap.route().leader() - 1),
                    SendReceipts.of(
                            link.spec().id(), link.generation(), Map.of(LinkView.id(from.log()), receipt), List.of())));
        }
    }

    /** Any that was ever sent, however old. */
    void deliverOne(RandomGenerator random) {
        if (!onTheLine.isEmpty()) {
            deliver(onTheLine.get(random.nextInt(onTheLine.size())));
        }
    }

    private static void deliver(Sent sent) {
        try {
            sent.to().serve(sent.call());
        } catch (NoAnswer expected) {
            // The broker is down, or no longer writes.
        }
    }

    private void sendAtOnce() {
        int before = onTheLine.size();
        send();
        onTheLine.subList(before, onTheLine.size()).forEach(SimLossless::deliver);
        noteTold();
    }

    /** The standby loses power before the recovery point covers what it has receipted. */
    void loseAReceiptedTail(RandomGenerator random) {
        world.answerBytes = Integer.MAX_VALUE;
        world.produce(random);
        for (int i = 0; i < 6; i++) {
            world.brokers().forEach(SimBroker::follow);
            world.mirror();
        }
        sendAtOnce();
        world.standby.live().forEach(broker -> world.standby.crash(broker, Optional.of(random)));
        world.startAll();
    }

    /** What happens by itself in a round. */
    void round() {
        sendAtOnce();
        SimBroker writer = world.openLeader();
        SimBroker copy = world.standby.leader();
        if (world.synchronous
                && !level
                && writer != null
                && copy != null
                && !world.isFlipping()
                && SimWorld.hasReached(copy, writer)
                && world.standby.live().stream().noneMatch(SimBroker::doubtsCopies)) {
            // The writer's own election has taken the rest back, as someone chose.
            told.retainAll(world.promises.ledger.history(writer.log()));
            level = true;
        }
    }

    /** A deposed writer counts too, since its readers have not heard of the failover. */
    void noteTold() {
        SimBroker writer = world.writer.leader();
        if (world.synchronous && writer != null) {
            world.promises.ledger.read(writer.log()).stream()
                    .filter(entry -> entry.next <= writer.log().highWatermark())
                    .forEach(told::add);
        }
    }

    void checkAnsweredBeforeTheRaise() {
        UnifiedLog log = world.writer.leader().log();
        require(
                "answered-before-the-raise",
                world.standby.state().leaderEpoch < log.latestEpoch().orElseThrow()
                        && log.highWatermark() == log.logEndOffset(),
                world::describe);
    }

    void endLevel() {
        level = false;
    }

    /** As a failover begins. */
    void judge() {
        SimBroker copy = world.standby.leader();
        lossless = level && copy != null && world.standby.live().stream().noneMatch(SimBroker::doubtsCopies);
        if (lossless) {
            checkKept(copy);
        }
    }

    void standbyLostRecords() {
        lossless = false;
    }

    void opened(SimBroker leader) {
        noteTold();
        if (lossless) {
            checkKept(leader);
        }
        lossless = false;
        level = false;
        told.clear();
    }

    private void checkKept(SimBroker copy) {
        List<Entry> history = world.promises.ledger.history(copy.log());
        List<Entry> held = world.promises.ledger.read(copy.log());
        List<Entry> lost = told.stream()
                .filter(entry -> entry.base >= copy.log().logStartOffset())
                .filter(entry -> !history.contains(entry) && !held.contains(entry))
                .toList();
        require("lossless-takes-nothing-back", lost.isEmpty(), () -> copy + " fails over without " + lost);
    }
}
