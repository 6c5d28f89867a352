package io.twinlog.agent.call;

import io.twinlog.client.Carrier;
import io.twinlog.core.Call;
import io.twinlog.core.ErrorCode;
import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.Refusal;
import io.twinlog.core.call.Envelope;
import io.twinlog.core.call.Reply;
import io.twinlog.core.call.Unsupported;
import io.twinlog.core.store.Packet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import kafka.network.RequestChannel;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.resource.Resource;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.network.Request;
import org.apache.kafka.server.AuthHelper;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves calls on a broker or a controller. Handlers run on worker threads, never on Kafka's. */
public final class CallServer {
    private static final Logger LOG = LoggerFactory.getLogger(CallServer.class);
    private static final int LOOKS_A_PRINCIPAL = 32;

    private final String clusterId;
    private final Executor workers;
    private final Map<String, Route<?, ?>> routes = new ConcurrentHashMap<>();
    private final Map<String, Integer> looking = new ConcurrentHashMap<>();
    private volatile Function<Envelope, Optional<CompletableFuture<Reply>>> toDriver = envelope -> Optional.empty();
    private volatile Predicate<String> following = listener -> false;
    private volatile Consumer<Envelope> guard = envelope -> {};

    /** May block. */
    @FunctionalInterface
    public interface Handler<C, R> {
        R handle(C call, Caller caller) throws Exception;
    }

    private record Route<C, R>(
            Class<C> type, Access access, boolean onDriver, Handler<C, CompletableFuture<R>> handler) {
        CompletableFuture<R> run(Object call, Caller caller) throws Exception {
            return handler.handle(type.cast(call), caller);
        }
    }

    public CallServer(String clusterId, Executor workers) {
        this.clusterId = clusterId;
        this.workers = workers;
    }

    public <R, C extends Call<R>> void serve(Class<C> type, Access access, Handler<C, R> handler) {
        serveAsync(type, access, completed(handler));
    }

    public <R, C extends Call<R>> void serveAsync(
            Class<C> type, Access access, Handler<C, CompletableFuture<R>> handler) {
        add(new Route<>(type, access, false, handler));
    }

    /** For a call that the driver answers: any other broker passes it on. */
    public <R, C extends Call<R>> void serveOnDriver(Class<C> type, Access access, Handler<C, R> handler) {
        serveOnDriverAsync(type, access, completed(handler));
    }

    public <R, C extends Call<R>> void serveOnDriverAsync(
            Class<C> type, Access access, Handler<C, CompletableFuture<R>> handler) {
        add(new Route<>(type, access, true, handler));
    }

    private static <C, R> Handler<C, CompletableFuture<R>> completed(Handler<C, R> handler) {
        return (call, caller) -> CompletableFuture.completedFuture(handler.handle(call, caller));
    }

    private void add(Route<?, ?> route) {
        if (routes.putIfAbsent(route.type().getSimpleName(), route) != null) {
            throw new IllegalStateException(
                    "Two calls are named " + route.type().getSimpleName());
        }
    }

    public List<Class<?>> served() {
        return routes.values().stream().<Class<?>>map(Route::type).toList();
    }

    /** @param forward passes a call to the driver; empty if this broker is the driver */
    public void forwardWith(Function<Envelope, Optional<CompletableFuture<Reply>>> forward) {
        toDriver = forward;
    }

    /** @param refuser throws for a call that must not be served */
    public void guardWith(Consumer<Envelope> refuser) {
        guard = refuser;
    }

    /** @param listeners by name, those on which nobody may act as a node */
    public void following(Predicate<String> listeners) {
        following = listeners;
    }

    /** Answers a Kafka request if it carries a call, and returns whether it did. */
    public boolean intercept(Request request, RequestChannel channel, AuthHelper auth) {
        byte[] payload = request.header().apiKey() == ApiKeys.DESCRIBE_CLUSTER
                ? Carrier.payload(request.body().data())
                : null;
        if (payload == null) {
            return false;
        }
        CompletableFuture<Reply> reply;
        try {
            Envelope envelope = Packet.read(payload, Envelope.class);
            reply = dispatch(envelope, authorize(envelope, request, auth));
        } catch (RuntimeException e) {
            reply = CompletableFuture.completedFuture(Reply.failed(e));
        }
        reply.thenAccept(answer -> channel.sendResponse(request, Carrier.response(answer)));
        return true;
    }

    private Caller authorize(Envelope envelope, Request request, AuthHelper auth) {
        String principal = request.context().principal().toString();
        Access access = envelope.onBehalfOf() == null ? route(envelope.type()).access() : Access.NODE;
        String listener = request.context().listenerName();
        if (access == Access.NODE && following.test(listener)) {
            throw new Refusal(
                    "Listener " + listener
                            + " follows a link, and the other cluster reaches it there; use separate listeners for applications and for the link.");
        }
        if (!auth.authorize(request.context(), access.operation, ResourceType.CLUSTER, Resource.CLUSTER_NAME)) {
            throw new Refusal(
                    ErrorCode.NOT_AUTHORIZED,
                    principal + " may not do this; grant it " + access.operation + " on the cluster.");
        }
        return new Caller(Objects.requireNonNullElse(envelope.onBehalfOf(), principal), request.context());
    }

    /** Runs a call that is authorized. The future never fails, and ends within the call's timeout. */
    public CompletableFuture<Reply> dispatch(Envelope envelope, Caller caller) {
        CompletableFuture<Reply> reply = new CompletableFuture<>();
        try {
            workers.execute(() -> runInShare(envelope, caller)
                    .whenComplete((answer, failure) ->
                            reply.complete(failure == null ? answer : Reply.failed(logged(envelope.type(), failure)))));
        } catch (RejectedExecutionException e) {
            reply.complete(Reply.failed(new NoAnswer("the node is too busy or is stopping")));
        }
        return reply.completeOnTimeout(
                new Reply(null, envelope.type() + " did not finish in time", false),
                envelope.timeoutMs(),
                TimeUnit.MILLISECONDS);
    }

    /** Runs this node's own call here, without the encoding that takes longer than most work on every partition. */
    @SuppressWarnings("unchecked")
    public <R> CompletableFuture<R> runOwn(Call<R> call, Caller caller) {
        String type = call.getClass().getSimpleName();
        CompletableFuture<R> answer = new CompletableFuture<>();
        workers.execute(() -> {
            try {
                route(type).run(call, caller).whenComplete((value, failure) -> {
                    if (failure == null) {
                        answer.complete((R) value);
                    } else {
                        answer.completeExceptionally(logged(type, failure));
                    }
                });
            } catch (Exception | LinkageError e) {
                answer.completeExceptionally(logged(type, e));
            }
        });
        return answer;
    }

    private CompletableFuture<Reply> run(Envelope envelope, Caller caller) {
        try {
            if (envelope.clusterId() != null && !envelope.clusterId().equals(clusterId)) {
                String error = "Cluster " + clusterId + " answers at the address of cluster " + envelope.clusterId()
                        + "; correct the address with 'link alter', or if it replaces a lost region, run 'link "
                        + "replace-standby' on the writer.";
                return CompletableFuture.completedFuture(new Reply(null, error, true, true));
            }
            guard.accept(envelope);
            Route<?, ?> route = route(envelope.type());
            // One hop only: two brokers may each take the other for the driver.
            if (route.onDriver() && envelope.onBehalfOf() == null) {
                var passed = toDriver.apply(new Envelope(
                        envelope.type(),
                        envelope.body(),
                        envelope.timeoutMs(),
                        clusterId,
                        caller.principal(),
                        envelope.tenures()));
                if (passed.isPresent()) {
                    return passed.get();
                }
            }
            return route.run(Packet.read(envelope.body(), route.type()), caller).thenApply(Reply::of);
        } catch (Exception | LinkageError e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    /** Workers also renew leases, so those who may only look get a share of them, until their calls have really ended. */
    private CompletableFuture<Reply> runInShare(Envelope envelope, Caller caller) {
        Route<?, ?> route = routes.get(String.valueOf(envelope.type()));
        if (route == null || route.access() != Access.READ || caller.context() == null) {
            return run(envelope, caller);
        }
        CompletableFuture<Reply> reply = looking.merge(caller.principal(), 1, Integer::sum) > LOOKS_A_PRINCIPAL
                ? CompletableFuture.failedFuture(new NoAnswer(caller.principal() + " has too many calls under way"))
                : run(envelope, caller);
        return reply.whenComplete((answer, failure) ->
                looking.computeIfPresent(caller.principal(), (principal, count) -> count == 1 ? null : count - 1));
    }

    private Route<?, ?> route(String type) {
        Route<?, ?> route = routes.get(String.valueOf(type));
        if (route == null) {
            throw Unsupported.by("node", type, "give the address of a broker, or upgrade Twinlog on it");
        }
        return route;
    }

    private static Throwable logged(String type, Throwable failure) {
        Throwable cause = Futures.cause(failure);
        if (!(cause instanceof Refusal
                || cause instanceof NoAnswer
                || cause instanceof TimeoutException
                || cause instanceof InterruptedException
                || cause instanceof org.apache.kafka.common.errors.ApiException)) {
            LOG.error("The call {} failed", type, cause);
        }
        return cause;
    }
}
