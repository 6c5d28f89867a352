package io.twinlog.agent.groups.share;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.GroupCoordinators;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.fence.UnlinkedSessions;
import io.twinlog.core.Call;
import io.twinlog.core.call.Done;
import io.twinlog.core.link.Link;
import io.twinlog.core.producers.Recent;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ShareFetchRequest;
import org.apache.kafka.network.Request;

/**
 * Holds a share group's fetches after a flip, until its coordinator has put the start offsets that crossed in force. A
 * consumer comes to the leader at once, and would be served from wherever the group stood when this cluster last wrote.
 */
public final class ShareFetches {
    private static final int MAX_REMEMBERED = 100_000;
    private static final Duration TIMEOUT = Duration.ofSeconds(5);
    private static final long PAUSE_MILLIS = 100;

    /** To the group's coordinator. It fails until the group may be served. */
    public record AwaitShareGroup(UUID link, int generation, String group) implements Call<Done> {}

    private final Broker broker;
    private final ShareLeaders leaders;
    private final Recent<AwaitShareGroup, Boolean> ready = new Recent<>(MAX_REMEMBERED);

    ShareFetches(Broker broker, ShareLeaders leaders) {
        this.broker = broker;
        this.leaders = leaders;
        broker.requests().before(ApiKeys.SHARE_FETCH, this::intercept);
    }

    private boolean intercept(Request request) {
        String group = request.body(ShareFetchRequest.class).data().groupId();
        LinkView view = broker.view();
        Link link = group == null ? null : view.linkOfGroup(group);
        if (link == null
                || !view.followsFlip(link)
                || broker.service(UnlinkedSessions.class).include(request)) {
            return false;
        }
        var question = new AwaitShareGroup(link.spec().id(), link.generation(), group);
        if (ready.get(question) != null) {
            return false;
        }
        Executor workers = broker.threads().workers();
        askCoordinator(broker, group, question)
                .whenCompleteAsync(
                        (done, failure) -> {
                            if (failure == null) {
                                open(question);
                                broker.requests().resume(request);
                            } else {
                                // The consumer asks again at once.
                                CompletableFuture.delayedExecutor(PAUSE_MILLIS, TimeUnit.MILLISECONDS, workers)
                                        .execute(() -> broker.requests()
                                                .fail(request, Errors.SHARE_SESSION_NOT_FOUND.exception()));
                            }
                        },
                        workers);
        return true;
    }

    public static <T> CompletableFuture<T> askCoordinator(Broker broker, String group, Call<T> question) {
        return GroupCoordinators.ask(broker, group, question, TIMEOUT);
    }

    private synchronized void open(AwaitShareGroup group) {
        if (ready.get(group) == null) {
            leaders.forget(group.group());
            ready.put(group, true);
        }
    }
}
