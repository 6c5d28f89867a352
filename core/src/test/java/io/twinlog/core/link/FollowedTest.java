package io.twinlog.core.link;

import static io.twinlog.core.sync.Fixtures.only;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.core.store.Json;
import io.twinlog.core.sync.LinkRules;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class FollowedTest {
    private final Link bulk = link("bulk", "peer", Phase.FOLLOWING, NameFilter.NONE, "clients");
    private final Link cards = link("cards", "peer", Phase.WRITING, only("cards-.*"), "CLIENTS", "OTHER");
    private final Link main = link("main", "peer", Phase.FOLLOWING, NameFilter.ALL, "CLIENTS");

    private static Link link(String name, String peer, Phase phase, NameFilter ids, String... listeners) {
        NameFilter own = only(name + ".*");
        var spec =
                new LinkSpec(name, UUID.randomUUID(), peer, List.of(), "", own, own, own, List.of(listeners), 0, false);
        return new Link(spec.withIds(ids), new LinkState(1, phase, 3));
    }

    @Test
    void theLinkThatNamesNoIdsHasTheRestWhateverItsName() {
        var byListener = Followed.byListener(List.of(bulk, cards, main));
        Followed clients = byListener.get("CLIENTS");

        assertThat(clients.links()).containsExactly(bulk, cards, main);
        assertThat(clients.home()).isEqualTo(main);
        assertThat(clients.ofId("cards-1")).isEqualTo(cards);
        assertThat(clients.ofId("bulk-1")).isEqualTo(main);
        assertThat(byListener.get("OTHER").isShared()).isFalse();
        assertThat(byListener.get("OTHER").ofId("any")).isEqualTo(cards);
    }

    @Test
    void withoutSuchALinkTheFirstHasThem() {
        assertThat(Followed.of(List.of(bulk, cards)).ofId("other")).isEqualTo(bulk);
    }

    @Test
    void idsAreStoredOnlyIfTheyAreNamed() {
        assertThat(Json.write(main.spec())).doesNotContain("transactional");
        assertThat(Json.read(Json.write(bulk.spec()), LinkSpec.class).ids()).isEqualTo(NameFilter.NONE);
        assertThat(SpecChanges.between(cards.spec(), cards.spec().withIds(NameFilter.ALL)))
                .containsExactly("transactional_ids.include from [\"cards-.*\"] to [\".*\"]");
    }

    @Test
    void linksShareAListenerOnlyIfEachIdHasOneLinkInOnePair() {
        LinkRules.checkSharing(cards.spec(), main.spec(), "CLIENTS");
        LinkRules.checkSharing(cards.spec(), bulk.spec(), "CLIENTS");
        assertRefused(link("far", "third", Phase.WRITING, NameFilter.NONE), main, "different clusters");
        assertRefused(link("all", "peer", Phase.WRITING, NameFilter.ALL), main, "every transactional ID");
        assertRefused(link("fx", "peer", Phase.WRITING, only("cards-fx.*")), cards, "match both");
    }

    private static void assertRefused(Link one, Link other, String reason) {
        assertThatThrownBy(() -> LinkRules.checkSharing(one.spec(), other.spec(), "CLIENTS"))
                .hasMessageContaining(reason);
    }

    @Test
    void aFailoverLeavesBehindOnlyItsListenersLinksThatAreWrittenElsewhere() {
        Link apart = link("apart", "peer", Phase.FOLLOWING, NameFilter.ALL, "APART");
        Link moving = link("moving", "peer", Phase.PROMOTING, NameFilter.NONE, "CLIENTS");

        assertThat(Links.leftBehindBy(List.of(apart, bulk, cards, main, moving), bulk))
                .containsExactly(main);
    }

    @Test
    void aListenerThatLostALinkOnItsStandbyClosesWithItsLastLink() {
        ClosedListeners closed =
                ClosedListeners.NONE.after(main, null).after(cards, cards).after(cards, null);

        assertThat(closed.names()).containsExactly("CLIENTS");
        assertThat(closed.after(null, bulk).names()).isEmpty();
    }

    @Test
    void aStandbyShowsNoEpochThatItsWriterCouldBeBelow() {
        assertThat(Duty.of(main).highestShownEpoch()).isEqualTo(EpochBands.firstEpoch(3));
        assertThat(Duty.of(link("moving", "peer", Phase.PROMOTING, NameFilter.ALL))
                        .highestShownEpoch())
                .isEqualTo(EpochBands.firstEpoch(4) - 1);
        assertThat(Duty.of(cards).highestShownEpoch()).isEqualTo(Integer.MAX_VALUE);
    }
}
