package io.twinlog.agent.follow;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.fence.Name;
import io.twinlog.core.link.Duty;
import io.twinlog.core.link.EpochBands;
import io.twinlog.core.link.Followed;
import io.twinlog.core.link.Link;
import io.twinlog.core.producers.Recent;
import io.twinlog.core.producers.Route;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.FindCoordinatorResponseData.Coordinator;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FindCoordinatorRequest;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.network.Request;
import org.jspecify.annotations.Nullable;

/**
 * Tells the clients of a listener of several links where each name is served. Kafka answers for this cluster, and the names
 * of the links that it does not serve are then given the other cluster's leaders and coordinators, or none.
 */
final class SharedDirections {
    private static final int MAX_CONNECTIONS = 100_000;
    private static final long SAME_VISIT_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final Broker broker;
    private final Directions directions;
    private final Dismissals dismissals;

    /** The connections that asked for what only the other cluster can tell, and have carried no work since. */
    private final Recent<String, Long> unansweredNanos = new Recent<>(MAX_CONNECTIONS);

    private volatile long lastUnansweredNanos = System.nanoTime() - SAME_VISIT_NANOS;

    SharedDirections(Broker broker, Directions directions, Dismissals dismissals) {
        this.broker = broker;
        this.directions = directions;
        this.dismissals = dismissals;
    }

    /** The same from both clusters, since a client hears both at once. */
    String clusterId(Followed followed) {
        String peer = followed.home().spec().peerClusterId();
        return peer.compareTo(broker.clusterId()) < 0 ? peer : broker.clusterId();
    }

    void works(Request request) {
        if (System.nanoTime() - lastUnansweredNanos < SAME_VISIT_NANOS) {
            unansweredNanos.remove(request.context().connectionId);
        }
    }

    private void leftUnanswered(Request request) {
        lastUnansweredNanos = System.nanoTime();
        unansweredNanos.put(request.context().connectionId, lastUnansweredNanos);
    }

    /** Before Kafka answers. Clients prefer a broker that they are connected to, so one that asks in vain twice is hung up on. */
    boolean sendsOn(Request request, Routes routes) {
        Long asked = unansweredNanos.remove(request.context().connectionId);
        if (asked != null && System.nanoTime() - asked < SAME_VISIT_NANOS) {
            dismissals.hangUp(request);
            return true;
        }
        if (request.body() instanceof MetadataRequest metadata && metadata.allowAutoTopicCreation()) {
            LinkView view = broker.view();
            boolean onlyElsewhere = Name.in(request, view)
                    .filter(name -> view.image().topics().getTopic(name.name()) == null)
                    .map(name -> routes.serves(name.link(view, routes.followed)))
                    .collect(Collectors.toSet())
                    .equals(Set.of(false));
            if (onlyElsewhere) {
                metadata.data().setAllowAutoTopicCreation(false);
                leftUnanswered(request);
            }
        }
        return false;
    }

    void merge(Request request, MetadataResponse response, Routes routes) {
        boolean unsure = false;
        for (Link link : routes.unserved()) {
            unsure |= mergeTopics(request, response.data(), link, routes);
        }
        if (unsure) {
            leftUnanswered(request);
        }
        String listener = Directions.listener(request);
        List<Node> theirs = routes.peerBrokers(listener);
        List<Node> own = broker.requests().apis().metadataCache().getAliveBrokerNodes(request.context().listenerName);
        boolean allThere = routes.all(Route::leadsToPeer) && !theirs.isEmpty();
        if (allThere) {
            response.data().brokers().clear();
        }
        theirs.forEach(node -> BrokerLists.add(response, node.id(), node));
        if (allThere && unansweredNanos.get(request.context().connectionId) == null) {
            String peer = routes.lead().spec().peerClusterId();
            BrokerLists.addSpares(
                    request, response, new BrokerLists.Others(own, true, broker.clusterId(), peer), dismissals);
        }
        // Nothing shows which link an admin client will change. It asks again after each refusal.
        ThreadLocalRandom random = ThreadLocalRandom.current();
        if (!theirs.isEmpty()
                && routes.any(Route::leadsToPeer)
                && (!routes.any(Route::servesReads) || random.nextBoolean())) {
            response.data()
                    .setControllerId(theirs.get(random.nextInt(theirs.size())).id());
        }
    }

    /** Returns whether the link's writer could tell the client more. */
    private boolean mergeTopics(Request request, MetadataResponseData answer, Link link, Routes routes) {
        Route route = routes.of(link);
        PeerLayout peer = routes.watch(link).peer();
        Predicate<MetadataResponseTopic> isIts = topic -> {
            String name = topic.name() == null ? peer.name(topic.topicId()) : topic.name();
            return name != null && link.spec().coversTopic(name);
        };
        Duty duty = Duty.of(link);
        answer.topics().stream().filter(isIts).forEach(topic -> hide(topic, duty, route));
        if (route.leadsToPeer() || isBehindCutLine(link, routes)) {
            List<MetadataResponseTopic> theirs =
                    directions.topics(request, request.body(MetadataRequest.class), peer).stream()
                            .filter(isIts)
                            .filter(topic -> route.leadsToPeer() || isOfWriter(topic, link))
                            .filter(topic -> !hasMovedUnseen(topic.name(), link, peer))
                            .toList();
            Set<String> known = theirs.stream().map(MetadataResponseTopic::name).collect(Collectors.toSet());
            answer.topics()
                    .removeIf(topic -> isIts.test(topic)
                            && (known.contains(topic.name())
                                    || (route.leadsToPeer() && !hasMovedUnseen(topic.name(), link, peer))));
            answer.topics().addAll(theirs);
        }
        List<MetadataResponseTopic> its = answer.topics().stream().filter(isIts).toList();
        return Directions.deferRefusals(link, its) || (!its.isEmpty() && isOutOfTouch(link, routes));
    }

    /** The standby gives a topic to its next link before the writer does. A group that heard it was unknown would rebalance. */
    private boolean hasMovedUnseen(@Nullable String topic, Link link, PeerLayout peer) {
        return link.state().moves() > 0
                && topic != null
                && peer.topic(topic) == null
                && broker.view().image().topics().getTopic(topic) != null;
    }

    private static boolean isOutOfTouch(Link link, Routes routes) {
        return routes.of(link) != Route.OPENING && !routes.watch(link).peerAnswers();
    }

    /** Or its writer is dead. Only this cluster can replace that one, so its last known leaders do no harm. */
    private static boolean isBehindCutLine(Link link, Routes routes) {
        return link.phase().mirrors() && isOutOfTouch(link, routes);
    }

    /** The other cluster may have been a standby when it was last heard. */
    private static boolean isOfWriter(MetadataResponseTopic topic, Link link) {
        return topic.errorCode() == Errors.NONE.code()
                && topic.partitions().stream()
                        .allMatch(partition -> EpochBands.bandOf(partition.leaderEpoch()) <= link.generation());
    }

    /**
     * The partitions stay, so that no group rebalances over them. They keep an epoch, so that a client which has heard of the
     * writer's leaders elsewhere takes this answer for the stale one.
     */
    private static void hide(MetadataResponseTopic topic, Duty duty, Route route) {
        if (topic.errorCode() == Errors.UNKNOWN_TOPIC_OR_PARTITION.code()) {
            topic.setErrorCode(Errors.LEADER_NOT_AVAILABLE.code());
        }
        for (var partition : topic.partitions()) {
            partition.setLeaderEpoch(Math.min(partition.leaderEpoch(), duty.highestShownEpoch()));
            if (route != Route.OPENING) {
                partition.setErrorCode(Errors.LEADER_NOT_AVAILABLE.code()).setLeaderId(MetadataResponse.NO_LEADER_ID);
            }
        }
    }

    void locate(Request request, FindCoordinatorResponseData answer, Routes routes) {
        var asked = request.body(FindCoordinatorRequest.class).data();
        if (request.header().apiVersion() >= FindCoordinatorRequest.MIN_BATCHED_VERSION) {
            answer.coordinators().forEach(each -> locate(request, asked.keyType(), each, routes));
            return;
        }
        Coordinator only = new Coordinator().setKey(asked.key()).setErrorCode(answer.errorCode());
        if (locate(request, asked.keyType(), only, routes)) {
            answer.setErrorCode(only.errorCode())
                    .setErrorMessage(null)
                    .setNodeId(only.nodeId())
                    .setHost(only.host())
                    .setPort(only.port());
        }
    }

    /** Returns whether it has changed Kafka's answer. This cluster's copy of the ACLs may be stale, so its refusal is not final. */
    private boolean locate(Request request, byte type, Coordinator answer, Routes routes) {
        Link link = Name.ofCoordinator(type, answer.key()).link(broker.view(), routes.followed);
        if (link == null || routes.serves(link)) {
            return false;
        }
        Errors kafkas = Errors.forCode(answer.errorCode());
        boolean refused =
                kafkas == Errors.GROUP_AUTHORIZATION_FAILED || kafkas == Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED;
        boolean known =
                routes.of(link).leadsToPeer() ? !refused : kafkas == Errors.NONE && isBehindCutLine(link, routes);
        String log = type == CoordinatorType.GROUP.id()
                ? Topic.GROUP_METADATA_TOPIC_NAME
                : Topic.TRANSACTION_STATE_TOPIC_NAME;
        PeerLayout peer = routes.watch(link).peer();
        Optional<Node> found = known && peer.topicNames().contains(log)
                ? peer.coordinator(Directions.listener(request), log, answer.key())
                : Optional.empty();
        if (refused || isOutOfTouch(link, routes)) {
            leftUnanswered(request);
        }
        Node node = found.orElse(Node.noNode());
        answer.setErrorCode((found.isPresent() ? Errors.NONE : Errors.COORDINATOR_NOT_AVAILABLE).code())
                .setErrorMessage(null)
                .setNodeId(node.id())
                .setHost(node.host())
                .setPort(node.port());
        return true;
    }
}
