package io.twinlog.agent.broker;

import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.protocol.ApiKeys;
import org.junit.jupiter.api.Test;

final class RequestsTest {
    private static final Requests.Gate NONE = (request, response) -> CompletableFuture.completedFuture(response);

    @Test
    void aSecondGateOfOneApiIsRefused() {
        Requests requests = new Requests(null, null);
        requests.gate(ApiKeys.OFFSET_FETCH, NONE);
        requests.gate(ApiKeys.DELETE_GROUPS, NONE);

        assertThatIllegalStateException()
                .isThrownBy(() -> requests.gate(ApiKeys.OFFSET_FETCH, NONE))
                .withMessageContaining("OFFSET_FETCH");
    }
}
