package io.twinlog.agent.groups.lossy;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Clients;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.call.Access;
import io.twinlog.agent.groups.ends.BandEnds;
import io.twinlog.agent.groups.ends.LostStarts;
import io.twinlog.agent.groups.ends.LostStarts.End;
import io.twinlog.core.Call;
import io.twinlog.core.call.Done;
import io.twinlog.core.groups.AskedTimes;
import io.twinlog.core.groups.OwedResets;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Position;
import io.twinlog.core.producers.Recent;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;
import org.apache.kafka.image.TopicImage;
import org.apache.kafka.network.Request;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/** The partition leader's side of {@link Starts}: says where logs end, and answers the {@link OwedResets}. */
public final class Resets {
    /** The start's time was taken by another broker's clock. */
    private static final long CLOCK_MARGIN_MS = 1000;

    private static final int MAX_REMEMBERED = 100_000;

    /** To the leader of each partition. The answer leaves out those that it does not lead. */
    record FindStableEnds(List<PartitionId> partitions) implements Call<Ends> {}

    record Ends(List<End> ends) {}

    /** To each replica, since any may lead by the time that the member asks.  */
    record ExpectResets(String principal, String clientId, String assignment, List<Debt> debts) implements Call<Done> {
        ExpectResets of(List<Debt> some) {
            return new ExpectResets(principal, clientId, assignment, some);
        }
    }

    record Debt(PartitionId partition, OwedResets.Place place) {}

    private record Asker(String connection, PartitionId partition) {}

    private final Broker broker;
    private final OwedResets owed = new OwedResets();
    private final Recent<Asker, AskedTimes> askedTimes = new Recent<>(MAX_REMEMBERED);
    private final LostStarts lostStarts;

    public Resets(Broker broker, LostStarts lostStarts) {
        this.broker = broker;
        this.lostStarts = lostStarts;
        broker.calls().serve(FindStableEnds.class, Access.NODE, (call, caller) -> find(call));
        broker.calls().serve(ExpectResets.class, Access.NODE, (call, caller) -> expect(call));
        broker.requests().before(ApiKeys.FETCH, this::fetching);
        broker.requests().before(ApiKeys.LIST_OFFSETS, this::listing);
        broker.requests().after(ApiKeys.LIST_OFFSETS, this::listed);
    }

    static OwedResets.Client client(Request request) {
        return new OwedResets.Client(request.context().principal.toString(), Clients.id(request.context()));
    }

    public void expire() {
        owed.expire(nowMs());
    }

    private Ends find(FindStableEnds call) {
        List<End> ends = new ArrayList<>();
        var topics = broker.view().image().topics();
        for (PartitionId id : call.partitions()) {
            TopicImage topic = topics.getTopic(LinkView.kafkaId(id.topic()));
            if (topic != null) {
                var partition =
                        broker.server().replicaManager().onlinePartition(new TopicPartition(topic.name(), id.index()));
                if (partition.isDefined() && partition.get().isLeader()) {
                    ends.add(new End(id, partition.get().localLogOrException().lastStableOffset()));
                }
            }
        }
        return new Ends(ends);
    }

    private Done expect(ExpectResets call) {
        var client = new OwedResets.Client(call.principal(), call.clientId());
        LinkView view = broker.view();
        for (Debt debt : call.debts()) {
            TopicImage topic = view.image()
                    .topics()
                    .getTopic(LinkView.kafkaId(debt.partition().topic()));
            Link link = topic == null ? null : view.linkOfTopic(topic.name());
            OwedResets.Place place =
                    link == null ? debt.place() : lostStarts.narrowed(link, debt.place(), debt.partition());
            owed.owe(client, debt.partition(), call.assignment(), place, nowMs());
        }
        return Done.DONE;
    }

    private boolean fetching(Request request) {
        if (owed.isEmpty()) {
            return false;
        }
        OwedResets.Client client = client(request);
        if (owed.owes(client)) {
            for (var topic : request.body(FetchRequest.class).data().topics()) {
                TopicImage named = broker.view().image().topics().getTopic(topic.topic());
                Uuid id = named == null ? topic.topicId() : named.id();
                topic.partitions()
                        .forEach(each -> owed.fetched(
                                client,
                                request.context().connectionId,
                                new PartitionId(LinkView.id(id), each.partition())));
            }
        }
        return false;
    }

    /** Java's {@code by_duration} counts back from now, and must do so from when the member began. */
    private boolean listing(Request request) {
        if (owed.isEmpty() || !owed.owes(client(request)) || !Clients.isJava(request.context())) {
            return false;
        }
        LinkView view = broker.view();
        for (var topic : request.body(ListOffsetsRequest.class).topics()) {
            Link link = view.linkOfTopic(topic.name());
            TopicImage named = view.image().topics().getTopic(topic.name());
            for (var asked : topic.partitions()) {
                if (link != null && named != null && asked.timestamp() > 0) {
                    PartitionId id = new PartitionId(LinkView.id(named.id()), asked.partitionIndex());
                    moveBack(request, link, id, asked);
                }
            }
        }
        return false;
    }

    private void moveBack(Request request, Link link, PartitionId id, ListOffsetsPartition asked) {
        String connection = request.context().connectionId;
        long sinceMs = owed.places(client(request), connection, id).stream()
                .mapToLong(place -> lostStarts.isUnbounded(link, place, id) ? asked.timestamp() : msSince(link, place))
                .reduce(0, Math::max);
        if (sinceMs == 0) {
            return;
        }
        Asker asker = new Asker(connection, id);
        AskedTimes times = Objects.requireNonNullElseGet(askedTimes.get(asker), AskedTimes::new);
        askedTimes.put(asker, times);
        // A stream thread counts back by itself, and makes no other search.
        AskedTimes.Kind kind = Clients.isStreamThread(request.context())
                ? AskedTimes.Kind.MOVING
                : times.asked(asked.timestamp(), nowMs());
        if (kind == AskedTimes.Kind.UNKNOWN) {
            // After a flip every epoch is higher, so Kafka answers that it is out of date.
            asked.setCurrentLeaderEpoch(0);
        } else if (kind == AskedTimes.Kind.MOVING) {
            asked.setTimestamp(Math.max(0, asked.timestamp() - sinceMs));
        }
    }

    private long msSince(Link link, OwedResets.Place place) {
        long notedMs = place.notedMs() > 0 ? place.notedMs() : lostStarts.earliestMs(link, place.generation());
        return notedMs > 0 ? System.currentTimeMillis() - notedMs + CLOCK_MARGIN_MS : 0;
    }

    private AbstractResponse listed(Request request, AbstractResponse response) {
        if (owed.isEmpty() || !owed.owes(client(request))) {
            return response;
        }
        for (var topic : ((ListOffsetsResponse) response).topics()) {
            for (var answer : topic.partitions()) {
                if (answer.errorCode() == Errors.NONE.code()) {
                    amend(request, new TopicPartition(topic.name(), answer.partitionIndex()), answer);
                }
            }
        }
        return response;
    }

    private void amend(Request request, TopicPartition partition, ListOffsetsPartitionResponse answer) {
        LinkView view = broker.view();
        Link link = view.linkOfTopic(partition.topic());

        var replica = broker.server().replicaManager().onlinePartition(partition);
        if (link == null || replica.isEmpty()) {
            return;
        }
        UnifiedLog log = replica.get().localLogOrException();
        PartitionId id = LinkView.id(log);
        List<OwedResets.Place> places = owed.asked(client(request), request.context().connectionId, id, nowMs());
        for (OwedResets.Place place : asksForLatest(request, partition) ? places : List.<OwedResets.Place>of()) {
            Position end = view.awaitsCut(link, id) ? null : BandEnds.of(replica.get(), place.generation());
            if (end == null) {
                answer.setErrorCode(Errors.NOT_LEADER_OR_FOLLOWER.code()).setOffset(-1);
                return;
            }
            long began = lostStarts.earliest(link, place, id);
            long stood = Math.max(Math.min(began, end.offset()), log.logStartOffset());
            answer.setOffset(Math.min(answer.offset(), stood));
        }
    }

    private static boolean asksForLatest(Request request, TopicPartition partition) {
        return request.body(ListOffsetsRequest.class).topics().stream()
                .filter(topic -> topic.name().equals(partition.topic()))
                .flatMap(topic -> topic.partitions().stream())
                .anyMatch(asked -> asked.partitionIndex() == partition.partition()
                        && asked.timestamp() == ListOffsetsRequest.LATEST_TIMESTAMP);
    }

    private static long nowMs() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }
}
