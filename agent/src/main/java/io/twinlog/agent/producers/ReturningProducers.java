package io.twinlog.agent.producers;

import io.twinlog.core.link.Phase;
import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.fence.TransactionRequest;
import io.twinlog.core.link.Link;
import io.twinlog.core.producers.Interruption;
import io.twinlog.core.producers.Marking;
import io.twinlog.core.producers.Recent;
import io.twinlog.core.producers.Renewal;
import io.twinlog.core.producers.TransactionalId;
import io.twinlog.core.producers.TransactionalId.Standing;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.AddOffsetsToTxnRequestData;
import org.apache.kafka.common.message.AddOffsetsToTxnResponseData;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData;
import org.apache.kafka.common.message.AddPartitionsToTxnResponseData;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.EndTxnResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AddOffsetsToTxnResponse;
import org.apache.kafka.common.requests.AddPartitionsToTxnRequest;
import org.apache.kafka.common.requests.AddPartitionsToTxnResponse;
import org.apache.kafka.common.requests.EndTxnResponse;
import org.apache.kafka.common.requests.InitProducerIdResponse;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.coordinator.transaction.CoordinatorEpochAndTxnMetadata;
import org.apache.kafka.coordinator.transaction.TransactionMetadata;
import org.apache.kafka.coordinator.transaction.TransactionStateManagerConfig;
import org.apache.kafka.network.Request;
import org.apache.kafka.server.common.RequestLocal;
import org.jspecify.annotations.Nullable;
import scala.Option;
import scala.runtime.BoxedUnit;

/**
 * Answers transactional producers from before a flip. Kafka alone would fence them all, which ends the application; the
 * live one is told to abort instead, and gets a new producer ID with its abort.
 */
final class ReturningProducers {
    private static final int MAX_REMEMBERED = 100_000;
    private static final int DEFAULT_TIMEOUT_MS = 60_000;
    /** From this version of EndTxn on, the answer carries the producer's next ID and epoch. */
    private static final short END_GIVES_IDENTITY = 5;

    private static final short INIT_KNOWS_FENCED = 4;

    private final Broker broker;
    private final Handover handover;
    private final DoubtfulCommits doubtful;
    private final StoredRenewals stored;
    /** By transactional ID, until a new instance starts here. An entry tells of its renewal only until it is used. */
    private final Recent<String, Renewal> renewed = new Recent<>(MAX_REMEMBERED);

    private final Recent<Identity, Boolean> aborted = new Recent<>(MAX_REMEMBERED);

    /** How many renewals each producer has under way. Kafka shows the new ID before it reports it. */
    private final Map<Identity, Integer> renewing = new ConcurrentHashMap<>();

    private record Identity(String name, long producerId, short epoch) {
        static Identity of(TransactionRequest asked) {
            return new Identity(asked.id(), asked.producerId(), asked.producerEpoch());
        }
    }

    ReturningProducers(Broker broker, Handover handover) {
        this.broker = broker;
        this.handover = handover;
        doubtful = new DoubtfulCommits(broker);
        stored = new StoredRenewals(broker);
    }

    void register() {
        TransactionRequest.APIS.forEach(api -> broker.requests().before(api, this::intercept));
        new AbortableErrors(broker).register();
    }

    private boolean intercept(Request request) {
        TransactionRequest asked = TransactionRequest.of(request);
        if (asked == null) {
            return awaitsSettling(request) && fail(request, Errors.COORDINATOR_LOAD_IN_PROGRESS);
        }
        var state = Shard.coordinator(broker).transactionManager().getTransactionState(asked.id());
        if (state.isLeft()) {
            // Left to Kafka, the load could end first, and Kafka would fence a producer that is yet to be carried over.
            return !promoted().isEmpty()
                    && isAuthorized(request, asked)
                    && fail(request, state.swap().toOption().get());
        }
        Option<CoordinatorEpochAndTxnMetadata> found = state.toOption().get();
        Entry entry = found.isEmpty() ? null : Entry.of(found.get().transactionMetadata());
        if (entry != null && entry.bumped()) {
            EpochBumps.recall(found.get().transactionMetadata());
        }
        if (entry != null && entry.id().mark() == null) {
            return entry.id().producerId() != asked.producerId() && receiveAfterRenewal(request, asked, entry);
        }
        boolean newInstance = asked.producerId() < 0;
        boolean firstUse = newInstance && entry == null;
        if ((firstUse && promoted().stream().noneMatch(handover::mayHoldOpenTransactions))
                || !isAuthorized(request, asked)) {
            return false;
        }
        if (awaitsSettling(asked.id(), entry)) {
            return fail(request, Errors.COORDINATOR_LOAD_IN_PROGRESS);
        }
        if (newInstance && !firstUse && request.header().apiKey() == ApiKeys.INIT_PRODUCER_ID) {
            closeIfRetired(found.get().transactionMetadata());
        }
        return !newInstance && receive(request, asked, entry);
    }

    /** A partition's leader adds partitions on its producers' behalf, which would bring a retired entry back to life. */
    private boolean awaitsSettling(Request request) {
        return request.body().data() instanceof AddPartitionsToTxnRequestData add
                && add.transactions().stream().anyMatch(one -> mayBeRetired(one.transactionalId()));
    }

    private boolean mayBeRetired(String name) {
        var state = Shard.coordinator(broker).transactionManager().getTransactionState(name);
        if (state.isLeft()) {
            return state.swap().toOption().get() == Errors.COORDINATOR_LOAD_IN_PROGRESS
                    && !promoted().isEmpty();
        }
        Option<CoordinatorEpochAndTxnMetadata> found = state.toOption().get();
        if (found.isEmpty()) {
            return awaitsSettling(name, null);
        }
        TransactionMetadata kafkas = found.get().transactionMetadata();
        return Marking.decode(kafkas.txnStartTimestamp()) != null && awaitsSettling(name, Entry.of(kafkas));
    }

    private boolean awaitsSettling(String name, @Nullable Entry entry) {
        int partition = Shard.coordinator(broker).partitionFor(name);
        LinkView view = broker.view();
        return view.links().stream()
                .filter(link -> link.phase() == Phase.PROMOTING || Handover.wasPromoted(view, link))
                .filter(link -> entry == null || entry.isRetiredBy(link) || handover.mayHoldOpenTransactions(link))
                .anyMatch(link -> !handover.isSettled(link, partition));
    }

    private List<Link> promoted() {
        LinkView view = broker.view();
        return view.links().stream()
                .filter(link -> Handover.wasPromoted(view, link))
                .toList();
    }

    /** The other cluster may have gone on with the producer ID, and the mirrored partitions refuse a lower epoch. */
    private static void closeIfRetired(TransactionMetadata kafkas) {
        kafkas.inLock(() -> {
            Marking mark = Marking.decode(kafkas.txnStartTimestamp());
            if (mark != null && mark.retiredBy() != Marking.CARRIED && !kafkas.pendingTransitionInProgress()) {
                kafkas.setProducerEpoch(TransactionalId.CLOSED_EPOCH);
            }
            return kafkas;
        });
    }

    private boolean receive(Request request, TransactionRequest asked, @Nullable Entry entry) {
        if (entry == null) {
            // The ID was first used in the records that a failover lost.
            return !promoted().isEmpty() && mustAbort(request, asked, null);
        }
        Interruption interruption = entry.id().interruption();
        if (interruption == null) {
            return false;
        }
        Standing standing = entry.id().standing(asked.producerId(), asked.producerEpoch());
        if (standing == Standing.COMMITTED
                && request.body().data() instanceof EndTxnRequestData end
                && end.committed()) {
            return confirm(request, entry, (short) (interruption.liveFrom() + 1));
        }
        return (standing != Standing.FENCED && mustAbort(request, asked, entry)) || refuseEpoch(request);
    }

    /** Kafka fences every other request at a closed entry, but fails on this one, which librdkafka would repeat for ever. */
    private boolean refuseEpoch(Request request) {
        return request.header().apiKey() == ApiKeys.INIT_PRODUCER_ID
                && fail(
                        request,
                        request.header().apiVersion() >= INIT_KNOWS_FENCED
                                ? Errors.PRODUCER_FENCED
                                : Errors.INVALID_PRODUCER_EPOCH);
    }

    private boolean confirm(Request request, Entry survivor, short nextEpoch) {
        if (request.header().apiVersion() >= END_GIVES_IDENTITY) {
            return give(request, survivor.id().producerId(), nextEpoch);
        }
        doubtful.note(promoted(), survivor).whenComplete((noted, failure) -> {
            if (failure == null) {
                give(request, survivor.id().producerId(), nextEpoch);
            } else {
                fail(request, Errors.COORDINATOR_LOAD_IN_PROGRESS);
            }
        });
        return true;
    }

    /** Each of these errors is the only one after which all the tested clients both abort and take a new ID. */
    private boolean mustAbort(Request request, TransactionRequest asked, @Nullable Entry entry) {
        if (AbortableErrors.prefersFencing(request)) {
            return false;
        }
        if (request.body().data() instanceof InitProducerIdRequestData init) {
            return renew(request, asked, entry, init.transactionTimeoutMs());
        }
        boolean java = SequenceGaps.isJava(request.context());
        if (request.body() instanceof AddPartitionsToTxnRequest add && java) {
            return addNothing(request, add, asked);
        }
        if (request.body().data() instanceof AddOffsetsToTxnRequestData add && !java && isPromoted(add.groupId())) {
            // Refused here, librdkafka aborts without a word and keeps its ID. So it fails at the offsets themselves.
            broker.requests().respond(request, new AddOffsetsToTxnResponse(new AddOffsetsToTxnResponseData()));
            return true;
        }
        if (!(request.body().data() instanceof EndTxnRequestData end)) {
            return fail(request, Errors.UNKNOWN_PRODUCER_ID);
        }
        boolean givesIdentity = request.header().apiVersion() >= END_GIVES_IDENTITY;
        if (end.committed()) {
            return fail(request, givesIdentity ? Errors.TRANSACTION_ABORTABLE : Errors.UNKNOWN_PRODUCER_ID);
        }
        if (!givesIdentity && !java) {
            // Told this, librdkafka takes a new ID and then counts its abort as done.
            return fail(request, Errors.UNKNOWN_PRODUCER_ID);
        }
        aborted.put(Identity.of(asked), true);
        return givesIdentity
                ? renew(
                        request,
                        asked,
                        entry,
                        Math.min(longestTimeoutMs(), entry == null ? DEFAULT_TIMEOUT_MS : entry.timeoutMs()))
                : give(request, -1, (short) -1);
    }

    /**
     * For each request queued behind a refused AddPartitionsToTxn, the Java client sleeps until something happens on a
     * socket, or for a request timeout. So the queue that built up during the flip is let through, to fail at its writes.
     * The refusal that makes the client take a new ID comes after its abort, and closing the connection then wakes it.
     */
    private boolean addNothing(Request request, AddPartitionsToTxnRequest add, TransactionRequest asked) {
        if (aborted.get(Identity.of(asked)) == null) {
            var results = add.normalizeRequest()
                    .errorResponseForTransaction(asked.id(), Errors.NONE)
                    .topicResults();
            broker.requests()
                    .respond(
                            request,
                            new AddPartitionsToTxnResponse(
                                    new AddPartitionsToTxnResponseData().setResultsByTopicV3AndBelow(results)));
            return true;
        }
        AbortableErrors.wake(broker, request);
        return fail(request, Errors.UNKNOWN_PRODUCER_ID);
    }

    /** Whether {@link AbortableErrors} words the refusal of this group's offsets. */
    private boolean isPromoted(String group) {
        Link link = broker.view().linkOfGroup(group);
        return link != null && Handover.wasPromoted(broker.view(), link);
    }

    private int longestTimeoutMs() {
        return broker.server().config().getInt(TransactionStateManagerConfig.TRANSACTIONS_MAX_TIMEOUT_MS_CONFIG);
    }

    /** Replaces a marked entry only as it was judged, so that a new instance that comes between wins. */
    private boolean renew(Request request, TransactionRequest asked, @Nullable Entry entry, int timeoutMs) {
        if (timeoutMs <= 0 || timeoutMs > longestTimeoutMs()) {
            return fail(request, Errors.INVALID_TRANSACTION_TIMEOUT);
        }
        renewing.merge(Identity.of(asked), 1, Integer::sum);
        if (entry != null && entry.id().mark() == null) {
            return takeOver(request, asked, timeoutMs);
        }
        stored.renew(asked, entry, timeoutMs).whenComplete((newId, failure) -> {
            if (failure == null) {
                answerRenewal(request, asked, Errors.NONE, newId, (short) 0);
            } else {
                answerRenewal(request, asked, Errors.CONCURRENT_TRANSACTIONS, -1, (short) -1);
            }
        });
        return true;
    }

    /** As a new instance would, since the entry may have an open transaction. */
    private boolean takeOver(Request request, TransactionRequest asked, int timeoutMs) {
        Shard.coordinator(broker)
                .handleInitProducerId(
                        asked.id(),
                        timeoutMs,
                        false,
                        false,
                        Option.empty(),
                        result -> {
                            answerRenewal(request, asked, result.error(), result.producerId(), result.producerEpoch());
                            return BoxedUnit.UNIT;
                        },
                        RequestLocal.noCaching());
        // Kafka wakes the followers' fetches only after requests that it has handled itself.
        broker.server().replicaManager().tryCompleteActions();
        return true;
    }

    private void answerRenewal(Request request, TransactionRequest asked, Errors error, long newId, short newEpoch) {
        if (error == Errors.NONE) {
            renewed.put(asked.id(), new Renewal(asked.producerId(), asked.producerEpoch(), newId, newEpoch));
        }
        renewing.computeIfPresent(Identity.of(asked), (same, count) -> count > 1 ? count - 1 : null);
        if (error == Errors.NONE) {
            give(request, newId, newEpoch);
        } else {
            fail(request, error);
        }
    }

    /** For a client that does not hold the producer ID of an entry in use. Kafka judges all but two of them. */
    private boolean receiveAfterRenewal(Request request, TransactionRequest asked, Entry entry) {
        if (renewing.containsKey(Identity.of(asked)) && isAuthorized(request, asked)) {
            return fail(request, Errors.CONCURRENT_TRANSACTIONS);
        }
        Renewal last = entry.renewal() == null || asked.producerId() < 0
                ? renewed.get(asked.id())
                : entry.renewal().recall(asked.producerId(), entry.id());
        if (last == null || !isAuthorized(request, asked)) {
            return false;
        }
        if (asked.producerId() < 0) {
            renewed.remove(asked.id());
            return false;
        }
        if (last.isOutrankedBy(asked.producerId(), asked.producerEpoch(), entry.id())) {
            return mustAbort(request, asked, entry);
        }
        boolean renews = request.header().apiKey() == ApiKeys.INIT_PRODUCER_ID
                || (request.body().data() instanceof EndTxnRequestData end && !end.committed());
        return renews
                && last.isRepeatedBy(asked.producerId(), asked.producerEpoch(), entry.id())
                && give(request, last.newId(), last.newEpoch());
    }

    private boolean isAuthorized(Request request, TransactionRequest asked) {
        return Shard.mayWrite(broker, request, asked.id());
    }

    private boolean give(Request request, long producerId, short epoch) {
        broker.requests()
                .respond(
                        request,
                        request.header().apiKey() == ApiKeys.END_TXN
                                ? new EndTxnResponse(new EndTxnResponseData()
                                        .setProducerId(producerId)
                                        .setProducerEpoch(epoch))
                                : new InitProducerIdResponse(new InitProducerIdResponseData()
                                        .setProducerId(producerId)
                                        .setProducerEpoch(epoch)));
        return true;
    }

    private boolean fail(Request request, Errors error) {
        broker.requests().fail(request, error.exception());
        return true;
    }
}
