package io.twinlog.agent.mirror;

import static io.twinlog.agent.mirror.SimPromises.require;

import io.twinlog.agent.mirror.SimLedger.Entry;
import io.twinlog.agent.mirror.copy.Copy;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.Refusal;
import io.twinlog.core.call.Operator;
import io.twinlog.core.link.Phase;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;

/** The rule that the standby is the last replica: its faults, its operator and its promises. */
final class SimChoices {
    private final SimWorld world;
    /** What was written before may have been given up. */
    private long chosenMillis;

    private int chosenGeneration = -1;

    /** For a scene whose writer may leave no note of what was chosen, as release 0.3.0 did. */
    boolean answersAlways;

    SimChoices(SimWorld world) {
        this.world = world;
    }

    void chose() {
        chosenMillis = SimEdges.currentTimeMillis();
        chosenGeneration = world.writer.link().generation();
    }

    /** The whole writer goes down with its machines, now and then for good, so that it comes back on empty disks. */
    void losePower(RandomGenerator random) {
        SimCluster writer = world.writer;
        boolean empty = random.nextInt(4) == 0;
        writer.live().forEach(broker -> writer.crash(broker, Optional.of(random)));
        // Only in this way do the standby's connections end.
        Optional.ofNullable(world.standby.leader()).ifPresent(SimBroker::feed);
        for (SimBroker broker : writer.brokers) {
            if (empty) {
                broker.wipe();
                broker.lostRecords = true;
            }
            writer.start(broker);
        }
    }

    /** Before the leader has stored anything, a follower copies it and takes over. */
    void handADoubtOn(RandomGenerator random) {
        SimCluster writer = world.writer;
        losePower(random);
        for (int i = 0; i < 6; i++) {
            writer.brokers.forEach(SimBroker::follow);
        }
        writer.expandIsr();
        if (writer.state().isr.length > 1) {
            writer.crash(writer.leader(), Optional.empty());
        }
    }

    /** The standby's leader sleeps while its successor copies on, and is the first to meet the writer after a loss of power. */
    void wakeADeposedLeader(RandomGenerator random) {
        SimBroker sleeper = world.standby.leader();
        world.standby.freeze(sleeper);
        for (int i = 0; i < 8; i++) {
            world.produce(random);
            world.round();
        }
        losePower(random);
        sleeper.up = true;
        sleeper.feed();
        SimEdges.wallMillis += 3000;
        sleeper.tend();
        world.standby.crash(sleeper, Optional.empty());
    }

    /** An operator who does not wait for the standby. A restore that nobody has noticed yet needs a word of its own. */
    void giveWord() {
        if (world.writerWasRestored) {
            world.acceptRestore();
        } else if (world.writer.holdsLease) {
            try {
                world.writer.anyBroker().serve(new Operator.AcceptRestore(null));
                chose();
            } catch (NoAnswer | Refusal expected) {
                // Nothing is in doubt.
            }
        }
    }

    /** One who answers only when the standby keeps something or a cut is lost, so that any other log must open by itself. */
    void acceptLoss() {
        SimBroker writer = world.writer.leader();
        if (writer != null && writer.endsBelowCut() && !world.uncleanEnabled) {
            giveWord();
        }
        Optional.ofNullable(world.standby.leader())
                .flatMap(SimBroker::copy)
                .map(Copy::trouble)
                .filter(trouble ->
                        trouble.kind() == Copy.Trouble.Kind.RESTORED && (answersAlways || !world.uncleanEnabled))
                .ifPresent(trouble -> giveWord());
    }

    /** @param before what the standby's leader held before it aligned */
    void checkDropped(SimBroker standby, List<Entry> before) {
        List<Entry> dropped = new ArrayList<>(before);
        dropped.removeAll(world.promises.ledger.read(standby.log()));
        List<Entry> lost = unchosen(dropped);
        require("last-replica-keeps", lost.isEmpty(), () -> standby + " gave up " + lost);
    }

    /** Unless the standby has lost records too, when it may have vouched for less than it has now. */
    void checkServes(SimBroker writer) {
        require(
                "no-offset-issued-twice",
                world.uncleanEnabled || chosenGeneration == world.writer.link().generation() || !writer.endsBelowCut(),
                () -> writer + " takes writes below its cut");
        SimBroker standby = world.standby.leader();
        if (standby != null && !world.uncleanEnabled && !world.promises.standbyLostRecords) {
            List<Entry> lost = unchosen(world.promises.ledger.read(standby.log()));
            require("no-offset-issued-twice", lost.isEmpty(), () -> writer + " takes writes without " + lost);
        }
    }

    /** Those of the standby's batches that the writer has lost, although nobody chose that. */
    private List<Entry> unchosen(List<Entry> copied) {
        SimBroker writer = world.writer.leader();
        if (world.uncleanEnabled || writer == null || world.standby.link().phase() != Phase.FOLLOWING) {
            return List.of();
        }
        List<Entry> history = world.promises.ledger.history(writer.log());
        List<Entry> held = world.promises.ledger.read(writer.log());
        return copied.stream()
                .filter(entry -> entry.timestamp > chosenMillis && !world.promises.isSuffix(entry))
                .filter(entry -> entry.base >= writer.log().logStartOffset())
                .filter(entry -> !history.contains(entry) && !held.contains(entry))
                .toList();
    }
}
