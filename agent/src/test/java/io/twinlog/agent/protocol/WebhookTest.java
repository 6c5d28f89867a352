package io.twinlog.agent.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.report.Event;
import io.twinlog.core.store.Json;
import java.util.Map;
import org.junit.jupiter.api.Test;

class WebhookTest {
    @Test
    void aWithdrawnVerdictHasAnIdOfItsOwn() {
        assertThat(idOfFailover(true)).isEqualTo(idOfFailover(true)).isNotEqualTo(idOfFailover(false));
    }

    private static String idOfFailover(boolean lossless) {
        String event = """
                {"id": "main/1", "link": "main", "kind": "failover", "report": {"kind": "FAILOVER", "lossless": %s}}""";
        return new Webhook(Map::of, "west", null)
                .messageOf(Json.read(event.formatted(lossless), Event.class))
                .id();
    }
}
