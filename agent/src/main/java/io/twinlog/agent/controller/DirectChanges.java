package io.twinlog.agent.controller;

import io.twinlog.agent.broker.AgentFeature;
import io.twinlog.core.Futures;
import io.twinlog.core.call.Done;
import io.twinlog.core.link.Link;
import java.util.Collections;
import java.util.EnumSet;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import kafka.network.RequestChannel;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.IncrementalAlterConfigsRequest;
import org.apache.kafka.image.MetadataImage;
import org.apache.kafka.network.Request;

/**
 * Holds the answer to a change that was sent straight to the controller, until a broker says that every synchronous link's
 * standby has it. No broker sees such an answer, but each has all that reaches its metadata confirmed.
 */
final class DirectChanges {
    private static final long LIMIT_SECONDS = 60;

    /** Not the creation of topics, which brokers send this way for themselves, and admin clients cannot. */
    private static final Set<ApiKeys> CHANGES = EnumSet.of(
            ApiKeys.CREATE_PARTITIONS,
            ApiKeys.DELETE_TOPICS,
            ApiKeys.ALTER_CONFIGS,
            ApiKeys.INCREMENTAL_ALTER_CONFIGS,
            ApiKeys.CREATE_ACLS,
            ApiKeys.DELETE_ACLS,
            ApiKeys.ALTER_CLIENT_QUOTAS,
            ApiKeys.ALTER_USER_SCRAM_CREDENTIALS);

    private final MetadataLog log;
    private final Set<Request> unanswered = Collections.synchronizedSet(Collections.newSetFromMap(new WeakHashMap<>()));
    private final Set<Wait> waits = ConcurrentHashMap.newKeySet();
    private final DirectReads reads = new DirectReads();
    private volatile boolean linked;

    private record Wait(Link link, long offset, boolean deletion, CompletableFuture<Done> crossed) {
        boolean endsAt(ControllerCalls.TellCrossed word) {
            return word.link().equals(link.spec().id())
                    && word.generation() == link.generation()
                    && word.offset() >= offset
                    && !(deletion && word.deleting());
        }
    }

    DirectChanges(MetadataLog log) {
        this.log = log;
    }

    void see(MetadataImage image) {
        reads.see(image);
        linked = image.features().finalizedVersions().getOrDefault(AgentFeature.NAME, (short) 0) > 0;
    }

    void arrived(Request request) {
        if (linked && !request.isForwarded() && mayWait(request.header().apiKey()) && !isOfOneNode(request)) {
            unanswered.add(request);
        }
    }

    private static boolean mayWait(ApiKeys api) {
        return CHANGES.contains(api) || DirectReads.includes(api);
    }

    /** Such settings do not cross, and any controller may be asked for its loggers. */
    private static boolean isOfOneNode(Request request) {
        return request.body() instanceof IncrementalAlterConfigsRequest change
                && change.data().resources().stream()
                        .allMatch(each -> !each.resourceName().isEmpty()
                                && (each.resourceType() == ConfigResource.Type.BROKER.id()
                                        || each.resourceType() == ConfigResource.Type.BROKER_LOGGER.id()));
    }

    /** True if the response will be sent later, when it passes here again. */
    boolean defer(RequestChannel channel, Request request, AbstractResponse response) {
        if (!mayWait(request.header().apiKey())
                || !unanswered.remove(request)
                || !response.errorCounts().containsKey(Errors.NONE)) {
            return false;
        }
        CompletableFuture<?> wait =
                DirectReads.includes(request.header().apiKey()) ? reads.await(request) : awaitAll(request);
        wait.whenCompleteAsync((crossed, failure) -> channel.sendResponse(
                request,
                failure == null
                        ? response
                        : request.body()
                                .getErrorResponse(
                                        0,
                                        Errors.REQUEST_TIMED_OUT.exception(
                                                "A change is made, but no broker has said that the standby has it."))));
        return true;
    }

    private CompletableFuture<?> awaitAll(Request request) {
        boolean deletion = request.header().apiKey() == ApiKeys.DELETE_TOPICS;
        return log.write("DirectChange", batch -> log.links())
                .thenCompose(read -> Futures.all(read.answer().stream()
                        .filter(link ->
                                link.spec().synchronous() && link.state().inOffice())
                        .map(link -> await(new Wait(link, read.offset(), deletion, new CompletableFuture<>())))
                        .toList()));
    }

    private CompletableFuture<Done> await(Wait wait) {
        waits.add(wait);
        return wait.crossed()
                .orTimeout(LIMIT_SECONDS, TimeUnit.SECONDS)
                .whenComplete((done, failure) -> waits.remove(wait));
    }

    Done hear(ControllerCalls.TellCrossed word) {
        waits.stream()
                .filter(wait -> wait.endsAt(word))
                .forEach(wait -> wait.crossed().complete(Done.DONE));
        return Done.DONE;
    }
}
