package io.twinlog.agent.fence;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.broker.OffsetSource;
import io.twinlog.agent.broker.TransactionOwners;
import io.twinlog.core.link.Followed;
import io.twinlog.core.link.Internal;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkSpec;
import io.twinlog.core.link.NameFilter;
import io.twinlog.core.link.Shadow;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.message.AddOffsetsToTxnRequestData;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData;
import org.apache.kafka.common.message.AddPartitionsToTxnResponseData;
import org.apache.kafka.common.message.ConsumerGroupDescribeResponseData;
import org.apache.kafka.common.message.DeleteGroupsResponseData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.DescribeShareGroupOffsetsResponseData;
import org.apache.kafka.common.message.DescribeTransactionsResponseData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.ListTransactionsResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.ShareGroupDescribeResponseData;
import org.apache.kafka.common.message.StreamsGroupDescribeResponseData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.message.WriteTxnMarkersResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.AddPartitionsToTxnResponse;
import org.apache.kafka.common.requests.OffsetFetchRequest;
import org.apache.kafka.network.Request;
import org.jspecify.annotations.Nullable;

/** Finds the {@link Statement}s in a coordinator's answer, and the links that this cluster writes for each. */
final class Statements {
    static final List<ApiKeys> APIS = List.of(
            ApiKeys.OFFSET_COMMIT,
            ApiKeys.OFFSET_FETCH,
            ApiKeys.OFFSET_DELETE,
            ApiKeys.TXN_OFFSET_COMMIT,
            ApiKeys.JOIN_GROUP,
            ApiKeys.SYNC_GROUP,
            ApiKeys.HEARTBEAT,
            ApiKeys.LEAVE_GROUP,
            ApiKeys.CONSUMER_GROUP_HEARTBEAT,
            ApiKeys.STREAMS_GROUP_HEARTBEAT,
            ApiKeys.SHARE_GROUP_HEARTBEAT,
            ApiKeys.ALTER_SHARE_GROUP_OFFSETS,
            ApiKeys.DELETE_SHARE_GROUP_OFFSETS,
            ApiKeys.DELETE_GROUPS,
            ApiKeys.DESCRIBE_GROUPS,
            ApiKeys.CONSUMER_GROUP_DESCRIBE,
            ApiKeys.STREAMS_GROUP_DESCRIBE,
            ApiKeys.SHARE_GROUP_DESCRIBE,
            ApiKeys.DESCRIBE_SHARE_GROUP_OFFSETS,
            ApiKeys.INIT_PRODUCER_ID,
            ApiKeys.ADD_PARTITIONS_TO_TXN,
            ApiKeys.ADD_OFFSETS_TO_TXN,
            ApiKeys.END_TXN,
            ApiKeys.DESCRIBE_TRANSACTIONS,
            ApiKeys.LIST_GROUPS,
            ApiKeys.LIST_TRANSACTIONS,
            ApiKeys.WRITE_TXN_MARKERS);

    /** These ask for a retry, or judge the request alone. Any other error can be taken back, as "fenced" can. */
    private static final Set<Errors> SAYING_NOTHING = Set.of(
            Errors.NOT_COORDINATOR,
            Errors.NOT_LEADER_OR_FOLLOWER,
            Errors.COORDINATOR_NOT_AVAILABLE,
            Errors.COORDINATOR_LOAD_IN_PROGRESS,
            Errors.CONCURRENT_TRANSACTIONS,
            Errors.REBALANCE_IN_PROGRESS,
            Errors.MEMBER_ID_REQUIRED,
            Errors.INVALID_GROUP_ID,
            Errors.GROUP_AUTHORIZATION_FAILED,
            Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED);

    final OffsetLinks offsets;
    final UnlinkedGroups unlinked = new UnlinkedGroups();

    private final Broker broker;
    private final Listeners listeners;
    private final Function<String, List<String>> topicsOfTransaction;

    Statements(Broker broker, Listeners listeners, Function<String, List<String>> topicsOfTransaction) {
        this.broker = broker;
        offsets = new OffsetLinks(broker);
        this.listeners = listeners;
        this.topicsOfTransaction = topicsOfTransaction;
    }

    /** What a request of one group or transactional ID will be told; null for any other. */
    @Nullable
    Statement expected(Request request) {
        String group = Name.groupIn(request);
        if (group != null) {
            return unlinked.include(request.header().apiKey(), group) ? null : ofGroup(group, offsetsIn(request), null);
        }
        TransactionRequest asked = TransactionRequest.of(request);
        return asked == null ? null : ofProducer(request, asked);
    }

    /** Whether it is of a transactional ID that another broker coordinates. */
    boolean isAnothers(Statement statement) {
        String id = statement.transactionalId();
        return id != null && TransactionFence.isElsewhere(broker, id);
    }

    List<Statement> in(Request request, AbstractResponse response) {
        Statement whole = expected(request);
        if (whole == null) {
            return parts(request, response.data());
        }
        Set<Errors> errors = response.errorCounts().keySet();
        if (request.body().data() instanceof TxnOffsetCommitRequestData commit && errors.contains(Errors.NONE)) {
            offsets.committed(
                    commit.producerId(),
                    broker.server().groupCoordinator().partitionFor(commit.groupId()),
                    offsetsIn(request));
        }
        // It only confirms what the member's sync was told.
        boolean confirms = request.header().apiKey() == ApiKeys.HEARTBEAT && errors.contains(Errors.NONE);
        return confirms || saysNothing(errors) ? List.of() : List.of(whole);
    }

    /** Empty unless the request is only about one group's offsets on the topics that it names. */
    private Set<OffsetSource> offsetsIn(Request request) {
        LinkView view = broker.view();
        if (request.body() instanceof OffsetFetchRequest fetch && fetch.groups().size() == 1) {
            var asked = fetch.groups().get(0);
            return Stream.ofNullable(asked.topics())
                    .flatMap(List::stream)
                    .map(topic -> OffsetSource.of(view, asked.groupId(), topic.name(), topic.topicId()))
                    .collect(Collectors.toSet());
        }
        if (request.body().data() instanceof OffsetCommitRequestData commit && TransactionOwners.areStored(view)) {
            return commit.topics().stream()
                    .map(topic -> OffsetSource.of(view, commit.groupId(), topic.name(), topic.topicId()))
                    .collect(Collectors.toSet());
        }
        return request.body().data() instanceof TxnOffsetCommitRequestData commit
                ? OffsetSource.in(view, commit)
                : Set.of();
    }

    private static boolean saysNothing(Collection<Errors> errors) {
        return !errors.isEmpty() && SAYING_NOTHING.containsAll(errors);
    }

    private List<Statement> parts(Request request, ApiMessage answer) {
        List<Statement> all = new ArrayList<>();
        if (answer instanceof OffsetFetchResponseData fetched) {
            fetched.groups()
                    .forEach(group -> addGroup(
                            all,
                            group.groupId(),
                            offsetsIn(request),
                            group.errorCode(),
                            error -> group.setErrorCode(error).setTopics(List.of())));
        } else if (answer instanceof DeleteGroupsResponseData deleted) {
            deleted.results().forEach(group -> addGroup(all, group.groupId(), group.errorCode(), group::setErrorCode));
        } else if (answer instanceof DescribeGroupsResponseData described) {
            described.groups().forEach(group -> addGroup(all, group.groupId(), group.errorCode(), group::setErrorCode));
        } else if (answer instanceof ConsumerGroupDescribeResponseData described) {
            described.groups().forEach(group -> addGroup(all, group.groupId(), group.errorCode(), group::setErrorCode));
        } else if (answer instanceof StreamsGroupDescribeResponseData described) {
            described.groups().forEach(group -> addGroup(all, group.groupId(), group.errorCode(), group::setErrorCode));
        } else if (answer instanceof ShareGroupDescribeResponseData described) {
            described.groups().forEach(group -> addGroup(all, group.groupId(), group.errorCode(), group::setErrorCode));
        } else if (answer instanceof DescribeShareGroupOffsetsResponseData described) {
            described
                    .groups()
                    .forEach(group -> addGroup(
                            all,
                            group.groupId(),
                            group.errorCode(),
                            error -> group.setErrorCode(error).setTopics(List.of())));
        } else if (answer instanceof DescribeTransactionsResponseData described) {
            addDescriptions(all, request, described);
        } else if (answer instanceof AddPartitionsToTxnResponseData added) {
            addLeadersAdditions(all, request, added);
        } else if (answer instanceof WriteTxnMarkersResponseData marked) {
            addMarkers(all, marked);
        } else if (answer instanceof ListGroupsResponseData listed && listed.errorCode() == Errors.NONE.code()) {
            addListing(all, request, Shadow.OFFSETS, LinkSpec::groups);
        } else if (answer instanceof ListTransactionsResponseData listed && listed.errorCode() == Errors.NONE.code()) {
            addListing(all, request, Shadow.TRANSACTIONS, LinkSpec::topics);
        }
        return all;
    }

    /**
     * A list also says what is absent, so it rests on each log that this broker leads. One that has bystanders' names does not
     * wait for a rejoin.
     */
    private void addListing(List<Statement> all, Request request, Shadow log, Function<LinkSpec, NameFilter> names) {
        Followed followed = listeners.of(request);
        // A listener of several links lists none that this cluster has lost.
        List<Link> possible = followed == null
                ? written()
                : written(followed.links().stream()
                        .filter(link -> !followed.isShared() || link.state().inOffice()));
        List<Link> owners = possible.stream()
                .filter(link -> followed != null
                        || link.state().inOffice()
                        || names.apply(link.spec()).equals(NameFilter.ALL))
                .toList();
        broker.view()
                .ledBy(broker.brokerId(), log.sourceTopic())
                .keySet()
                .forEach(partition -> all.add(new Statement(log, partition, owners, possible, null)));
    }

    private void addGroup(List<Statement> all, String group, short error, Consumer<Short> withdraw) {
        addGroup(all, group, Set.of(), error, withdraw);
    }

    private void addGroup(
            List<Statement> all, String group, Set<OffsetSource> named, short error, Consumer<Short> withdraw) {
        if (!SAYING_NOTHING.contains(Errors.forCode(error))) {
            all.add(ofGroup(group, named, instead -> withdraw.accept(instead.code())));
        }
    }

    private void addDescriptions(List<Statement> all, Request request, DescribeTransactionsResponseData answer) {
        for (var state : answer.transactionStates()) {
            if (!SAYING_NOTHING.contains(Errors.forCode(state.errorCode()))) {
                Supplier<Stream<String>> topics = () -> state.topics().stream().map(topic -> topic.topic());
                List<Link> links =
                        owners(request, state.transactionalId(), topics).orElse(List.of());
                all.add(ofId(state.transactionalId(), links, List.of(), error -> state.setErrorCode(error.code())));
            }
        }
    }

    /** A verification that succeeds finds a partition whose adding was held already. */
    private void addLeadersAdditions(List<Statement> all, Request request, AddPartitionsToTxnResponseData answer) {
        var asked = ((AddPartitionsToTxnRequestData) request.body().data()).transactions();
        for (var result : answer.resultsByTransaction()) {
            String id = result.transactionalId();
            Collection<Errors> errors = AddPartitionsToTxnResponse.errorsForTransaction(result.topicResults())
                    .values();
            if (saysNothing(errors)
                    || (asked.find(id).verifyOnly() && errors.stream().allMatch(Errors.NONE::equals))) {
                continue;
            }
            List<Link> links = owners(
                            request, id, () -> result.topicResults().stream().map(topic -> topic.name()))
                    .orElseGet(this::inOffice);
            Statement added = ofId(
                    id,
                    links,
                    List.of(),
                    error -> result.topicResults()
                            .forEach(topic -> topic.resultsByPartition()
                                    .forEach(partition -> partition.setPartitionErrorCode(error.code()))));
            boolean leaderWaits = errors.stream().allMatch(Errors.NONE::equals)
                    && (links.stream().allMatch(AddedWrites::awaitsOffsets)
                            || result.topicResults().stream().noneMatch(topic -> Internal.isInternal(topic.name())));
            all.add(leaderWaits ? added.awaitedElsewhere() : added);
        }
    }

    /** Once a transaction is complete, nobody would write a marker again that the standby lacks. */
    private void addMarkers(List<Statement> all, WriteTxnMarkersResponseData answer) {
        for (var marker : answer.markers()) {
            marker.topics().stream()
                    .filter(topic -> topic.name().equals(Shadow.OFFSETS.sourceTopic()))
                    .flatMap(topic -> topic.partitions().stream())
                    .filter(partition -> partition.errorCode() == Errors.NONE.code())
                    .forEach(partition -> all.add(new Statement(
                            Shadow.OFFSETS,
                            partition.partitionIndex(),
                            offsets.ofMarker(marker.producerId(), partition.partitionIndex()),
                            List.of(),
                            error -> partition.setErrorCode(Errors.NOT_LEADER_OR_FOLLOWER.code()))));
        }
    }

    /** Offsets on unlinked topics never cross, whatever their group is called. */
    private Statement ofGroup(String group, Set<OffsetSource> named, @Nullable Consumer<Errors> withdraw) {
        List<Link> links =
                named.isEmpty() ? linksOfGroup(group) : written(OffsetSource.carriers(broker.view(), named).stream());
        int partition =
                links.isEmpty() ? -1 : broker.server().groupCoordinator().partitionFor(group);
        return new Statement(Shadow.OFFSETS, partition, links, List.of(), withdraw);
    }

    /** Unless a link names an ID, the instance that starts may go on in any. */
    private Statement ofProducer(Request request, TransactionRequest asked) {
        Optional<List<Link>> owners = owners(
                request,
                asked.id(),
                () -> Stream.concat(asked.topics().stream(), topicsOfTransaction.apply(asked.id()).stream()));
        if (request.header().apiKey() == ApiKeys.INIT_PRODUCER_ID) {
            List<Link> naming = inOffice().stream()
                    .filter(link -> link.spec().namesId(asked.id()))
                    .toList();
            List<Link> awaited = written(Stream.concat(owners.stream().flatMap(List::stream), naming.stream()));
            Statement start = ofId(asked.id(), awaited, inOffice(), null);
            // Of several links, none may hold up another's producers.
            return owners.isEmpty() && naming.isEmpty() && hasFenced(asked.id())
                    ? start.awaitingOneOf(inOffice().stream()
                            .filter(link -> link.spec().synchronous())
                            .toList())
                    : start;
        }
        List<Link> links = owners.orElseGet(() -> request.body().data() instanceof AddOffsetsToTxnRequestData add
                ? linksOfGroup(add.groupId()).stream()
                        .filter(inOffice()::contains)
                        .toList()
                : inOffice());
        return ofId(asked.id(), links, List.of(), null);
    }

    /** If a failover lost such a start, the instance before it would go on. */
    private boolean hasFenced(String id) {
        return TransactionFence.entry(broker, id)
                .filter(entry -> entry.producerEpoch() > 0
                        || (entry.prevProducerId() >= 0 && entry.prevProducerId() != entry.producerId()))
                .isPresent();
    }

    private Statement ofId(String id, List<Link> links, List<Link> possible, @Nullable Consumer<Errors> withdraw) {
        int partition = broker.requests().apis().txnCoordinator().partitionFor(id);
        return new Statement(Shadow.TRANSACTIONS, partition, links, possible, withdraw, id, true, List.of());
    }

    /** Empty if nothing tells whose an ID's transaction is. */
    private Optional<List<Link>> owners(Request request, String id, Supplier<Stream<String>> topics) {
        Followed followed = listeners.of(request);
        if (followed != null) {
            // A transaction may have begun before its ID was given to another link.
            Stream<@Nullable Link> begun =
                    followed.isShared() ? topics.get().map(broker.view()::linkOfTopic) : Stream.empty();
            return Optional.of(written(Stream.concat(Stream.of(followed.ofId(id)), begun)));
        }
        List<Link> written = written();
        if (written.stream().allMatch(link -> link.spec().coversAll())) {
            return Optional.of(written);
        }
        List<String> named =
                topics.get().filter(topic -> !Internal.isInternal(topic)).toList();
        if (!named.isEmpty()) {
            return Optional.of(written(named.stream().map(broker.view()::linkOfTopic)));
        }
        TransactionOwners admitted = broker.service(TransactionOwners.class);
        return admitted.belongs(id, written.get(0))
                .map(known -> written.stream()
                        .filter(link -> admitted.belongs(id, link).orElse(true))
                        .toList())
                .or(() -> Optional.of(written).filter(all -> TransactionOwners.hasAllTopics(all.get(0))));
    }

    private List<Link> linksOfGroup(String group) {
        return written(Stream.ofNullable(broker.view().linkOfGroup(group)));
    }

    /** For a guess. A link that this cluster has lost would never give a receipt. */
    private List<Link> inOffice() {
        return broker.links().stream().filter(link -> link.state().inOffice()).toList();
    }

    private List<Link> written() {
        return written(broker.links().stream());
    }

    private static List<Link> written(Stream<@Nullable Link> links) {
        return links.filter(Objects::nonNull)
                .filter(link -> link.phase().writerSide())
                .distinct()
                .toList();
    }
}
