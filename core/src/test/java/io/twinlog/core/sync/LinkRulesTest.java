package io.twinlog.core.sync;

import static io.twinlog.core.sync.Fixtures.only;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.core.call.LocalCluster;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkSpec;
import io.twinlog.core.link.NameFilter;
import io.twinlog.core.link.Phase;
import io.twinlog.core.link.Shadow;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class LinkRulesTest {
    private static final LinkSpec PAY = Fixtures.spec("pay", "west", only("pay.*"), only("pay.*"), NameFilter.ALL);
    private static final List<Link> LINKS = List.of(Fixtures.link(PAY, Phase.FOLLOWING));

    @Test
    void aLinkDoesNotOverlapItselfOrOneThatExcludesIt() {
        NameFilter rest = new NameFilter(List.of(".*"), List.of("pay.*"));
        assertThatCode(() -> LinkRules.checkOverlap(PAY, LINKS, List.of("payments")))
                .doesNotThrowAnyException();
        assertThatCode(() -> check("west", rest, rest, "payments", "orders")).doesNotThrowAnyException();
    }

    @Test
    void overlapsAreRefusedEvenBeforeATopicExists() {
        assertThatThrownBy(() -> check("west", only(".*ments"), NameFilter.NONE, "payments"))
                .hasMessageContaining("already covers payments");
        assertThatThrownBy(() -> check("west", NameFilter.ALL, NameFilter.NONE))
                .hasMessageContaining("already covers topics");
        assertThatThrownBy(() -> check("west", only("orders"), NameFilter.ALL))
                .hasMessageContaining("already covers groups");
    }

    @Test
    void aChainIsRefusedAsOne() {
        assertThatThrownBy(() -> check("north", only("payments"), NameFilter.NONE, "payments"))
                .hasMessageContaining("chains");
    }

    @Test
    void theStandbyMayOnlyHaveCopies() {
        List<LocalCluster.Topic> writer = List.of(topic("a", 1));
        assertThatCode(() -> LinkRules.checkConflicts(writer, writer)).doesNotThrowAnyException();
        assertThatThrownBy(() -> LinkRules.checkConflicts(writer, List.of(topic("a", 2))))
                .hasMessageContaining("another topic ID");
        assertThatThrownBy(() -> LinkRules.checkConflicts(writer, List.of(topic("b", 2))))
                .hasMessageContaining("the writer lacks");
    }

    @Test
    void tieredStorageAndUnequalCoordinatorsAreRefused() {
        TopicSpec tiered = new TopicSpec("cold", new UUID(0, 1), 1, 3, Map.of(TopicSettings.TIERED, "TRUE"));
        assertThatThrownBy(() -> LinkRules.checkSupported(new Catalog(List.of(tiered), List.of(), Map.of(), 3)))
                .hasMessageContaining("cold");
        assertThatThrownBy(() -> LinkRules.checkCoordinators(Shadow.OFFSETS, 50, 6))
                .hasMessageContaining("offsets.topic.num.partitions=50");
    }

    @net.jqwik.api.Property(seed = "1")
    void aClustersProducerIdsLeaveTheSharedRangeOnceAndNeverGoBack(
            @net.jqwik.api.ForAll String clusterId, @net.jqwik.api.ForAll int issued) {
        long next = ProducerIdRanges.nextWhenLinked(clusterId, Math.abs((long) issued));
        assertThat(ProducerIdRanges.rangeOf(next)).isPositive();
        assertThat(next).isLessThan(Long.MAX_VALUE - (1L << 40));
        assertThat(ProducerIdRanges.nextWhenLinked(clusterId, next + 1000)).isEqualTo(next + 1000);

        long now = 1_800_000_000_000L;
        long issuedBeforeRestore = ProducerIdRanges.neverIssued(next, now) + 50_000;
        assertThat(ProducerIdRanges.neverIssued(next, now + 60_000)).isGreaterThan(issuedBeforeRestore);
        assertThat(ProducerIdRanges.rangeOf(ProducerIdRanges.neverIssued(next, Long.MAX_VALUE)))
                .isEqualTo(ProducerIdRanges.rangeOf(next));
    }

    private static void check(String peer, NameFilter topics, NameFilter groups, String... existing) {
        LinkRules.checkOverlap(Fixtures.spec("new", peer, topics, groups, NameFilter.ALL), LINKS, List.of(existing));
    }

    private static LocalCluster.Topic topic(String name, int id) {
        return new LocalCluster.Topic(name, new UUID(0, id), 1);
    }
}
