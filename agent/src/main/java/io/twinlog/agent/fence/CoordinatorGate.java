package io.twinlog.agent.fence;

import io.twinlog.agent.broker.Requests;
import io.twinlog.agent.broker.Withdrawals;
import io.twinlog.agent.network.Pipelining;
import io.twinlog.core.Futures;
import io.twinlog.core.call.Loop;
import io.twinlog.core.link.Link;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.network.Request;

/**
 * Lets a coordinator tell a link's clients only what a failover would keep. Each answer is judged as it leaves, so it
 * makes no difference whether the coordinator wrote the record or loaded it. One that cannot leave in time is replaced by
 * an error that every client retries, and so is no more than a lost answer.
 */
final class CoordinatorGate {
    /** As long as Kafka's coordinators wait for their own replicas. */
    static final Duration LIMIT = Duration.ofSeconds(5);

    /** For whatever may hold up a group or transaction that is not the link's. */
    static final Duration BYSTANDERS_LIMIT = Duration.ofSeconds(1);

    /** A transaction's steps, which a degraded link has {@link DegradedSyncs synced}. A start that was lost would have its epoch issued again. */
    private static final Set<ApiKeys> STEPS = Set.of(
            ApiKeys.INIT_PRODUCER_ID,
            ApiKeys.ADD_PARTITIONS_TO_TXN,
            ApiKeys.ADD_OFFSETS_TO_TXN,
            ApiKeys.TXN_OFFSET_COMMIT,
            ApiKeys.END_TXN);

    private final Requests requests;
    private final Statements statements;
    private final CoordinatorLogs logs;
    private final Supplier<List<Link>> allLinks;
    private final Loop loop;

    CoordinatorGate(
            Requests requests, Statements statements, CoordinatorLogs logs, Supplier<List<Link>> allLinks, Loop loop) {
        this.requests = requests;
        this.statements = statements;
        this.logs = logs;
        this.allLinks = allLinks;
        this.loop = loop;
    }

    void register() {
        for (ApiKeys api : Statements.APIS) {
            requests.before(api, this::refuseInDoubt);
            requests.gate(api, this::pass);
        }
    }

    private boolean refuseInDoubt(Request request) {
        Statement expected = statements.expected(request);
        boolean refused = expected != null && isInDoubt(expected) && !statements.isAnothers(expected);
        if (refused) {
            requests.fail(request, Errors.COORDINATOR_LOAD_IN_PROGRESS.exception());
        }
        return refused;
    }

    CompletableFuture<AbstractResponse> pass(Request request, AbstractResponse response) {
        CompletableFuture<AbstractResponse> answer = CompletableFuture.completedFuture(response);
        for (Statement statement : statements.in(request, response)) {
            answer = answer.thenCombine(
                    stands(request, statement),
                    (sofar, stands) -> stands ? sofar : withdrawn(request, sofar, statement));
        }
        if (!answer.isDone() && request.header().apiKey() == ApiKeys.OFFSET_COMMIT) {
            // A member may commit at each poll, and its heartbeats must not queue behind that.
            Pipelining.readPast(requests.apis().requestChannel(), request);
        }
        return answer;
    }

    private static AbstractResponse withdrawn(Request request, AbstractResponse response, Statement statement) {
        Consumer<Errors> withdraw = statement.withdraw();
        if (withdraw == null) {
            return Withdrawals.answer(request);
        }
        withdraw.accept(Withdrawals.error(request.header().apiKey()));
        return response;
    }

    private CompletableFuture<Boolean> stands(Request request, Statement statement) {
        return stands(statement)
                .thenCompose(stands -> stands && STEPS.contains(request.header().apiKey())
                        ? logs.synced(
                                        Stream.concat(statement.links().stream(), statement.oneOf().stream())
                                                .toList(),
                                        statement.log(),
                                        statement.partition())
                                .thenApply(synced -> true)
                        : CompletableFuture.completedFuture(stands));
    }

    private CompletableFuture<Boolean> stands(Statement statement) {
        if (isInDoubt(statement)) {
            return CompletableFuture.completedFuture(false);
        }
        if (!statement.held()) {
            // This notes where the log ends, so that the later wait is not for later records.
            statement.links().forEach(link -> receipt(statement, link).cancel(false));
            return CompletableFuture.completedFuture(true);
        }
        List<CompletableFuture<Boolean>> waits = new ArrayList<>();
        for (Link link : statement.links()) {
            waits.add(crossed(statement, link, sharesItsAnswer(statement) ? BYSTANDERS_LIMIT : LIMIT));
        }
        if (!statement.oneOf().isEmpty()) {
            waits.add(crossedOnce(statement));
        }
        for (Link link : statement.possibleLinks()) {
            if (!statement.links().contains(link)) {
                waits.add(crossed(statement, link, BYSTANDERS_LIMIT).thenApply(either -> true));
            }
        }
        return waits.stream()
                .reduce((one, other) -> one.thenCombine(other, Boolean::logicalAnd))
                .orElseGet(() -> CompletableFuture.completedFuture(true));
    }

    /** A link that has degraded lets it go without a receipt, which counts only if all have, or if it has no standby to return to. */
    private CompletableFuture<Boolean> crossedOnce(Statement statement) {
        CompletableFuture<Boolean> once = new CompletableFuture<>();
        Futures.all(statement.oneOf().stream()
                        .filter(link -> !logs.isInDoubt(link, statement.log(), statement.partition()))
                        .map(link -> crossed(statement, link, LIMIT)
                                .thenApply(crossed -> crossed
                                        && (logs.awaitsReceipts(link)
                                                || !link.state().arming().bindsWriter()
                                                || statement.oneOf().stream().noneMatch(logs::awaitsReceipts))
                                        && once.complete(true)))
                        .toList())
                .thenRun(() -> once.complete(false));
        return once;
    }

    /** Brokers send one request at a time for all their transactions, so the next may be a bystander's too. */
    private boolean sharesItsAnswer(Statement statement) {
        return statement.withdraw() != null
                && allLinks.get().stream().noneMatch(link -> link.spec().coversAll());
    }

    private CompletableFuture<Void> receipt(Statement statement, Link link) {
        String id = statement.transactionalId();
        return id == null
                ? logs.crossed(link, statement.log(), statement.partition())
                : logs.entryCrossed(link, statement.partition(), id);
    }

    private CompletableFuture<Boolean> crossed(Statement statement, Link link, Duration limit) {
        CompletableFuture<Void> receipt = receipt(statement, link);
        CompletableFuture<Boolean> crossed = receipt.handle((done, failure) -> failure == null);
        if (!crossed.isDone()) {
            // Only a wait that goes on shows that the log is late, so it outlasts the answer and the link's patience.
            Duration rest = LIMIT.plusMillis(Math.max(0, link.spec().failover().degradeAfterMs()));
            loop.schedule(limit, () -> {
                if (crossed.complete(false)) {
                    loop.schedule(rest, () -> receipt.cancel(false));
                }
            });
        }
        return crossed;
    }

    private boolean isInDoubt(Statement statement) {
        return statement.links().stream()
                .anyMatch(link -> logs.isInDoubt(link, statement.log(), statement.partition()));
    }
}
