package io.twinlog.agent.broker;

import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.protocol.ApiKeys;
import org.junit.jupiter.api.Test;

final class RequestsTest {
    private static final Requests.Hold NONE = (request, response) -> CompletableFuture.completedFuture(null);

    @Test
    void aSecondHoldOfOneApiIsRefused() {
        Requests requests = new Requests(null, null);
        requests.hold(ApiKeys.OFFSET_FETCH, NONE);
        requests.hold(ApiKeys.DELETE_GROUPS, NONE);

        assertThatIllegalStateException()
                .isThrownBy(() -> requests.hold(ApiKeys.OFFSET_FETCH, NONE))
                .withMessageContaining("OFFSET_FETCH");
    }
}
