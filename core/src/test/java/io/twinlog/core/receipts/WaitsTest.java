package io.twinlog.core.receipts;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Shadow;
import io.twinlog.core.link.ZeroLoss;
import io.twinlog.core.receipts.SendReceipts.Addressed;
import io.twinlog.core.receipts.Waits.Need;
import io.twinlog.core.receipts.Waits.Outcome;
import io.twinlog.core.store.Packet;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class WaitsTest {
    private static final long TIMEOUT = 100;

    private final Waits waits = new Waits();

    @Test
    void aWriteWaitsForWhatAFailoverKeepsAndNotForWhatIsReplicated() {
        var first = write(5, 0);
        var second = write(6, 0);

        waits.receive(new Receipt(9, 5, 5, Map.of()));

        assertThat(first).isCompletedWithValue(Outcome.RELEASED);
        assertThat(second).isNotDone();
    }

    @Test
    void aRetryOfAReceiptedWriteDoesNotWaitThoughALaterReceiptIsLower() {
        waits.receive(kept(5));
        waits.receive(kept(3));

        assertThat(write(5, 0)).isCompletedWithValue(Outcome.RELEASED);
    }

    @Test
    void aStallIsTimedFromItsFirstWaitAcrossRetries() {
        var first = write(5, 0);
        var second = write(6, 10);
        waits.review(ZeroLoss.ALL, 2 * TIMEOUT);
        write(5, 2 * TIMEOUT);

        assertThat(first).isCompletedWithValue(Outcome.TIMED_OUT);
        assertThat(second).isCompletedWithValue(Outcome.TIMED_OUT);
        assertThat(waits.sinceNanos()).isZero();

        waits.receive(kept(5));

        assertThat(waits.sinceNanos()).isNull();
    }

    @Test
    void aDegradedPeriodReleasesEveryWait() {
        var write = write(5, 0);

        waits.review(ZeroLoss.NONE, 1);

        assertThat(write).isCompletedWithValue(Outcome.RELEASED);
        assertThat(waits.sinceNanos()).isNull();
    }

    @Test
    void aFormerLeaderAcknowledgesNothing() {
        var before = write(5, 0);

        waits.abandon();
        waits.receive(kept(5));

        assertThat(before).isCompletedWithValue(Outcome.ABANDONED);
        assertThat(write(5, 0)).isCompletedWithValue(Outcome.ABANDONED);
    }

    @Test
    void aCommitThatIsHeldBackIsNotKeptWithTheRestOfItsLog() {
        Receipt receipt = new Receipt(20, 20, 20, Map.of(7L, 10L)).with(new Receipt(20, 8, 8, Map.of()));

        assertThat(receipt.keepsCommit(8, 20)).isTrue();
        assertThat(receipt.keepsCommit(7, 10)).isTrue();
        assertThat(receipt.keepsCommit(7, 11)).isFalse();
    }

    @Test
    void receiptsCrossTheWireWithTheirLanes() {
        Map<PartitionId, Addressed> receipts = Map.of(
                new PartitionId(Shadow.TRANSACTIONS.pointId(), 3),
                new Addressed(4, new Receipt(20, 19, 19, Map.of(7L, 10L))),
                new PartitionId(new UUID(1, 2), 3),
                new Addressed(1 << 20, new Receipt(9, 8, 7, Map.of())));

        byte[] bytes = Packet.write(SendReceipts.of(new UUID(3, 4), 1, receipts));

        assertThat(Packet.read(bytes, SendReceipts.class).unpack()).isEqualTo(receipts);
    }

    private CompletableFuture<Outcome> write(long end, long nowNanos) {
        return waits.add(
                new Need(held -> held.selectsTopic("orders"), receipt -> receipt.kept() >= end), nowNanos, TIMEOUT);
    }

    private static Receipt kept(long end) {
        return new Receipt(end, end, end, Map.of());
    }
}
