package io.twinlog.core.permissions;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkSpec;
import io.twinlog.core.link.NameFilter;
import io.twinlog.core.link.Phase;
import io.twinlog.core.sync.AccessEntry.Kind;
import io.twinlog.core.sync.Fixtures;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlaceholdersTest {
    private static final String STAYING = "User:twinlog";
    private static final MergePlan PLAN = new MergePlan(
            List.of(link("eu", Phase.FOLLOWING), link("us", Phase.WRITING)), Set.of(STAYING), Set.of("eu"), Set.of());

    @ParameterizedTest
    @CsvSource({
        "TOPIC, LITERAL, us.pay, 1",
        "TOPIC, PREFIXED, us., 1",
        "TOPIC, LITERAL, eu.pay, 0",
        "TOPIC, LITERAL, *, 0",
        "TOPIC, LITERAL, unlinked, 0",
        "TRANSACTIONAL_ID, LITERAL, *, 0"
    })
    void closesNoNameThatTheOtherClusterWrites(String type, String pattern, String name, int expected) {
        assertThat(Placeholders.missing(PLAN, grant(STAYING, type, pattern, name), "west", 1))
                .hasSize(expected);
    }

    @ParameterizedTest
    @CsvSource({
        "TOPIC, LITERAL, eu.pay, LITERAL, eu.other, 1",
        "GROUP, PREFIXED, eu., LITERAL, eu.pay, 1",
        "TOPIC, LITERAL, eu.pay, LITERAL, eu.pay, 0",
        "TOPIC, LITERAL, eu.pay, PREFIXED, eu.p, 0",
        "TOPIC, PREFIXED, eu.p, LITERAL, *, 0",
        "TOPIC, LITERAL, us.pay, LITERAL, eu.other, 0",
        "TRANSACTIONAL_ID, PREFIXED, pay-, LITERAL, other, 1",
        "TRANSACTIONAL_ID, PREFIXED, pay-, LITERAL, pay-1, 0",
        "TRANSACTIONAL_ID, PREFIXED, own-, LITERAL, other, 0",
        "TOPIC, LITERAL, unlinked, LITERAL, eu.other, 0"
    })
    void namesWhatOnlyTheStandbyCloses(
            String type, String pattern, String name, String writersPattern, String writersName, int expected) {
        assertThat(Placeholders.closedOnStandbyAlone(
                        PLAN,
                        grant(STAYING, type, pattern, name),
                        grant("User:shop", type, writersPattern, writersName),
                        List.of(),
                        acls -> Set.of("pay-1")))
                .hasSize(expected);
    }

    @ParameterizedTest
    @CsvSource({
        "TRANSACTIONAL_ID, PREFIXED, pay-, LITERAL, other, 1",
        "TRANSACTIONAL_ID, LITERAL, *, PREFIXED, pay-, 1",
        "TOPIC, LITERAL, *, LITERAL, eu.pay, 1",
        "TRANSACTIONAL_ID, PREFIXED, pay-, PREFIXED, pay, 0",
        "TOPIC, LITERAL, *, LITERAL, *, 0",
        "TOPIC, PREFIXED, eu., LITERAL, other, 0",
        "TOPIC, PREFIXED, us., LITERAL, other, 0",
        "TOPIC, PREFIXED, unlinked, LITERAL, other, 0"
    })
    void namesWhatOnlyTheWriterCloses(
            String type, String pattern, String name, String standbysPattern, String standbysName, int expected) {
        MergePlan writer = new MergePlan(
                List.of(link("eu", Phase.WRITING), link("us", Phase.FOLLOWING)), Set.of(STAYING), Set.of(), Set.of());
        assertThat(Placeholders.closedOnWriterAlone(
                        PLAN,
                        grant(STAYING, type, standbysPattern, standbysName),
                        Map.of(),
                        Placeholders.withheld(writer, grant(STAYING, type, pattern, name))))
                .hasSize(expected);
    }

    private static Map<String, Permission> grant(String principal, String type, String pattern, String name) {
        var grant =
                new Permission(Kind.ACL, List.of(principal, "ALLOW", "ALL", type, pattern, name, "*"), "", Stamp.NONE);
        return Map.of(grant.entry().fingerprint(), grant);
    }

    static Link link(String name, Phase phase) {
        NameFilter names = new NameFilter(List.of(name + "\\..*"), List.of());
        return Fixtures.link(
                new LinkSpec(
                        name, new UUID(0, 0), "east", List.of(), "", names, names, NameFilter.ALL, List.of(), 0, false),
                phase);
    }
}
