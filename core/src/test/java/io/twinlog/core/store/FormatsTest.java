package io.twinlog.core.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.core.call.Envelope;
import io.twinlog.core.call.Reply;
import io.twinlog.core.link.Cuts;
import io.twinlog.core.link.Ending;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Position;
import io.twinlog.core.link.Positions;
import io.twinlog.core.link.StateCodec;
import io.twinlog.core.report.Event;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class FormatsTest {
    private static Cuts cuts(int partitions) {
        Random random = new Random(partitions);
        Map<PartitionId, Position> positions = new HashMap<>();
        for (int i = 0; i < partitions; i++) {
            positions.put(
                    new PartitionId(new UUID(7, i / 100), i % 100),
                    new Position(random.nextLong(Long.MAX_VALUE), random.nextInt(1 << 30) - 1));
        }
        return new Cuts(3, Ending.LOSSY_FAILOVER, new Positions(positions), Set.of(new PartitionId(new UUID(1, 2), 3)));
    }

    @Property(tries = 30, seed = "1")
    void positionsSurviveBothEncodings(@ForAll @IntRange(max = 2000) int partitions) {
        Cuts cuts = cuts(partitions);

        assertThat(Packet.read(Packet.write(cuts), Cuts.class)).isEqualTo(cuts);
        assertThat(Json.read(Json.write(cuts), Cuts.class)).isEqualTo(cuts);
    }

    @Property(tries = 5000, seed = "2")
    void damagedBytesGiveAValueOrAClearError(@ForAll long seed) {
        Random random = new Random(seed);
        byte[] whole = Packet.write(cuts(20));
        byte[] damaged =
                Arrays.copyOf(whole, random.nextBoolean() ? whole.length : random.nextInt(whole.length * 2) + 1);
        for (int flips = random.nextInt(4); flips > 0; flips--) {
            damaged[random.nextInt(damaged.length)] = (byte) random.nextInt();
        }

        for (Class<?> type : List.of(Cuts.class, Envelope.class, Reply.class, Link.class, Event.class)) {
            try {
                assertThat(Packet.read(damaged, type)).isInstanceOf(type);
            } catch (Malformed e) {
                assertThat(e).hasMessageStartingWith("Cannot read a " + type.getSimpleName());
            }
        }
    }

    @Test
    void aLaterFormatIsRefused() {
        byte[] packet = Packet.write(cuts(1));
        packet[0]++;

        assertThatThrownBy(() -> Packet.read(packet, Cuts.class)).hasMessageContaining("format version");
        assertThatThrownBy(() -> StateCodec.links(Map.of("v2/main/#0", "{}")))
                .hasMessageContaining("later format version");
    }
}
