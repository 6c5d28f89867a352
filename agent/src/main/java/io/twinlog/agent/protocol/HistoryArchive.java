package io.twinlog.agent.protocol;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.History;
import io.twinlog.core.call.Done;
import io.twinlog.core.flip.Driver;
import io.twinlog.core.report.Event;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The history topic and the webhook, for a driver that must not block. */
final class HistoryArchive implements Driver.Archive {
    private final Broker broker;
    private final UnsentEvents unsent;

    HistoryArchive(Broker broker, UnsentEvents unsent) {
        this.unsent = unsent;
        this.broker = broker;
    }

    @Override
    public CompletableFuture<Done> record(Event event) {
        CompletableFuture<?> kept = unsent.tell(event);
        return onWorker(history -> history.record(event)).thenCompose(recorded -> kept.thenCompose(stored -> recorded));
    }

    @Override
    public CompletableFuture<List<Event>> events(String link, String kind) {
        return onWorker(history -> history.events(link, kind));
    }

    private <T> CompletableFuture<T> onWorker(Function<History, T> work) {
        return CompletableFuture.supplyAsync(
                () -> work.apply(broker.service(History.class)),
                broker.threads().workers());
    }
}
