package io.twinlog.agent.point;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.broker.OffsetSource;
import io.twinlog.agent.broker.TransactionOwners;
import io.twinlog.agent.call.Access;
import io.twinlog.core.Call;
import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.call.Address;
import io.twinlog.core.link.Shadow;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import kafka.cluster.Partition;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.DescribeProducersResponseData.ProducerState;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.EndTxnRequest;
import org.apache.kafka.network.Request;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.jspecify.annotations.Nullable;

/**
 * Judges a transaction at its commit, if {@link Admission} has not seen all of it: because it began before a link was
 * made or altered, or at another coordinator. Whose offsets it holds is then read from the offsets log.
 */
final class CommitAdmission {
    private static final Duration CALL_LIMIT = Duration.ofSeconds(2);
    private static final int FIRST_ABORTABLE_VERSION = 4;

    /** To a group coordinator: who owns the offsets that this producer's open transaction has committed? */
    record ListOffsetOwners(int log, long producerId) implements Call<OffsetOwners> {}

    record OffsetOwners(Set<String> owners, @Nullable Set<OffsetSource> sources) {
        static Set<OffsetSource> all(List<OffsetOwners> answers) {
            return answers.stream()
                    .flatMap(answer -> Stream.ofNullable(answer.sources))
                    .flatMap(Set::stream)
                    .collect(Collectors.toSet());
        }
    }

    private final Broker broker;
    private final Admission admission;
    private final Set<Request> admitted = Collections.newSetFromMap(Collections.synchronizedMap(new WeakHashMap<>()));

    CommitAdmission(Broker broker, Admission admission) {
        this.broker = broker;
        this.admission = admission;
    }

    void install() {
        broker.calls().serve(ListOffsetOwners.class, Access.NODE, (call, caller) -> list(call));
        broker.calls()
                .serve(
                        OffsetSource.ListShadowed.class,
                        Access.NODE,
                        (call, caller) -> new OffsetSource.Shadowed(
                                openOffsets(new TopicPartition(call.shadow(), call.log()), call.producerId())));
        broker.requests().before(ApiKeys.END_TXN, this::intercept);
    }

    private boolean intercept(Request request) {
        LinkView view = broker.view();
        EndTxnRequestData end = request.body(EndTxnRequest.class).data();
        if (!end.committed() || !TransactionOwners.areStored(view) || admitted.contains(request)) {
            return false;
        }
        List<TopicPartition> partitions =
                admission.unseen(end.transactionalId(), end.producerId(), end.producerEpoch());
        if (partitions.isEmpty() || !OffsetAdmission.mayWrite(broker, request, end.transactionalId())) {
            return false;
        }
        List<CompletableFuture<OffsetOwners>> asked = partitions.stream()
                .filter(Coordinator::isOffsets)
                .map(log -> broker.network()
                        .call(
                                new Address.Broker(view.leaderOf(Shadow.OFFSETS.sourceTopic(), log.partition())),
                                new ListOffsetOwners(log.partition(), end.producerId()),
                                CALL_LIMIT))
                .toList();
        Futures.all(asked)
                .thenApply(OffsetOwners::all)
                .whenCompleteAsync(
                        (sources, failure) -> {
                            if (failure != null) {
                                broker.requests().fail(request, Errors.COORDINATOR_LOAD_IN_PROGRESS.exception());
                            } else if (admission.admitUnseen(end.transactionalId(), partitions, sources)) {
                                admitted.add(request);
                                broker.requests().resume(request);
                            } else {
                                broker.requests().fail(request, refusal(request).exception());
                            }
                        },
                        broker.threads().workers());
        return true;
    }

    private static Errors refusal(Request request) {
        return request.header().apiVersion() >= FIRST_ABORTABLE_VERSION
                ? Errors.TRANSACTION_ABORTABLE
                : Errors.POLICY_VIOLATION;
    }

    private OffsetOwners list(ListOffsetOwners call) {
        Set<OffsetSource> sources =
                openOffsets(new TopicPartition(Shadow.OFFSETS.sourceTopic(), call.log()), call.producerId());
        return new OffsetOwners(Admission.owners(broker.view(), sources), sources);
    }

    private Set<OffsetSource> openOffsets(TopicPartition name, long producerId) {
        scala.Option<UnifiedLog> led =
                broker.server().replicaManager().onlinePartition(name).flatMap(Partition::leaderLogIfLocal);
        if (led.isEmpty()) {
            throw new NoAnswer("the leader of " + name + " is changing");
        }
        UnifiedLog log = led.get();
        long end = log.logEndOffset();
        long start = log.activeProducers().stream()
                .filter(producer -> producer.producerId() == producerId && producer.currentTxnStartOffset() >= 0)
                .mapToLong(ProducerState::currentTxnStartOffset)
                .findAny()
                .orElse(end);
        Set<OffsetSource> sources = new HashSet<>();
        Logs.find(log, start, end, batch -> {
            if (batch.producerId() == producerId) {
                OffsetRecords.forEach(batch, (key, value) -> sources.add(new OffsetSource(key.group(), key.topic())));
            }
            return false;
        });
        return sources;
    }
}
