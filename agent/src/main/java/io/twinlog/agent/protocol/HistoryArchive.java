package io.twinlog.agent.protocol;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.History;
import io.twinlog.core.call.Done;
import io.twinlog.core.flip.Driver;
import io.twinlog.core.report.Event;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The history topic, for a driver that must not block. */
final class HistoryArchive implements Driver.Archive {
    private final Broker broker;

    HistoryArchive(Broker broker) {
        this.broker = broker;
    }

    @Override
    public CompletableFuture<Done> record(Event event) {
        return onWorker(history -> history.record(event)).thenCompose(recorded -> recorded);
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
