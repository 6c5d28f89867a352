package io.twinlog.agent.broker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.protocol.ApiKeys;
import org.junit.jupiter.api.Test;

final class WayTest {
    private static final List<Way> WAYS = List.of(
            Way.of(ApiKeys.values()).before("String"), Way.of(ApiKeys.FETCH).before("WayTest"));

    @Test
    void theListSetsTheOrderAndOneClassKeepsItsOwn() {
        Requests.Before first = request -> true;
        Requests.Before second = request -> false;
        List<Object> registered = new ArrayList<>(List.of(first, "of another class", second));

        Way.arrange(WAYS, ApiKeys.FETCH, Way.Stage.BEFORE, registered);

        assertThat(registered).containsExactly("of another class", first, second);
    }

    @Test
    void aHoldThatIsNotListedIsRefusedByName() {
        Requests requests = new Requests(null, null);
        requests.hold(ApiKeys.FETCH, (request, response) -> null);

        assertThatIllegalStateException()
                .isThrownBy(() -> requests.arrange(WAYS))
                .withMessageContainingAll("WayTest", "FETCH", "HOLD");
    }
}
