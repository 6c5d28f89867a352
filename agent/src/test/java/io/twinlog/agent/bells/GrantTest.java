package io.twinlog.agent.bells;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.agent.bells.ReportClients.Kind;
import io.twinlog.agent.bells.ReportClients.Wanted;
import io.twinlog.agent.bells.ReportClients.Who;
import java.util.List;
import org.apache.kafka.common.Node;
import org.junit.jupiter.api.Test;

class GrantTest {
    private static Grant after(Grant before, int attempt, boolean yours) {
        Wanted wanted = new Wanted(new Who(1, 1, Kind.IDEMPOTENT), List.of(-2), attempt, yours);
        return new Grant(wanted, Node.noNode(), before);
    }

    @Test
    void leaveLastsUntilItIsUsedAndIsGivenOnceForAnAttempt() {
        Grant unused = after(after(null, 1, true), 2, false);
        assertThat(unused.disturbs()).isTrue();

        Grant next = after(unused, 3, true);
        assertThat(next.disturbs()).isTrue();
        assertThat(after(next, 3, true).disturbs()).isFalse();
        assertThat(after(next, 4, false).disturbs()).isFalse();
    }
}
