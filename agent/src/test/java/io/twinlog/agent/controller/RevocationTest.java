package io.twinlog.agent.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.permissions.Permission;
import io.twinlog.core.permissions.Stamp;
import io.twinlog.core.sync.AccessEntry;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RevocationTest {
    @ParameterizedTest
    @CsvSource({"50, true", "150, true", "170, false"})
    void aStoredFilterSparesOnlyAGrantThatIsClearlyLater(long grantedAtSeconds, boolean revoked) {
        var grant = new Permission(
                AccessEntry.Kind.ACL,
                List.of("User:ann", "ALLOW", "READ", "TOPIC", "LITERAL", "pay", "*"),
                "",
                Stamp.NONE.after(Map.of("west", grantedAtSeconds * 1000), false));

        assertThat(Revocation.of("west", 100_000, AclBindingFilter.ANY).matches(grant))
                .isEqualTo(revoked);
    }
}
