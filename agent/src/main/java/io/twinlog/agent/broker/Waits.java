package io.twinlog.agent.broker;

import io.twinlog.core.waits.LinkWaits;
import io.twinlog.core.waits.Stage;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.network.Request;

/** This broker's histograms of where writes wait. {@code status.WaitMetrics} publishes them. */
public final class Waits {
    private final Map<String, LinkWaits> byLink = new ConcurrentHashMap<>();

    public LinkWaits of(String link) {
        return byLink.computeIfAbsent(link, first -> new LinkWaits());
    }

    public Map<String, LinkWaits> byLink() {
        return byLink;
    }

    /** As its answer leaves. It counts for the first link that it touches. */
    public void answered(Write write) {
        for (Write.Topic topic : write.topics()) {
            if (topic.link() != null && topic.link().state().inOffice()) {
                Request request = write.request();
                LinkWaits waits = of(topic.link().name());
                long now = System.nanoTime();
                long taken = request.requestDequeueTimeNanos();
                long handled = request.apiLocalCompleteTimeNanos();
                waits.record(Stage.WRITE, now - request.startTimeNanos());
                waits.record(Stage.QUEUE, taken - request.startTimeNanos());
                // Kafka notes that only once the handler has returned.
                waits.record(Stage.APPEND, (handled == -1 ? now : handled) - taken);
                return;
            }
        }
    }
}
