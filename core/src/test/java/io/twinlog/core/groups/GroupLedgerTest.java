package io.twinlog.core.groups;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.link.Position;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class GroupLedgerTest {
    private static final Slot SLOT = new Slot("orders", 0);

    private static final short EPOCH = 3;

    private final GroupLedger<String> ledger = new GroupLedger<>();

    static Commit commit(long offset, int leaderEpoch) {
        return new Commit(new Position(offset, leaderEpoch), "", 0, -1, Commit.NO_TOPIC_ID);
    }

    private long offset(String group) {
        Commit commit = ledger.offset(group, SLOT);
        return commit == null ? -1 : commit.offset();
    }

    @Test
    void aDecidedCommitCountsWhetherOrNotItsMarkerHasCome() {
        ledger.commitInTransaction(7, EPOCH, "unmarked", SLOT, commit(10, 1), 0);
        ledger.commitInTransaction(8, EPOCH, "marked", SLOT, commit(20, 1), 1);
        ledger.endTransaction(8, true, new Position(2, 1));
        ledger.commitInTransaction(8, EPOCH, "marked", SLOT, commit(30, 1), 3);

        assertThat(ledger.finish(open -> open.producerEpoch() == EPOCH && open.logOffset() < 2))
                .containsExactly(new GroupLedger.Pending(8, EPOCH, 3));
        assertThat(List.of(offset("unmarked"), offset("marked"))).containsExactly(10L, 20L);
    }

    @Test
    void followsARewind() {
        ledger.commit("g", SLOT, commit(90, 1), 0);
        ledger.commit("g", SLOT, commit(10, 1), 1);

        assertThat(offset("g")).isEqualTo(10);
        assertThat(ledger.takeChanged()).containsExactly("g");
        assertThat(ledger.takeChanged()).isEmpty();
    }

    @Test
    void aTransactionCountsOnlyOnceItsCommitMarkerIsCovered() {
        ledger.commitInTransaction(7, EPOCH, "g", SLOT, commit(50, 1), 0);
        ledger.release(marker -> true, (producerId, marker) -> true);
        assertThat(offset("g")).isEqualTo(-1);

        ledger.endTransaction(7, true, new Position(1, 1));
        ledger.release(marker -> marker.offset() < 1, (producerId, marker) -> true);
        assertThat(offset("g")).isEqualTo(-1);

        ledger.release(marker -> marker.offset() < 2, (producerId, marker) -> true);
        assertThat(offset("g")).isEqualTo(50);
    }

    @Test
    void listsOpenOffsetsInLogOrderWithoutThoseThatALaterCommitHasReplaced() {
        ledger.commitInTransaction(9, EPOCH, "replaced", SLOT, commit(1, 1), 0);
        ledger.commitInTransaction(8, EPOCH, "g", SLOT, commit(2, 1), 1);
        ledger.commitInTransaction(7, EPOCH, "g", SLOT, commit(3, 1), 2);
        ledger.commitInTransaction(6, EPOCH, "ended", SLOT, commit(4, 1), 3);
        ledger.endTransaction(6, false, new Position(4, 1));
        ledger.commit("replaced", SLOT, commit(5, 1), 5);

        assertThat(ledger.openOffsets())
                .containsExactly(
                        new OpenOffset(8, EPOCH, "g", SLOT, commit(2, 1)),
                        new OpenOffset(7, EPOCH, "g", SLOT, commit(3, 1)));
    }

    @Test
    void aProducerThatIsHeldBackDelaysNoOther() {
        ledger.commitInTransaction(7, EPOCH, "slow", SLOT, commit(50, 1), 0);
        ledger.endTransaction(7, true, new Position(1, 1));
        ledger.commitInTransaction(8, EPOCH, "g", SLOT, commit(60, 1), 2);
        ledger.endTransaction(8, true, new Position(3, 1));

        ledger.release(marker -> true, (producer, marker) -> producer == 8);
        assertThat(offset("slow")).isEqualTo(-1);
        assertThat(offset("g")).isEqualTo(60);

        ledger.release(marker -> true, (producerId, marker) -> true);
        assertThat(offset("slow")).isEqualTo(50);
    }

    @Test
    void aPlainCommitDoesNotWaitBehindAnUncoveredMarkerAndIsNotUndoneByIt() {
        ledger.commitInTransaction(7, EPOCH, "g", SLOT, commit(50, 1), 0);
        ledger.endTransaction(7, true, new Position(1, 1));
        ledger.commit("g", SLOT, commit(20, 1), 2);
        assertThat(offset("g")).isEqualTo(20);

        ledger.release(marker -> true, (producerId, marker) -> true);
        assertThat(offset("g")).isEqualTo(20);
    }

    @Test
    void aStalledPointCostsBoundedMemoryAndThenARebuild() {
        for (int i = 0; i <= GroupLedger.MAX_DECIDED; i++) {
            ledger.commitInTransaction(7, EPOCH, "g", SLOT, commit(i, 1), 2L * i);
            ledger.endTransaction(7, true, new Position(2L * i + 1, 1));
        }

        ledger.release(marker -> marker.offset() < 10, (producerId, marker) -> true);
        assertThat(offset("g")).isEqualTo(4);
        assertThat(ledger.isOutdated()).isFalse();

        ledger.release(marker -> true, (producerId, marker) -> true);
        assertThat(ledger.isOutdated()).isTrue();
    }

    @Test
    void membershipKeepsTheOrderOfACompactedLog() {
        ledger.membership("g", "epoch", "epoch 1");
        ledger.membership("g", "a", "member a");
        ledger.membership("g", "b", "member b");
        ledger.membership("g", "epoch", "epoch 2");
        ledger.membership("g", "b", null);

        assertThat(ledger.copy(Set.of("g")).values())
                .singleElement()
                .satisfies(group -> assertThat(group.membership()).containsExactly("member a", "epoch 2"));
    }

    @Test
    void aGroupIsTransactionalFromItsFirstOpenTransaction() {
        ledger.commit("g", SLOT, commit(5, 1), 0);
        assertThat(ledger.copy(Set.of("g")).values()).noneMatch(WriterGroup::transactional);

        ledger.commitInTransaction(7, EPOCH, "g", SLOT, commit(9, 1), 1);
        assertThat(ledger.copy(Set.of("g")).values()).allMatch(WriterGroup::transactional);
    }

    /** The answer is worked out backwards: the last write that counts, unless a deletion came after it. */
    @Property(tries = 500, seed = "1")
    void holdsTheLastCommitThatCountsHoweverLateThePointArrives(@ForAll long seed) {
        Random random = new Random(seed);
        GroupLedger<String> built = new GroupLedger<>();
        int length = 1 + random.nextInt(40);
        int point = random.nextInt(length + 1);
        TreeSet<Long> counting = new TreeSet<>();
        Map<Long, List<Long>> open = new HashMap<>();
        long lastDeletion = -1;
        for (long at = 0; at < length; at++) {
            long producer = random.nextInt(3);
            int kind = random.nextInt(10);
            if (kind == 0) {
                built.delete("g", SLOT);
                lastDeletion = at;
            } else if (kind == 1) {
                built.commit("g", SLOT, commit(at, 1), at);
                counting.add(at);
            } else if (kind < 6) {
                built.commitInTransaction(producer, EPOCH, "g", SLOT, commit(at, 1), at);
                open.computeIfAbsent(producer, id -> new ArrayList<>()).add(at);
            } else {
                built.endTransaction(producer, kind < 9, new Position(at, 1));
                List<Long> written = open.remove(producer);
                if (written != null && kind < 9 && at < point) {
                    counting.addAll(written);
                }
            }
            int earlierPoint = random.nextInt(point + 1);
            built.release(marker -> marker.offset() < earlierPoint, (producerId, marker) -> true);
        }
        built.release(marker -> marker.offset() < point, (producerId, marker) -> true);

        Commit expected = counting.isEmpty() || counting.last() < lastDeletion ? null : commit(counting.last(), 1);
        assertThat(built.offset("g", SLOT)).isEqualTo(expected);
    }
}
