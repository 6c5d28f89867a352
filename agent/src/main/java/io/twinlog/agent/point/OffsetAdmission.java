package io.twinlog.agent.point;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.core.call.Address;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkSpec;
import io.twinlog.core.link.NameFilter;
import io.twinlog.core.link.Shadow;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.Set;
import java.util.WeakHashMap;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.TxnOffsetCommitRequest;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.image.TopicImage;
import org.apache.kafka.network.Request;

/** Asks a transaction's coordinator before offsets join it. Where one link covers everything, there is no need. */
final class OffsetAdmission {
    private static final Duration CALL_LIMIT = Duration.ofSeconds(2);

    private final Broker broker;
    private final Set<Request> admitted = Collections.newSetFromMap(Collections.synchronizedMap(new WeakHashMap<>()));

    OffsetAdmission(Broker broker) {
        this.broker = broker;
    }

    void install() {
        broker.requests().before(ApiKeys.TXN_OFFSET_COMMIT, this::intercept);
    }

    private boolean intercept(Request request) {
        LinkView view = broker.view();
        TxnOffsetCommitRequestData commit =
                request.body(TxnOffsetCommitRequest.class).data();
        if (view.links().isEmpty()
                || view.links().stream().anyMatch(link -> coversAll(view, link.spec(), commit.groupId()))) {
            return false;
        }
        int coordinator = view.leaderOf(
                Shadow.TRANSACTIONS.sourceTopic(),
                broker.server().transactionCoordinator().partitionFor(commit.transactionalId()));
        if (coordinator < 0 || admitted.contains(request) || !mayWrite(broker, request, commit.transactionalId())) {
            return false;
        }
        Set<OffsetSource> sources = sources(view, commit);
        broker.network()
                .call(
                        new Address.Broker(coordinator),
                        new Admission.AdmitOffsets(
                                commit.transactionalId(), OffsetSource.owners(view, sources), sources),
                        CALL_LIMIT)
                .whenCompleteAsync(
                        (answer, failure) -> {
                            if (failure == null && answer.allowed()) {
                                admitted.add(request);
                                broker.requests().resume(request);
                            } else {
                                broker.requests()
                                        .fail(
                                                request,
                                                (failure == null
                                                                ? Errors.POLICY_VIOLATION
                                                                : Errors.COORDINATOR_LOAD_IN_PROGRESS)
                                                        .exception());
                            }
                        },
                        broker.threads().workers());
        return true;
    }

    private static boolean coversAll(LinkView view, LinkSpec link, String group) {
        return link.topics().equals(NameFilter.ALL) && !link.hasJoining() && view.hasGroup(link, group);
    }

    private static Set<OffsetSource> sources(LinkView view, TxnOffsetCommitRequestData commit) {
        Set<OffsetSource> sources = new HashSet<>();
        for (TxnOffsetCommitRequestData.TxnOffsetCommitRequestTopic topic : commit.topics()) {
            TopicImage byId = topic.name().isEmpty() ? view.image().topics().getTopic(topic.topicId()) : null;
            sources.add(new OffsetSource(commit.groupId(), byId == null ? topic.name() : byId.name()));
        }
        return sources;
    }

    /** An offset crosses over only if one link covers both its topic and its group. */
    static String owner(LinkView view, String group, String topic) {
        Link link = view.linkOfTopic(topic);
        return Admission.owner(link != null && view.hasGroup(link.spec(), group) ? link : null, topic);
    }

    /** Kafka refuses a request that may not, so it must leave no trace at the coordinator. */
    static boolean mayWrite(Broker broker, Request request, String transactionalId) {
        return broker.requests()
                .apis()
                .authHelper()
                .authorize(
                        request.context(),
                        AclOperation.WRITE,
                        ResourceType.TRANSACTIONAL_ID,
                        transactionalId,
                        false,
                        false,
                        1);
    }
}
