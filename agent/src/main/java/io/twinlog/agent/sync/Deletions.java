package io.twinlog.agent.sync;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Leases;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.core.Futures;
import io.twinlog.core.call.ProtocolVersion;
import io.twinlog.core.link.Link;
import io.twinlog.core.sync.DeletionSteps;
import io.twinlog.core.sync.Leaving;
import io.twinlog.core.sync.Names;
import io.twinlog.core.sync.TopicSpec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.DeleteTopicsResponseData.DeletableTopicResult;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.DeleteTopicsRequest;
import org.apache.kafka.common.requests.DeleteTopicsResponse;
import org.apache.kafka.common.resource.Resource;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.image.TopicImage;
import org.apache.kafka.image.TopicsImage;
import org.apache.kafka.network.Request;
import org.apache.kafka.server.AuthHelper;
import org.apache.kafka.server.config.ServerConfigs;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stands in for {@link DeletionDriver} while a node of this cluster runs release 0.5.0, whose controller deletes at once. It
 * holds a client's request until the topics have left at a recovery point, or else sets the writer's own copy aside.
 */
final class Deletions {
    private static final Logger LOG = LoggerFactory.getLogger(Deletions.class);

    private static final Duration LEAST_PATIENCE = Duration.ofSeconds(2);

    private final Broker broker;
    private final LocalMetadata metadata;
    private final LeavingCalls calls;
    private final DeletedCopies copies;
    private final EarlyDeletions early;
    /** Weak, since Kafka closes the connection without an answer if it cannot forward a request. */
    private final Map<Request, List<Left>> forwarded = Collections.synchronizedMap(new WeakHashMap<>());

    /** @param setAside gone from the link already, so Kafka will not find them */
    private record Left(Leaving.Pair pair, List<TopicSpec> setAside) {}

    Deletions(Broker broker, LocalMetadata metadata, LeavingCalls calls, DeletedCopies copies, EarlyDeletions early) {
        this.broker = broker;
        this.metadata = metadata;
        this.calls = calls;
        this.copies = copies;
        this.early = early;
    }

    void register() {
        broker.requests().before(ApiKeys.DELETE_TOPICS, this::intercept);
        broker.requests().hold(ApiKeys.DELETE_TOPICS, this::answered);
    }

    private boolean intercept(Request request) {
        Map<Link, List<TopicSpec>> byLink = linked(request);
        if (byLink.isEmpty()) {
            return false;
        }
        broker.requests().suspend(request, broker.threads().workers(), () -> leave(request, byLink));
        return true;
    }

    /** Kafka has yet to authorize the request, and nobody may stop a topic who could not delete it. */
    private Map<Link, List<TopicSpec>> linked(Request request) {
        LinkView view = broker.view();
        if (view.protocol() != ProtocolVersion.FIFTH
                || !broker.server().config().getBoolean(ServerConfigs.DELETE_TOPIC_ENABLE_CONFIG)) {
            return Map.of();
        }
        TopicsImage topics = view.image().topics();
        List<String> names = request.body(DeleteTopicsRequest.class).topics().stream()
                .map(topic -> topic.name() == null ? topics.getTopic(topic.topicId()) : topics.getTopic(topic.name()))
                .filter(Objects::nonNull)
                .map(TopicImage::name)
                .distinct()
                .toList();
        Map<Link, List<TopicSpec>> byLink = new HashMap<>();
        for (String name : allowed(request, names)) {
            Link link = view.linkOfTopic(name);
            if (link != null && link.phase().takesWrites()) {
                byLink.computeIfAbsent(link, first -> new ArrayList<>())
                        .add(LocalMetadata.describe(view.image(), topics.getTopic(name)));
            }
        }
        return byLink;
    }

    private Set<String> allowed(Request request, List<String> names) {
        AuthHelper auth = broker.requests().apis().authHelper();
        return !quietly(auth, request, ResourceType.CLUSTER, List.of(Resource.CLUSTER_NAME))
                        .isEmpty()
                ? Set.copyOf(names)
                : quietly(auth, request, ResourceType.TOPIC, names);
    }

    private static Set<String> quietly(AuthHelper auth, Request request, ResourceType type, List<String> names) {
        return auth.filterByAuthorized(
                request.context(), AclOperation.DELETE, type, names, false, false, Function.identity());
    }

    private void leave(Request request, Map<Link, List<TopicSpec>> byLink) {
        int askedMs = request.body(DeleteTopicsRequest.class).data().timeoutMs();
        long patienceMs = askedMs <= 0 ? Long.MAX_VALUE : Math.max(LEAST_PATIENCE.toMillis(), askedMs * 2L / 3);
        Duration patience = Duration.ofMillis(Math.min(patienceMs, DeletionSteps.PATIENCE.toMillis()));
        List<Left> left = new ArrayList<>();
        forwarded.put(request, left);
        List<CompletableFuture<Void>> each = new ArrayList<>();
        byLink.forEach((link, topics) -> {
            Left one = new Left(
                    calls.pair(link, topics.stream().map(TopicSpec::id).collect(Collectors.toSet())),
                    new ArrayList<>());
            left.add(one);
            each.add(CompletableFuture.runAsync(
                    () -> leave(link.name(), topics, one, patience),
                    broker.threads().workers()));
        });
        Futures.await(CompletableFuture.allOf(each.toArray(CompletableFuture[]::new)));
    }

    private void leave(String name, List<TopicSpec> topics, Left left, Duration patience) {
        Leaving.Outcome outcome = Leaving.run(left.pair(), TopicSpec.partitionsOf(topics), patience);
        Link link = broker.view().link(name);
        if (outcome.covered() || link == null) {
            return;
        }
        if (!link.phase().takesWrites() || !broker.service(Leases.class).holds(link)) {
            // The controller may have another broker's lease, and would delete the only whole copy.
            throw Errors.NOT_CONTROLLER.exception("This broker has no lease for link " + name + "; try again.");
        }
        List<TopicSpec> present = topics.stream()
                .filter(topic -> metadata.topic(topic.id()).isPresent())
                .toList();
        try {
            early.note(link, present);
            left.setAside().addAll(copies.keepOwn(link, present, outcome.ends().marks()));
        } catch (RuntimeException e) {
            String names = Names.some(present.stream().map(TopicSpec::name).toList());
            LOG.warn("Did not delete topics that the standby lacks: link={} topics={}", name, names, e);
            throw Errors.POLICY_VIOLATION.exception("The standby lacks part of " + names
                    + ", and this cluster cannot keep its own copy (" + Futures.message(e)
                    + "); try again, or free the space with kafka-delete-records.sh.");
        }
    }

    static boolean mayHaveDeleted(AbstractResponse response) {
        return !Collections.disjoint(response.errorCounts().keySet(), Set.of(Errors.NONE, Errors.REQUEST_TIMED_OUT));
    }

    /** If Kafka deleted none of the topics, they take writes again before the client hears so. */
    private CompletableFuture<?> answered(Request request, AbstractResponse response) {
        List<Left> all = forwarded.remove(request);
        if (all == null) {
            return CompletableFuture.completedFuture(response);
        }
        List<TopicSpec> setAside =
                all.stream().flatMap(left -> left.setAside().stream()).toList();
        for (DeletableTopicResult result :
                ((DeleteTopicsResponse) response).data().responses()) {
            if (setAside.stream()
                    .anyMatch(topic ->
                            topic.name().equals(result.name()) || topic.id().equals(LinkView.id(result.topicId())))) {
                result.setErrorCode(Errors.NONE.code()).setErrorMessage(null);
            }
        }
        // A broker may hear this before it hears of the deletion, so the holds of deleted topics are left to run out.
        return mayHaveDeleted(response)
                ? CompletableFuture.completedFuture(response)
                : CompletableFuture.runAsync(
                        () -> all.forEach(left -> left.pair().hold(Leaving.Stage.OPEN)),
                        broker.threads().workers());
    }
}
