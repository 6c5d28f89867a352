package io.twinlog.core.move;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkSpec;
import io.twinlog.core.link.LinkState;
import io.twinlog.core.link.Members;
import io.twinlog.core.link.NameFilter;
import io.twinlog.core.link.Phase;
import io.twinlog.core.link.Transfer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class PlanTest {
    private static final Members EVERYTHING = new Members(NameFilter.ALL, NameFilter.ALL, NameFilter.ALL);

    private final Map<String, Members> links = new TreeMap<>(Map.of("main", EVERYTHING));
    private final Map<String, Usage.Used> transactions = new HashMap<>();
    private final Map<String, Set<String>> groups = new HashMap<>();

    private Link link(String name) {
        var spec = new LinkSpec(
                name,
                UUID.nameUUIDFromBytes(name.getBytes(UTF_8)),
                "west",
                List.of(),
                "",
                NameFilter.ALL,
                NameFilter.ALL,
                NameFilter.ALL,
                List.of("CLIENTS"),
                0,
                false);
        return new Link(links.getOrDefault(name, Members.NONE).in(spec), new LinkState(1, Phase.WRITING, 1));
    }

    private Plan plan(
            MoveNames.Kind kind, String from, String to, List<String> topics, List<String> others, List<String> ids) {
        Usage usage = new Usage(
                Set.of("orders", "cards.eu", "cards.us", "cards.tmp", "fx", "__consumer_offsets"),
                groups,
                Set.of("queue"),
                transactions,
                List.of());
        var order = new MoveNames(kind, from, to, topics, others, ids, false, false, 0);
        return new Plan(
                order,
                link(from),
                link(to),
                links.keySet().stream().map(this::link).toList(),
                usage,
                UUID.randomUUID(),
                "");
    }

    private Plan moving(String from, String to, String topics, String... ids) {
        return plan(MoveNames.Kind.MOVE, from, to, List.of(topics), List.of(ids), List.of(ids));
    }

    private Transfer apply(Plan plan) {
        Transfer transfer = plan.transfer();
        List.of(transfer.from(), transfer.to()).forEach(side -> links.put(side.name(), side.after()));
        return transfer;
    }

    private Transfer merge(String from, String into) {
        Transfer transfer = apply(plan(MoveNames.Kind.MERGE, from, into, List.of(), List.of(), List.of()));
        assertThat(links.remove(from)).isEqualTo(Members.NONE);
        return transfer;
    }

    private static NameFilter filter(String include, String... exclude) {
        return new NameFilter(List.of(include), List.of(exclude));
    }

    @Test
    void splitsAndMergesBackToTheSamePatterns() {
        Transfer split = apply(moving("main", "cards", "cards\\..*", "cards-.*"));
        assertThat(links.get("main"))
                .isEqualTo(new Members(filter(".*", "cards\\..*"), filter(".*", "cards-.*"), NameFilter.ALL));
        assertThat(links.get("cards"))
                .isEqualTo(new Members(filter("cards\\..*"), filter("cards-.*"), filter("cards-.*")));
        assertThat(List.of(split.movesTopic("cards.new"), split.movesGroup("cards-1"), split.movesId("cards-1")))
                .containsOnly(true);
        assertThat(List.of(split.movesTopic("fx"), split.movesGroup("fx"), split.movesId("fx")))
                .containsOnly(false);

        apply(moving("main", "fx", "fx", "fx-.*"));
        assertThat(links.get("fx").topics()).isEqualTo(filter("fx"));
        merge("cards", "fx");
        merge("fx", "main");
        assertThat(links).isEqualTo(Map.of("main", EVERYTHING));
    }

    @Test
    void handsTheHomesRoleOnAndLeavesAThirdLinksIdsOpen() {
        apply(moving("main", "cards", "cards\\..*", "cards-.*"));
        apply(moving("main", "fx", "fx", "fx-.*"));
        Transfer merge = merge("main", "cards");
        assertThat(links.get("cards"))
                .isEqualTo(new Members(filter(".*", "fx"), filter(".*", "fx-.*"), NameFilter.ALL));
        assertThat(List.of("other", "cards-1", "fx-1").stream().filter(merge::movesId))
                .containsExactly("other");
    }

    @Test
    void leavesWhatNoLinkHadOutside() {
        links.put("main", new Members(filter(".*", ".*\\.tmp"), NameFilter.ALL, NameFilter.ALL));
        Plan plan = moving("main", "cards", "cards\\..*");
        assertThat(plan.findings().topics()).containsExactlyInAnyOrder("cards.eu", "cards.us");
        apply(plan);
        merge("cards", "main");
        assertThat(links.get("main").topics()).isEqualTo(filter(".*", ".*\\.tmp"));
    }

    @Test
    void refusesWhatNoPatternsCanExpress() {
        apply(moving("main", "cards", "cards\\..*", "cards-.*"));
        assertThatThrownBy(() -> moving("cards", "main", "cards\\.eu")).hasMessageContaining("move all of that");
        assertThatThrownBy(() -> moving("cards", "other", "cards.*|orders")).hasMessageContaining("would change links");
        assertThatThrownBy(() -> plan(MoveNames.Kind.MOVE, "cards", "eu", List.of(), List.of(), List.of("cards-eu.*")))
                .hasMessageContaining("have no exclusions");
    }

    @Test
    void takesARepeatForDone() {
        apply(moving("main", "cards", "cards\\..*", "cards-.*"));
        assertThat(moving("main", "cards", "cards\\..*", "cards-.*").changesNothing())
                .isTrue();
        apply(moving("cards", "main", "cards\\..*", "cards-.*"));
        assertThat(moving("cards", "main", "cards\\..*", "cards-.*").changesNothing())
                .isTrue();
        assertThat(links.get("main")).isEqualTo(EVERYTHING);
    }

    @Test
    void namesWhatWouldSpanTheLine() {
        transactions.put("cards-whole", new Usage.Used(Set.of("cards.eu"), Set.of("cards-whole")));
        transactions.put("cards-wide", new Usage.Used(Set.of("cards.eu", "orders"), Set.of()));
        transactions.put("orders-1", new Usage.Used(Set.of("orders"), Set.of()));
        groups.putAll(Map.of(
                "audit", Set.of("cards.eu", "orders"), "queue", Set.of("cards.us"), "cards-whole", Set.of("cards.eu")));
        Plan plan = moving("main", "cards", "cards\\..*", "cards-.*");
        MoveNames.Findings found = plan.findings();
        assertThat(found.spanningTransactions())
                .isEqualTo(Map.of(
                        "cards-wide",
                        Map.of(
                                "cards",
                                List.of("transactional ID cards-wide", "topic cards.eu"),
                                "main",
                                List.of("topic orders"))));
        assertThat(found.spanningGroups()).containsOnlyKeys("audit");
        assertThatThrownBy(() -> plan.checkNoneIsCut(found))
                .hasMessageContaining("share group queue, transactional ID cards-wide");
    }
}
