package io.twinlog.core.permissions;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.link.Phase;
import io.twinlog.core.sync.AccessEntry;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The other cluster, east, has revoked a grant of a principal with a broker's rights. */
class MergePlanTest {
    private static final Set<String> STAYING = Set.of("User:app", "User:login");

    @ParameterizedTest
    @CsvSource({
        "User:app, FOLLOWING, east, true, 1, 0",
        "User:app, FOLLOWING, east, false, 0, 1",
        "User:login, FOLLOWING, east, true, 0, 0",
        "User:login, FOLLOWING, east, false, 0, 0",
        "User:app, WRITING, east, false, 0, 0",
        "User:app, WRITING, east, true, 1, 0",
        "User:app, WRITING, west, false, 1, 0"
    })
    void onlyAWritersFreshRevocationIsTakenAndAnOldOneIsNamed(
            String principal, Phase phase, String revokedBy, boolean pending, int taken, int named) {
        MergePlan plan = new MergePlan(
                List.of(PlaceholdersTest.link("eu", phase)), STAYING, Set.of("User:login"), Set.of("eu"), Set.of());
        var grant = new Permission(
                AccessEntry.Kind.ACL,
                List.of(principal, "ALLOW", "READ", "TOPIC", "LITERAL", "eu.pay", "*"),
                "",
                Stamp.NONE);
        String fingerprint = grant.entry().fingerprint();
        var local = Map.of(fingerprint, grant);
        var peer = Map.of(fingerprint, grant.with(null, Stamp.NONE.after(Map.of(revokedBy, 1L), pending)));

        assertThat(plan.between(local, peer)).filteredOn(Update::alters).hasSize(taken);
        assertThat(plan.deletedOnWriter(local, peer, STAYING)).hasSize(named);
    }
}
