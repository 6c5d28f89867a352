package io.twinlog.core.sync;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.link.Link;
import io.twinlog.core.link.NameFilter;
import io.twinlog.core.link.Phase;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AccessEntryTest {
    private static final AccessEntry ALICE = credential("first-secret");
    private static final AccessEntry ROTATED = credential("second-secret");

    @Test
    void neitherTheTextNorTheFingerprintDependsOnTheSecret() {
        assertThat(ALICE.toString()).isEqualTo(ROTATED.toString());
        assertThat(ALICE.fingerprint()).isEqualTo(ROTATED.fingerprint());
    }

    @Test
    void principalsMatchWithOrWithoutTheirTypeAndSuperUsersNever() {
        NameFilter principals = new NameFilter(List.of("app-.*", "User:ops"), List.of("User:app-test"));
        AccessScope scope = new AccessScope(
                Fixtures.spec("main", "peer", NameFilter.ALL, NameFilter.ALL, principals),
                List.of(),
                Set.of("User:app-root"));
        assertThat(Stream.of("app-pay", "ops", "app-test", "app-root", "other").filter(scope::coversUser))
                .containsExactly("app-pay", "ops");
    }

    @Test
    void aGroupThatTwoLinksMatchCrossesOnlyWithTheFirst() {
        List<Link> links = Stream.of("eu.*", ".*report")
                .map(groups -> Fixtures.spec(groups, "peer", NameFilter.NONE, Fixtures.only(groups), NameFilter.ALL))
                .map(spec -> Fixtures.link(spec, Phase.FOLLOWING))
                .toList();
        AccessEntry setting = new AccessEntry(AccessEntry.Kind.GROUP_SETTING, List.of("eu.report", "name"), "1", false);

        assertThat(links.stream().filter(link -> new AccessScope(link.spec(), links, Set.of()).covers(setting)))
                .containsExactly(links.get(0));
    }

    @Test
    void aPrefixReachesALinkIfAnyNameUnderItCould() {
        NameFilter filter =
                new NameFilter(List.of(".*-prod", "(eu|us)\\.pay[0-9]+"), List.of("own.*|tmp\\..*", "pii-x"));
        assertThat(Stream.of("", "pii-", "pii-x", "ow", "own", "own-a", "tmp", "tmp.a")
                        .filter(prefix -> AccessScope.reaches(filter, prefix)))
                .containsExactly("", "pii-", "pii-x", "ow", "tmp");
        NameFilter narrow = new NameFilter(List.of("(eu|us)\\.pay[0-9]+"), List.of());
        assertThat(Stream.of("u", "us.pay", "us.pay7", "us.x", "asia")
                        .filter(prefix -> AccessScope.reaches(narrow, prefix)))
                .containsExactly("u", "us.pay", "us.pay7");
    }

    private static AccessEntry credential(String secret) {
        return new AccessEntry(AccessEntry.Kind.SCRAM, List.of("alice", "SCRAM_SHA_256"), secret, false);
    }
}
