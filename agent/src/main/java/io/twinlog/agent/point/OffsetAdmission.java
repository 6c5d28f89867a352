package io.twinlog.agent.point;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.broker.OffsetSource;
import io.twinlog.core.call.Address;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Shadow;
import io.twinlog.core.producers.Outcomes.Epoch;
import java.time.Duration;
import java.util.Collections;
import java.util.Set;
import java.util.WeakHashMap;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.TxnOffsetCommitRequest;
import org.apache.kafka.common.resource.ResourceType;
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
        if (view.links().stream()
                        .allMatch(
                                link -> link.spec().coversAll() && !link.spec().hasJoining())
                || admitted.contains(request)
                || !mayWrite(broker, request, commit.transactionalId())) {
            return false;
        }
        Set<OffsetSource> sources = OffsetSource.in(view, commit);
        Link owner = OffsetSource.link(view, sources);
        if (owner != null && owner.phase().mirrors()) {
            // The group's coordinator refuses them.
            return false;
        }
        int coordinator = view.leaderOf(
                Shadow.TRANSACTIONS.sourceTopic(),
                broker.server().transactionCoordinator().partitionFor(commit.transactionalId()));
        if (coordinator < 0) {
            throw Errors.COORDINATOR_LOAD_IN_PROGRESS.exception();
        }
        broker.network()
                .call(
                        new Address.Broker(coordinator),
                        new Admission.AdmitOffsets(
                                commit.transactionalId(),
                                Admission.owners(view, sources),
                                sources,
                                new Epoch(commit.producerId(), commit.producerEpoch())),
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
