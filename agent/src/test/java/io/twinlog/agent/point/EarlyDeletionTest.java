package io.twinlog.agent.point;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.agent.broker.History;
import io.twinlog.agent.broker.TestBroker;
import io.twinlog.agent.log.Losses;
import io.twinlog.core.call.Done;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkState;
import io.twinlog.core.link.Phase;
import io.twinlog.core.report.Event;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A failover learns only from the history that groups may be below their logs' starts. */
class EarlyDeletionTest {
    private final List<Event> events = new ArrayList<>();

    private final History history = new History() {
        @Override
        public CompletableFuture<Done> record(Event event) {
            events.add(event);
            return CompletableFuture.completedFuture(Done.DONE);
        }

        @Override
        public List<Event> events(String link, String idPrefix) {
            return events.stream()
                    .filter(event -> event.link().equals(link) && event.id().startsWith(idPrefix))
                    .toList();
        }
    };

    @Test
    void itsEventReachesTheFailoverOfThatGenerationAlone(@TempDir Path folder) throws Exception {
        TestBroker node = new TestBroker(folder, Map.of());
        try {
            node.broker.provide(History.class, history);
            Link link = TestBroker.mirrored("main");
            Link later = new Link(link.spec(), new LinkState(2, Phase.FOLLOWING, link.generation() + 2));
            assertThat(Losses.gaps(node.broker, link).deletedEarly()).isFalse();

            BeatHealth.recordEarlyDeletion(node.broker, link, "orders-3");

            assertThat(events).singleElement().satisfies(event -> {
                assertThat(event.kind()).isEqualTo("early-deletion");
                assertThat(event.summary()).contains("orders-3");
            });
            assertThat(Losses.gaps(node.broker, link).deletedEarly()).isTrue();
            assertThat(Losses.gaps(node.broker, later).deletedEarly()).isFalse();
        } finally {
            node.stop();
        }
    }
}
