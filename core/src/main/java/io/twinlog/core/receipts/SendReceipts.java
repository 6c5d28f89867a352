package io.twinlog.core.receipts;

import io.twinlog.core.Call;
import io.twinlog.core.call.Done;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Rows;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * From a broker of the standby to the one that leads these partitions on the writer. Nothing waits for its answer.
 *
 * @param handedOver the copies that it has just ceased to lead, whose next leader must align before it gives a receipt
 * @param queued the copies that lack only what a full line is still bringing; none before release 0.5.1
 * @param clusterId the sender's, since a standby that was replaced may return with the link; null before release 0.5.1
 * @param heartbeat null from release 0.5.1
 */
public record SendReceipts(
        UUID linkId,
        int generation,
        List<Rows> rows,
        List<PartitionId> handedOver,
        List<PartitionId> queued,
        @Nullable String clusterId,
        @Nullable Heartbeat heartbeat)
        implements Call<Done> {
    private static final int WIDTH = 2;

    /** @param deafMs for how long the sender has heard nothing from this broker, which answers its fetches all the time */
    public record Heartbeat(int broker, long deafMs) {
        /** On each of the two connections. */
        public static final Duration EVERY = Duration.ofMillis(200);
    }

    public SendReceipts {
        queued = Objects.requireNonNullElse(queued, List.of());
    }

    public static SendReceipts of(
            UUID linkId, int generation, Map<PartitionId, Receipt> receipts, List<PartitionId> handedOver) {
        return new SendReceipts(
                linkId,
                generation,
                Rows.pack(receipts, each -> List.of((long) each.sourceEpoch(), each.end())),
                handedOver,
                List.of(),
                null,
                null);
    }

    public SendReceipts withQueued(List<PartitionId> copies) {
        return new SendReceipts(linkId, generation, rows, handedOver, copies, clusterId, heartbeat);
    }

    public SendReceipts from(String cluster, Heartbeat beat) {
        return new SendReceipts(linkId, generation, rows, handedOver, queued, cluster, beat);
    }

    public boolean saysNothing() {
        return rows.isEmpty() && handedOver.isEmpty() && queued.isEmpty();
    }

    public Map<PartitionId, Receipt> unpack() {
        return Rows.unpack(rows, WIDTH, row -> new Receipt(Math.toIntExact(row.get(0)), row.get(1)));
    }
}
