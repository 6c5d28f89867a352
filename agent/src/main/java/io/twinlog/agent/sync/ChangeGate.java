package io.twinlog.agent.sync;

import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.broker.Requests;
import io.twinlog.agent.sync.Confirmations.Outcome;
import io.twinlog.core.Futures;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.PartitionId;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.AlterConfigsResponse;
import org.apache.kafka.common.requests.CreatePartitionsResponse;
import org.apache.kafka.common.requests.CreateTopicsResponse;
import org.apache.kafka.common.requests.DeleteRecordsResponse;
import org.apache.kafka.common.requests.DeleteTopicsResponse;
import org.apache.kafka.common.requests.IncrementalAlterConfigsResponse;
import org.apache.kafka.image.TopicImage;
import org.apache.kafka.network.Request;
import org.jspecify.annotations.Nullable;

/** On a synchronous link, answers a change of topics, settings, permissions or a log's start once the standby has it. */
final class ChangeGate {
    private static final List<ApiKeys> METADATA = List.of(
            ApiKeys.CREATE_TOPICS,
            ApiKeys.CREATE_PARTITIONS,
            ApiKeys.ALTER_CONFIGS,
            ApiKeys.INCREMENTAL_ALTER_CONFIGS,
            ApiKeys.CREATE_ACLS,
            ApiKeys.DELETE_ACLS,
            ApiKeys.ALTER_CLIENT_QUOTAS,
            ApiKeys.ALTER_USER_SCRAM_CREDENTIALS);

    /** The others tell a client that repeats its request that the first one took effect. */
    private static final Set<Errors> DONE = EnumSet.of(
            Errors.NONE,
            Errors.TOPIC_ALREADY_EXISTS,
            Errors.INVALID_PARTITIONS,
            Errors.UNKNOWN_TOPIC_OR_PARTITION,
            Errors.UNKNOWN_TOPIC_ID,
            Errors.RESOURCE_NOT_FOUND);

    private final Supplier<LinkView> views;

    private final Confirmations confirmations;

    ChangeGate(Supplier<LinkView> views, Confirmations confirmations) {
        this.views = views;

        this.confirmations = confirmations;
    }

    void register(Requests requests, DeletionAnswers deletions) {
        requests.gate(
                ApiKeys.DELETE_TOPICS,
                (request, response) -> deletions
                        .await((DeleteTopicsResponse) response)
                        .thenCompose(gone -> changed(request, response)));
        METADATA.forEach(api -> requests.gate(api, this::changed));
        requests.gate(ApiKeys.DELETE_RECORDS, this::deleted);
    }

    private CompletableFuture<AbstractResponse> changed(Request request, AbstractResponse response) {
        Stream<@Nullable Link> links =
                Collections.disjoint(DONE, response.errorCounts().keySet())
                        ? Stream.empty()
                        : concerned(views.get(), response);
        return once(
                links.filter(this::holds)
                        .distinct()
                        .map(confirmations::metadata)
                        .toList(),
                response,
                Errors.NOT_CONTROLLER);
    }

    private static Stream<@Nullable Link> concerned(LinkView view, AbstractResponse response) {
        if (response instanceof CreateTopicsResponse created) {
            return created.data().topics().stream()
                    .filter(part -> isDone(part.errorCode()))
                    .map(topic -> view.linkOfTopic(topic.name()));
        } else if (response instanceof CreatePartitionsResponse grown) {
            return grown.data().results().stream()
                    .filter(part -> isDone(part.errorCode()))
                    .map(topic -> view.linkOfTopic(topic.name()));
        } else if (response instanceof DeleteTopicsResponse deleted
                && deleted.data().responses().stream().allMatch(topic -> Objects.nonNull(topic.name()))) {
            return deleted.data().responses().stream()
                    .filter(part -> isDone(part.errorCode()))
                    .map(topic -> view.linkOfTopic(topic.name()));
        } else if (response instanceof AlterConfigsResponse altered) {
            return altered.data().responses().stream()
                    .filter(part -> isDone(part.errorCode()))
                    .flatMap(of -> linksOf(view, of.resourceType(), of.resourceName()));
        } else if (response instanceof IncrementalAlterConfigsResponse altered) {
            return altered.data().responses().stream()
                    .filter(part -> isDone(part.errorCode()))
                    .flatMap(of -> linksOf(view, of.resourceType(), of.resourceName()));
        }
        // One permission can reach into any link. A deposed writer still takes revocations, which cross back.
        return written(view);
    }

    private static boolean isDone(short error) {
        return DONE.contains(Errors.forCode(error));
    }

    private static Stream<@Nullable Link> linksOf(LinkView view, byte type, String name) {
        return switch (ConfigResource.Type.forId(type)) {
            case TOPIC -> Stream.ofNullable(view.linkOfTopic(name));
            case GROUP -> Stream.ofNullable(view.linkOfGroup(name));
            // The cluster's defaults cross with each topic.
            case BROKER -> name.isEmpty() ? written(view) : Stream.empty();
            default -> Stream.empty();
        };
    }

    private static Stream<@Nullable Link> written(LinkView view) {
        return view.links().stream().filter(link -> link.state().inOffice()).map(link -> link);
    }

    private CompletableFuture<AbstractResponse> deleted(Request request, AbstractResponse response) {
        LinkView view = views.get();
        Map<Link, Map<PartitionId, Long>> starts = new HashMap<>();
        for (var topic : ((DeleteRecordsResponse) response).data().topics()) {
            Link link = view.linkOfTopic(topic.name());
            TopicImage known = view.image().topics().getTopic(topic.name());
            if (link == null || known == null || !holds(link)) {
                continue;
            }
            topic.partitions().stream()
                    .filter(log -> log.errorCode() == Errors.NONE.code())
                    .forEach(log -> starts.computeIfAbsent(link, first -> new HashMap<>())
                            .put(new PartitionId(LinkView.id(known.id()), log.partitionIndex()), log.lowWatermark()));
        }
        return once(
                starts.entrySet().stream()
                        .map(of -> confirmations.starts(of.getKey(), of.getValue()))
                        .toList(),
                response,
                Errors.NOT_LEADER_OR_FOLLOWER);
    }

    private boolean holds(@Nullable Link link) {
        return link != null && confirmations.areNeeded(link);
    }

    /** @param moved has the client ask again, and so reach the new writer */
    static CompletableFuture<AbstractResponse> once(
            List<CompletableFuture<Outcome>> waits, AbstractResponse response, Errors moved) {
        return Futures.all(waits).thenApply(outcomes -> {
            if (outcomes.contains(Outcome.DEPOSED)) {
                throw moved.exception();
            }
            if (outcomes.contains(Outcome.UNKNOWN)) {
                throw Errors.REQUEST_TIMED_OUT.exception(
                        "This cluster has made the change, but its standby has not, so a failover may undo it.");
            }
            return response;
        });
    }
}
