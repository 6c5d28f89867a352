package io.twinlog.core.groups;

import static io.twinlog.core.groups.GroupLedgerTest.commit;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.link.Cuts;
import io.twinlog.core.link.Ending;
import io.twinlog.core.link.EpochBands;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Position;
import io.twinlog.core.link.Positions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class ClampTest {
    private static final UUID TOPIC = new UUID(1, 1);
    private static final PartitionId CUT = new PartitionId(TOPIC, 0);
    private static final PartitionId PENDING = new PartitionId(TOPIC, 1);
    private static final PartitionId NEVER_ARRIVED = new PartitionId(TOPIC, 2);
    private static final int EPOCH = EpochBands.firstEpoch(3);
    private static final Position END = new Position(900, EPOCH);
    private static final Cuts CUTS =
            new Cuts(5, Ending.LOSSY_FAILOVER, new Positions(Map.of(CUT, END)), Set.of(PENDING));
    private static final Cuts LOSSLESS = new Cuts(5, Ending.SWITCHOVER, Positions.NONE, Set.of());
    private static final WriterGroup.Members NOBODY = new WriterGroup.Members(Set.of(), false);

    private static WriterGroup.Cut<String> cut(String topic, PartitionId partition, long offset) {
        var group = new WriterGroup<String>(
                Map.of(new Slot(topic, partition.index()), commit(offset, EPOCH + 4)), false, List.of());
        return group.cut(
                CUTS,
                slot -> slot.topic().equals("linked"),
                (slot, id) -> new PartitionId(TOPIC, slot.partition()),
                NOBODY,
                0);
    }

    @Test
    void anOffsetPastTheCutIsLoweredAndTakesTheEpochThatTheLogHasThere() {
        WriterGroup.Cut<String> cut = cut("linked", CUT, 901);

        assertThat(cut.kept().offsets().values()).containsExactly(commit(900, EPOCH));
        assertThat(cut.readLostRecords()).isTrue();
    }

    @Test
    void anOffsetAtTheCutOrOnAPendingPartitionIsKept() {
        for (WriterGroup.Cut<String> cut : List.of(cut("linked", CUT, 900), cut("linked", PENDING, 900))) {
            assertThat(cut.kept().offsets().values()).containsExactly(commit(900, EPOCH + 4));
            assertThat(cut.readLostRecords()).isFalse();
        }
    }

    @Test
    void anOffsetOnAPartitionThatNeverArrivedIsDropped() {
        WriterGroup.Cut<String> cut = cut("linked", NEVER_ARRIVED, 7);

        assertThat(cut.kept().offsets()).isEmpty();
        assertThat(cut.readLostRecords()).isTrue();
    }

    @Test
    void anOffsetOnAnotherLinksTopicIsNeitherCutNorCountedAsALoss() {
        WriterGroup.Cut<String> cut = cut("other", CUT, 5000);

        assertThat(cut.kept().offsets().values()).containsExactly(commit(5000, EPOCH + 4));
        assertThat(cut.readLostRecords()).isFalse();
    }

    @Test
    void theCutLimitsACommitOnlyIfNoLaterGenerationWroteBeforeIt() {
        assertThat(CommitLimit.of(CUTS, CUT, 5)).isEqualTo(new CommitLimit.None());
        assertThat(CommitLimit.of(CUTS, CUT, 4)).isEqualTo(new CommitLimit.At(END));
        assertThat(CommitLimit.of(CUTS, CUT, 3)).isEqualTo(new CommitLimit.At(END));
        assertThat(CommitLimit.of(CUTS, CUT, 2)).isEqualTo(new CommitLimit.EndOfBand(CUT, 2));
        assertThat(CommitLimit.of(CUTS, NEVER_ARRIVED, 4)).isEqualTo(new CommitLimit.EndOfBand(NEVER_ARRIVED, 4));
        assertThat(CommitLimit.of(CUTS, PENDING, 4)).isEqualTo(new CommitLimit.Pending());
    }

    @Test
    void aLoweredOffsetLosesItsMetadataAndASwitchoverLowersNone() {
        Commit ahead = new Commit(new Position(901, EPOCH), "next 499 done", 0, -1, Commit.NO_TOPIC_ID);

        assertThat(cut(CUTS, false, NOBODY, ahead).kept().offsets().values()).containsExactly(commit(900, EPOCH));
        assertThat(cut(LOSSLESS, false, NOBODY, ahead).kept().offsets().values())
                .containsExactly(ahead);
    }

    @Test
    void aFailoverDismissesTheMembersOfEveryGroupThatHasOffsets() {
        assertThat(cut(LOSSLESS, true, NOBODY, commit(5, -1)).keepsMembers()).isTrue();
        assertThat(cut(CUTS, false, NOBODY, commit(5, -1)).keepsMembers()).isFalse();
        assertThat(cut(CUTS, false, NOBODY, commit(5, EPOCH)).keepsMembers()).isFalse();
    }

    @Test
    void aFailoverKeepsMembersThatHaveNoOffsetsUnlessTheyAreStaticOrUseTransactions() {
        assertThat(cut(CUTS, false, NOBODY).keepsMembers()).isTrue();
        assertThat(cut(CUTS, true, NOBODY).keepsMembers()).isFalse();
        assertThat(cut(CUTS, false, new WriterGroup.Members(Set.of(), true)).keepsMembers())
                .isFalse();
    }

    @Test
    void aDismissedGroupGetsAnOffsetOnlyWhereItsPartitionWasEmpty() {
        Slot empty = new Slot("linked", 1);
        Slot written = new Slot("linked", 2);
        Cuts cuts = new Cuts(
                5,
                Ending.LOSSY_FAILOVER,
                new Positions(Map.of(CUT, END, PENDING, new Position(0, -1), NEVER_ARRIVED, END)),
                Set.of());

        var kept = cut(cuts, false, new WriterGroup.Members(Set.of(empty, written), false), commit(5, EPOCH))
                .kept();

        assertThat(kept.offsets())
                .doesNotContainKey(written)
                .hasEntrySatisfying(empty, start -> assertThat(start.offset()).isZero());
        assertThat(cut(cuts, false, new WriterGroup.Members(Set.of(empty, written), true))
                        .kept()
                        .offsets())
                .as("a static member's, without any commit")
                .containsOnlyKeys(empty);
    }

    @Test
    void aFailoverStartsTheRetentionOfEveryOffsetAnew() {
        var group = new WriterGroup<>(Map.of(new Slot("linked", 0), commit(5, EPOCH)), false, List.of());
        long now = Long.MAX_VALUE / 2;

        assertThat(group.cut(CUTS, slot -> true, (slot, id) -> CUT, NOBODY, now)
                        .kept()
                        .offsets()
                        .values())
                .extracting(Commit::timestampMs)
                .containsExactly(now);
    }

    @Test
    void aShadowThatIsNotWholeTakesNoOffsetBack() {
        Slot slot = new Slot("linked", 0);
        var shadows = new WriterGroup<>(Map.of(slot, commit(5, EPOCH)), true, List.of());
        Commit copied = commit(9, EPOCH).renewed(Long.MAX_VALUE / 2);

        assertThat(shadows.over(Map.of(slot, copied)).offsets()).containsEntry(slot, copied);
    }

    private static WriterGroup.Cut<String> cut(
            Cuts cuts, boolean transactional, WriterGroup.Members members, Commit... commits) {
        Map<Slot, Commit> offsets = new HashMap<>();
        List.of(commits).forEach(commit -> offsets.put(new Slot("linked", offsets.size()), commit));
        return new WriterGroup<>(offsets, transactional, List.of("member"))
                .cut(cuts, slot -> true, (slot, id) -> new PartitionId(TOPIC, slot.partition()), members, 0);
    }

    @Test
    void aSwitchoverHandsOnWhenTheLastFailoverWas() {
        GroupMark failedOver = GroupMark.settled(CUTS, null, null, 1000);

        GroupMark switched = GroupMark.settled(
                new Cuts(6, Ending.SWITCHOVER, Positions.NONE, Set.of()),
                GroupMark.of(failedOver.toCommit(1000)),
                null,
                2000);

        assertThat(switched).isEqualTo(new GroupMark(true, 6, new GroupMark.Failover(5, 1000)));
    }

    @Test
    void aTakeBackRemembersTheFailoverThatTheOtherClusterNeverMarked() {
        GroupMark theirs = new GroupMark(true, 4, new GroupMark.Failover(2, 500));
        GroupMark own = GroupMark.settled(CUTS, theirs, null, 1000);

        GroupMark back = GroupMark.settled(new Cuts(7, Ending.SWITCHOVER, Positions.NONE, Set.of()), theirs, own, 2000);

        assertThat(back.failover()).isEqualTo(new GroupMark.Failover(5, 1000, 2));
    }
}
