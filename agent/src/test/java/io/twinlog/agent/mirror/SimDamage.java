package io.twinlog.agent.mirror;

import static io.twinlog.agent.mirror.SimPromises.require;

import io.twinlog.agent.mirror.copy.Copy;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.random.RandomGenerator;
import org.apache.kafka.storage.internals.log.LogSegment;

/** Damages the writer's log for a while, and checks that the standby keeps its copy. */
final class SimDamage {
    private SimDamage() {}

    /** In the offset, length or epoch of a batch that is yet to be mirrored. The bit comes back, as by an election. */
    static void flipBit(SimWorld world, RandomGenerator random) {
        SimBroker source = world.writer.leader();
        SimBroker copy = world.standby.leader();
        if (source == null
                || copy == null
                || world.topic.compact
                || copy.copy().map(Copy::tap).isEmpty()) {
            return;
        }
        LogSegment segment = source.log().activeSegment();
        long end = copy.log().logEndOffset();
        List<SimLedger.Entry> before = world.promises.ledger.read(copy.log());
        var batch = source.call(() -> segment.translateOffset(end));
        if (batch == null
                || end <= source.log().logStartOffset()
                || before.isEmpty()
                || !world.promises.ledger.history(source.log()).containsAll(before)) {
            return;
        }
        int headerByte = List.of(5, 7, 7, 8, 12).get(random.nextInt(5));
        int position = batch.position + headerByte;
        int bit = headerByte == 7 ? 1 << random.nextInt(4) : 0x40;
        source.run(() -> flip(segment, position, bit));
        for (int i = 0; i < 4; i++) {
            SimEdges.wallMillis += 6000;
            copy.tend();
            copy.feed();
            world.standby.brokers.forEach(SimBroker::follow);
        }
        source.run(() -> flip(segment, position, bit));
        before.removeIf(entry -> entry.next <= source.log().logStartOffset());
        require(
                "last-copy-kept",
                world.promises.ledger.read(copy.log()).containsAll(before),
                () -> copy + " dropped sound records for a flipped bit");
    }

    private static void flip(LogSegment segment, int position, int bit) throws IOException {
        Path file = segment.log().file().toPath();
        byte[] bytes = Files.readAllBytes(file);
        bytes[position] ^= (byte) bit;
        Files.write(file, bytes);
    }
}
