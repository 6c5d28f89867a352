package io.twinlog.core.permissions;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.link.Phase;
import io.twinlog.core.sync.AccessEntry;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The other cluster, east, has revoked a grant of a principal with a broker's rights. */
class MergePlanTest {
    private static final Set<String> STAYING = Set.of("User:app", "User:login");
    private static final Permission GRANT = new Permission(
            AccessEntry.Kind.ACL,
            List.of("User:app", "ALLOW", "READ", "TOPIC", "LITERAL", "eu.pay", "*"),
            "",
            Stamp.NONE);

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
        MergePlan plan = plan(phase);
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

    @ParameterizedTest
    @CsvSource({"true, FOLLOWING, true", "false, FOLLOWING, false", "true, WRITING, false"})
    void aGrantThatTheWriterMakesAgainReturnsOnlyWhereItsRevocationTookIt(boolean had, Phase phase, boolean returns) {
        Permission revoked = GRANT.with(null, Stamp.NONE.after(Map.of("east", 1L), true));
        Permission ours = merged(Phase.FOLLOWING, GRANT.with(had ? "" : null, Stamp.NONE), revoked);
        ours = merged(Phase.FOLLOWING, ours, revoked);
        assertThat(ours.exists()).isFalse();

        Permission again = GRANT.with("", Stamp.NONE.after(Map.of("east", 2L), false));
        assertThat(merged(phase, ours, again).exists()).isEqualTo(returns);
    }

    /** In minutes; east replaced the password at 100. */
    @ParameterizedTest
    @CsvSource({
        "app, FOLLOWING, true, 0, 0, 1",
        "app, WRITING, true, 0, 0, 1",
        "app, FOLLOWING, true, 80, 99, 1",
        "app, FOLLOWING, true, 90, 0, 0",
        "app, FOLLOWING, true, 101, 0, 0",
        "app, FOLLOWING, true, 0, 101, 0",
        "app, WRITING, false, 0, 0, 0",
        "login, FOLLOWING, true, 0, 0, 0"
    })
    void aPasswordThatTheWriterReplacedIsNamedUntilItIsSetHereToo(
            String user, Phase phase, boolean byWriter, long replacedHere, long madeHere, int named) {
        var password = new Permission(AccessEntry.Kind.SCRAM, List.of(user, "SCRAM_SHA_256"), "", Stamp.NONE);
        var ours = Stamp.NONE.with(new OwnChanges(replacedHere * 60_000, false, madeHere * 60_000));
        var theirs = Stamp.NONE.with(new OwnChanges(100 * 60_000, byWriter, 0));
        String fingerprint = password.entry().fingerprint();
        var local = Map.of(fingerprint, password.with("old", ours));
        var peer = Map.of(fingerprint, password.with("", theirs));

        assertThat(plan(phase).outdated(local, peer, Set.of())).hasSize(named);
        assertThat(plan(phase).between(local, peer)).isEmpty();
    }

    /** In minutes; east asks at 100. */
    @ParameterizedTest
    @CsvSource({
        "app, FOLLOWING, true, 0, 1",
        "app, FOLLOWING, true, 80, 1",
        "app, FOLLOWING, true, 90, 0",
        "app, FOLLOWING, false, 90, 1",
        "app, WRITING, true, 0, 0",
        "login, FOLLOWING, true, 0, 0",
        "plain, FOLLOWING, true, 0, 0"
    })
    void aWriterMayWithdrawAPasswordThatDoesNotCrossOnlyAfterItsStandby(
            String user, Phase phase, boolean replaces, long replacedHere, int left) {
        var ours = new Permission(
                AccessEntry.Kind.SCRAM,
                List.of(user, "SCRAM_SHA_256"),
                "old",
                Stamp.NONE.with(new OwnChanges(replacedHere * 60_000, false, 0)));
        var change = List.of(ours.with(replaces ? "" : null, Stamp.NONE));
        var local = Map.of(ours.entry().fingerprint(), ours);

        assertThat(plan(phase).outdatedBy(change, 100 * 60_000, local, Set.of()))
                .hasSize(left);
    }

    /** East revoked it at 100. */
    @ParameterizedTest
    @CsvSource({
        "User:plain, true, 99, false",
        "User:plain, true, 101, true",
        "User:plain, false, 99, true",
        "User:app, true, 99, true",
        "User:*, true, 99, true"
    })
    void aRightOnTheClusterGoesWithTheWritersUnlessBrokersMayNeedIt(
            String principal, boolean byWriter, long madeHere, boolean stays) {
        var ours = new Permission(
                AccessEntry.Kind.ACL,
                List.of(principal, "ALLOW", "ALTER", "CLUSTER", "LITERAL", "kafka-cluster", "*"),
                "",
                Stamp.NONE.with(OwnChanges.NONE.made(madeHere)));
        Permission revoked = ours.with(null, Stamp.NONE.with(OwnChanges.NONE.withdrawn(100, byWriter)));

        assertThat(merged(Phase.FOLLOWING, ours, revoked).exists()).isEqualTo(stays);
    }

    /** Expected to fail; journal/bugs/all-on-the-cluster.md says why. */
    @Test
    void knownIssueAGrantOutlastsARevocationFromBeforeTheUpgrade() {
        Permission revoked = GRANT.with(null, Stamp.NONE.after(Map.of("east", 1L), false));
        assertThat(merged(Phase.FOLLOWING, GRANT, revoked).exists()).isTrue();
    }

    private static Permission merged(Phase phase, Permission ours, Permission theirs) {
        String fingerprint = ours.entry().fingerprint();
        return plan(phase).between(Map.of(fingerprint, ours), Map.of(fingerprint, theirs)).stream()
                .map(Update::next)
                .findAny()
                .orElse(ours);
    }

    private static MergePlan plan(Phase phase) {
        return new MergePlan(
                List.of(PlaceholdersTest.link("eu", phase)), STAYING, Set.of("User:login"), Set.of("eu"), Set.of());
    }
}
