package io.twinlog.core.sync;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.link.Shadow;
import io.twinlog.core.report.Problem;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class TopicPlanTest {
    private static final Set<String> KNOWN = Set.of("retention.ms", "min.insync.replicas", "cleanup.policy");
    private static final String THROTTLED = "leader.replication.throttled.replicas";

    @Test
    void equalTopicsNeedNothingWhateverEachClusterThrottles() {
        TopicPlan plan =
                plan(catalog(topic(1, 4, Map.of(THROTTLED, "0:1"))), catalog(topic(1, 4, Map.of(THROTTLED, "0:7"))));
        assertThat(plan.changes()).isEmpty();
        assertThat(plan.problems()).isEmpty();
    }

    @Test
    void copiesAreCreatedGrownAndReconfigured() {
        TopicSpec wanted = topic(1, 4, Map.of("retention.ms", "5"));
        for (Catalog standby : List.of(
                catalog(),
                catalog(topic(1, 2, wanted.settings())),
                catalog(topic(1, 4, Map.of("cleanup.policy", "compact"))))) {
            assertThat(plan(catalog(wanted), standby).changes()).containsExactly(wanted);
        }
    }

    @Test
    void aDeletedOrRecreatedTopicKeepsItsCopyAndIsNamed() {
        TopicSpec copy = topic(1, 4, Map.of());
        TopicPlan deleted = plan(catalog(), catalog(copy));
        TopicPlan recreated = plan(catalog(topic(2, 8, Map.of("retention.ms", "1"))), catalog(copy));
        for (TopicPlan plan : List.of(deleted, recreated)) {
            assertThat(plan.changes()).isEmpty();
            assertThat(plan.orphans()).containsExactly(copy);
        }
        assertThat(deleted.problems()).extracting(Problem::code).containsExactly("topic-deleted");
        assertThat(recreated.problems()).extracting(Problem::code).containsExactly("topic-recreated");
    }

    @Test
    void partitionsThatTheWriterLacksAreFound() {
        assertThat(plan(catalog(topic(1, 2, Map.of())), catalog(topic(1, 4, Map.of())))
                        .oversized())
                .containsExactly(topic(1, 2, Map.of()));
    }

    @Test
    void aDefaultOfMinusOneHoursKeepsRecordsForEver() {
        Catalog forEver = new Catalog(List.of(), List.of(), Map.of("retention.ms", "-3600000"), 3);
        Catalog week = new Catalog(List.of(), List.of(), Map.of("retention.ms", "604800000"), 3);
        assertThat(TopicSettings.inherited(forEver, week)).isEqualTo(Map.of("retention.ms", "-1"));
    }

    @Test
    void theWritersDefaultsCrossOverUnlessTheStandbysAreSafer() {
        Catalog strict = new Catalog(List.of(), List.of(), Map.of("retention.ms", "1", "min.insync.replicas", "2"), 3);
        Catalog lax = new Catalog(List.of(), List.of(), Map.of("retention.ms", "2", "min.insync.replicas", "1"), 3);
        assertThat(TopicSettings.inherited(strict, lax)).isEqualTo(strict.defaults());
        assertThat(TopicSettings.inherited(lax, strict)).isEqualTo(Map.of("retention.ms", "2"));
    }

    @Test
    void aDefaultThatCrossedOverDoesNotComeBackAsASetting() {
        Map<String, String> week = Map.of("retention.ms", "7");
        Map<String, String> day = Map.of("retention.ms", "1");
        for (Map<String, String> chosen : List.of(Map.<String, String>of(), week)) {
            Catalog east = new Catalog(List.of(topic(1, 1, chosen)), List.of(), week, 3);
            TopicPlan there = plan(east, new Catalog(List.of(), List.of(), day, 3));
            Catalog west = new Catalog(there.changes(), List.of(), day, 3);

            assertThat(west.topics().get(0).settings()).isEqualTo(week);
            assertThat(plan(there.inheritance().mark(west, id -> true), east).changes())
                    .isEmpty();
        }
    }

    @Test
    void fewerReplicasAndUnknownSettingsAreNamed() {
        TopicPlan plan = plan(
                catalog(topic(1, 1, Map.of("later.setting", "x"))), new Catalog(List.of(), List.of(), Map.of(), 2));
        assertThat(plan.changes()).containsExactly(new TopicSpec("orders", new UUID(0, 1), 1, 2, Map.of()));
        assertThat(plan.problems()).extracting(Problem::code).containsExactly("weaker-replication", "unknown-settings");
    }

    @Test
    void aCopyKeepsOnlyTheSettingsThatTheWritersKafkaDoesNotKnow() {
        TopicSpec copy = topic(1, 1, Map.of("later.setting", "x", "segment.ms", "5"));
        Catalog earlier = new Catalog(List.of(topic(1, 1, Map.of())), List.of(), Map.of("segment.ms", "9"), 3);
        Catalog later = new Catalog(List.of(copy), List.of(), Map.of("segment.ms", "9", "later.setting", "y"), 3);
        assertThat(plan(earlier, later).changes()).containsExactly(topic(1, 1, Map.of("later.setting", "x")));
    }

    @Test
    void aShadowIsLikeItsSourceButForItsNameAndId() {
        TopicSpec source =
                new TopicSpec("__consumer_offsets", new UUID(0, 9), 50, 3, Map.of("cleanup.policy", "compact"));
        TopicSpec shadow = plan(new Catalog(List.of(), List.of(source), Map.of(), 3), catalog())
                .changes()
                .get(0);
        assertThat(shadow)
                .isEqualTo(new TopicSpec(
                        Shadow.OFFSETS.topic(Fixtures.everything()), shadow.id(), 50, 3, source.settings()));
        assertThat(shadow.id()).isNotEqualTo(source.id());
    }

    private static TopicPlan plan(Catalog writer, Catalog standby) {
        return TopicPlan.between(Fixtures.everything(), writer, standby, Map.of(), KNOWN);
    }

    private static TopicSpec topic(int id, int partitions, Map<String, String> settings) {
        return new TopicSpec("orders", new UUID(0, id), partitions, 3, settings);
    }

    private static Catalog catalog(TopicSpec... topics) {
        return new Catalog(List.of(topics), List.of(), Map.of(), 3);
    }
}
