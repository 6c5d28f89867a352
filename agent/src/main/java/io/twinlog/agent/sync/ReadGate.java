package io.twinlog.agent.sync;

import io.twinlog.agent.broker.Clients;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.broker.Outline;
import io.twinlog.agent.broker.Requests;
import io.twinlog.agent.controller.AccessCodec;
import io.twinlog.agent.sync.Confirmations.Outcome;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkSpec;
import io.twinlog.core.sync.AccessEntry;
import io.twinlog.core.sync.AccessScope;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.DescribeConfigsRequest;
import org.apache.kafka.common.requests.DescribeTopicPartitionsRequest;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.image.MetadataImage;
import org.apache.kafka.image.TopicImage;
import org.apache.kafka.image.TopicsImage;
import org.apache.kafka.network.Request;

/**
 * On a synchronous link, shows no change of topics, settings or permissions that the standby lacks. A reconciler whose request
 * timed out would take the sight for success. A read of anything unchanged does not wait.
 */
final class ReadGate {
    /** Clients find their leaders, and the other cluster, by Metadata. After this it is answered without what has changed. */
    private static final long METADATA_PATIENCE_MS = 1000;

    private static final List<ApiKeys> READS = List.of(
            ApiKeys.METADATA,
            ApiKeys.DESCRIBE_TOPIC_PARTITIONS,
            ApiKeys.DESCRIBE_CONFIGS,
            ApiKeys.LIST_CONFIG_RESOURCES,
            ApiKeys.DESCRIBE_LOG_DIRS,
            ApiKeys.LIST_PARTITION_REASSIGNMENTS,
            ApiKeys.DESCRIBE_ACLS,
            ApiKeys.DESCRIBE_CLIENT_QUOTAS,
            ApiKeys.DESCRIBE_USER_SCRAM_CREDENTIALS);

    private final Supplier<LinkView> views;
    private final UncrossedChanges changes;
    private final Requests requests;

    ReadGate(Supplier<LinkView> views, UncrossedChanges changes, Requests requests) {
        this.views = views;
        this.changes = changes;
        this.requests = requests;
    }

    void register() {
        READS.forEach(api -> requests.gate(api, this::read));
    }

    private CompletableFuture<AbstractResponse> read(Request request, AbstractResponse response) {
        LinkView view = views.get();
        List<CompletableFuture<Outcome>> waits = new ArrayList<>();
        for (Link link : view.links()) {
            MetadataImage crossed = changes.crossed(link);
            if (crossed != null
                    && crossed != view.image()
                    && !Clients.isTwinlog(request.context())
                    && differs(request, link, crossed, view)) {
                CompletableFuture<Outcome> wait = changes.crossing(link, view);
                waits.add(
                        response instanceof MetadataResponse metadata
                                ? orAsBefore(
                                        wait,
                                        () -> showAsBefore(request, metadata.data(), link.spec(), crossed.topics()))
                                : wait);
            }
        }
        return ChangeGate.once(waits, response, Errors.REQUEST_TIMED_OUT);
    }

    private static CompletableFuture<Outcome> orAsBefore(CompletableFuture<Outcome> wait, Runnable showAsBefore) {
        return wait.copy()
                .completeOnTimeout(Outcome.UNKNOWN, METADATA_PATIENCE_MS, TimeUnit.MILLISECONDS)
                .thenApply(outcome -> {
                    if (outcome != Outcome.STANDS) {
                        showAsBefore.run();
                    }
                    return Outcome.STANDS;
                });
    }

    /** Kafka shares the parts of an image that have not changed. */
    private static boolean differs(Request request, Link watched, MetadataImage crossed, LinkView view) {
        LinkSpec link = watched.spec();
        MetadataImage now = view.image();
        return switch (request.header().apiKey()) {
            case DESCRIBE_ACLS ->
                crossed.acls() != now.acls() && mayBeIts(AccessEntry.Kind.ACL, watched, crossed, view);
            case DESCRIBE_CLIENT_QUOTAS ->
                crossed.clientQuotas() != now.clientQuotas()
                        && mayBeIts(AccessEntry.Kind.QUOTA, watched, crossed, view);
            case DESCRIBE_USER_SCRAM_CREDENTIALS ->
                crossed.scram() != now.scram() && mayBeIts(AccessEntry.Kind.SCRAM, watched, crossed, view);
            case DESCRIBE_CONFIGS ->
                request.body(DescribeConfigsRequest.class).data().resources().stream()
                        .map(asked -> new ConfigResource(
                                ConfigResource.Type.forId(asked.resourceType()), asked.resourceName()))
                        .filter(asked -> Outline.covers(link, asked))
                        .anyMatch(asked -> UncrossedChanges.settingsDiffer(asked, crossed, now)
                                || isReshaped(asked.name(), crossed, now));
            default ->
                namedTopics(request)
                        .orElseGet(() -> Stream.of(crossed, now)
                                .flatMap(image -> image.topics().topicsByName().keySet().stream()))
                        .anyMatch(topic -> isReshaped(topic, crossed, now) && link.coversTopic(topic));
        };
    }

    /** Nothing ends a deposed link's wait but its rejoin, so it must not hide what another link carries across. */
    private static boolean mayBeIts(AccessEntry.Kind kind, Link link, MetadataImage crossed, LinkView view) {
        if (link.state().inOffice()) {
            return true;
        }
        Set<AccessEntry> was = Set.copyOf(AccessCodec.entries(crossed));
        Set<AccessEntry> is = Set.copyOf(AccessCodec.entries(view.image()));
        Function<Link, AccessScope> scope = each -> new AccessScope(each.spec(), view.links(), Set.of());
        return Stream.concat(was.stream(), is.stream())
                .filter(entry -> entry.kind() == kind && was.contains(entry) != is.contains(entry))
                .filter(scope.apply(link)::concerns)
                .anyMatch(entry -> view.links().stream()
                        .noneMatch(other ->
                                other.state().inOffice() && scope.apply(other).covers(entry)));
    }

    /** Empty if it asks for all, or by ID. */
    private static Optional<Stream<String>> namedTopics(Request request) {
        if (request.body() instanceof MetadataRequest asked
                && !asked.isAllTopics()
                && asked.topics().stream().noneMatch(name -> name == null || name.isEmpty())) {
            return Optional.of(asked.topics().stream());
        }
        return request.body() instanceof DescribeTopicPartitionsRequest asked
                        && !asked.data().topics().isEmpty()
                ? Optional.of(asked.data().topics().stream().map(topic -> topic.name()))
                : Optional.empty();
    }

    private static boolean isReshaped(String topic, MetadataImage crossed, MetadataImage now) {
        TopicImage was = crossed.topics().getTopic(topic);
        TopicImage is = now.topics().getTopic(topic);
        return was == null || is == null
                ? was != is
                : !was.id().equals(is.id())
                        || was.partitions().size() != is.partitions().size();
    }

    /** New partitions are left out. A topic that has come or gone has no leader, and is listed only if it was there before. */
    private synchronized void showAsBefore(
            Request request, MetadataResponseData answer, LinkSpec link, TopicsImage crossed) {
        boolean lists = request.body(MetadataRequest.class).isAllTopics();
        for (MetadataResponseTopic topic : List.copyOf(answer.topics())) {
            TopicImage was = topic.name() == null ? crossed.getTopic(topic.topicId()) : crossed.getTopic(topic.name());
            String name = was == null ? topic.name() : was.name();
            boolean present = topic.errorCode() == Errors.NONE.code();
            if (name == null
                    || !link.coversTopic(name)
                    || topic.errorCode() == Errors.TOPIC_AUTHORIZATION_FAILED.code()) {
                continue;
            }
            if (present && was != null && was.id().equals(topic.topicId())) {
                topic.setPartitions(topic.partitions().stream()
                        .filter(partition -> was.partitions().containsKey(partition.partitionIndex()))
                        .collect(Collectors.toCollection(ArrayList::new)));
            } else if (was == null && lists) {
                answer.topics().remove(topic);
            } else if (present || was != null) {
                topic.setErrorCode(Errors.LEADER_NOT_AVAILABLE.code()).setPartitions(new ArrayList<>());
            }
        }
        if (lists) {
            List<String> gone = crossed.topicsByName().keySet().stream()
                    .filter(name -> answer.topics().find(name) == null && link.coversTopic(name))
                    .toList();
            requests.apis()
                    .authHelper()
                    .filterByAuthorized(
                            request.context(),
                            AclOperation.DESCRIBE,
                            ResourceType.TOPIC,
                            gone,
                            false,
                            false,
                            Function.identity())
                    .forEach(name -> answer.topics()
                            .add(new MetadataResponseTopic()
                                    .setName(name)
                                    .setErrorCode(Errors.LEADER_NOT_AVAILABLE.code())));
        }
    }
}
