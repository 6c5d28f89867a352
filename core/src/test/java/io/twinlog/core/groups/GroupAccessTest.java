package io.twinlog.core.groups;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkSpec;
import io.twinlog.core.link.LinkState;
import io.twinlog.core.link.NameFilter;
import io.twinlog.core.link.Phase;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class GroupAccessTest {
    private static final LinkSpec SPEC = new LinkSpec(
            "main",
            new UUID(1, 1),
            "peer",
            List.of("localhost:9092"),
            "http://localhost:9099",
            NameFilter.ALL,
            NameFilter.ALL,
            NameFilter.ALL,
            List.of(),
            0,
            false);
    private static final GroupMark WROTE_4 = new GroupMark(true, 4, null);
    private static final GroupMark FOLLOWS_4 = new GroupMark(false, 4, null);

    private static GroupAccess access(Phase phase, int generation, boolean promoted, @Nullable GroupMark mark) {
        return GroupAccess.of(new Link(SPEC, new LinkState(1, phase, generation)), promoted, mark);
    }

    @Test
    void aNewLinkInterruptsNoGroupOnEitherSide() {
        assertThat(access(Phase.WRITING, 1, false, null)).isEqualTo(GroupAccess.OPEN);
        assertThat(access(Phase.REJOINING, 1, false, null)).isEqualTo(GroupAccess.COPIES);
    }

    @Test
    void aCoordinatorThatMissedItsSettlementServesNothing() {
        for (Phase phase : List.of(Phase.WRITING, Phase.FENCED, Phase.DEPOSED)) {
            assertThat(access(phase, 5, true, FOLLOWS_4)).isEqualTo(GroupAccess.CLOSED);
            assertThat(access(phase, 6, true, WROTE_4)).isEqualTo(GroupAccess.CLOSED);
            assertThat(access(phase, 5, true, null)).isEqualTo(GroupAccess.CLOSED);
        }
        assertThat(access(Phase.WRITING, 4, true, WROTE_4)).isEqualTo(GroupAccess.OPEN);
    }

    @Test
    void aSettledCoordinatorWaitsForThePromotionToEnd() {
        assertThat(access(Phase.PROMOTING, 3, false, WROTE_4)).isEqualTo(GroupAccess.CLOSED);
    }

    @Test
    void anOldWriterServesNothingUntilItsGroupsAreReplaced() {
        assertThat(access(Phase.REJOINING, 5, false, WROTE_4)).isEqualTo(GroupAccess.CLOSED);
        assertThat(access(Phase.REJOINING, 4, false, FOLLOWS_4)).isEqualTo(GroupAccess.COPIES);
    }

    @Test
    void theFenceHoldsMembershipStill() {
        GroupAccess fenced = access(Phase.FENCED, 4, true, WROTE_4);

        assertThat(fenced.servesMembers()).isFalse();
        assertThat(fenced.servesOffsets()).isTrue();
    }
}
